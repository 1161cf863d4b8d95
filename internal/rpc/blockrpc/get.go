package blockrpc

import (
	"context"
	"fmt"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// A download is the calls for one block, or for some of it.
type download struct {
	client  *Client
	hash    format.Hash
	isLarge bool
	loan    *bufpool.Buffers // that a whole block may be in, or nil
	corrupt atomic.Bool      // some node has sent a bad copy
}

func newFetch[T any](d *download) *hedgedCall[T] {
	call := &hedgedCall[T]{client: d.client, near: d.hash, rtt: &d.client.smallGets, minDelay: getHedgeDelay}
	if d.isLarge {
		call.rtt, call.duplicates = &d.client.largeGets, d.client.duplicateGet
	}
	return call
}

// judge returns the error for a node's answer.
func (d *download) judge(n *format.Node, isEmpty, isRight bool) error {
	switch {
	case isEmpty:
		return ErrMissing
	case isRight:
		return nil
	}
	if d.corrupt.Store(true); d.client.OnBad != nil {
		d.client.OnBad(n.ID, d.hash)
	}
	return ErrCorrupt
}

func (d *download) outcome(err error) error {
	if err == nil {
		return nil
	}
	if d.corrupt.Load() {
		err = ErrCorrupt
	}
	return fmt.Errorf("block %.12s: %w", d.hash, err)
}

// Get returns the block named h. It fails with ErrCorrupt if it was sent only
// bad copies, with ErrMissing if every node denies having one, with ErrBackend,
// and otherwise tries until ctx ends.
func (c *Client) Get(ctx context.Context, h format.Hash) ([]byte, error) {
	return c.GetSized(ctx, h, 0, nil)
}

// GetSized is Get for a block of about some size, so that a large one is given the time that it takes.
// The block may be in loan's memory, unless that is nil.
func (c *Client) GetSized(ctx context.Context, h format.Hash, size int, loan *bufpool.Buffers) ([]byte, error) {
	d := &download{client: c, hash: h, isLarge: size > largeTransfer, loan: loan}
	if 0 < size && size <= largestShared {
		defer c.sharing.underWay.Add(-1)
		if c.sharing.underWay.Add(1) > crowd {
			if block := d.share(ctx, size); block != nil {
				return block, nil
			}
		}
	}
	block, err := d.whole(ctx, KindFetch)
	if err == ErrMissing {
		block, err = d.whole(ctx, KindFetchCaughtUp) // A false ErrMissing is an accusation, and a block may still be in the log.
	}
	return block, d.outcome(err)
}

func (d *download) whole(ctx context.Context, kind wire.Kind) ([]byte, error) {
	c := d.client
	type received struct {
		block []byte
		loan  *bufpool.Buffers // Each call has its own, since one that has lost may still be under way.
	}
	call := newFetch[received](d)
	if kind == KindFetchCaughtUp {
		call.grace = denialGrace
	}
	call.ask = func(n *format.Node) (received, error) {
		var b Block
		lent := wire.Lent{Value: &b}
		result := lent.Value
		if d.loan != nil {
			result = &lent
		}
		err := c.pool.Call(context.Background(), n, kind, 0, &d.hash, result)
		if err == nil {
			err = d.judge(n, len(b.Data) == 0, format.BlockHash(b.Data) == d.hash)
		}
		if err != nil {
			return received{}, err
		}
		return received{b.Data, lent.Loan}, nil
	}
	got, err := call.run(ctx)
	d.loan.Take(got.loan)
	return got.block, err
}

// GetExcerpt is Get for a run of the block's segments. It may return the whole block instead, as
// an excerpt with no table, and does so if the block has no such run.
func (c *Client) GetExcerpt(ctx context.Context, h format.Hash, run format.SegmentRun) (format.Excerpt, error) {
	d := &download{client: c, hash: h, isLarge: int(run.Count)*format.SegmentSize > largeTransfer}
	call := newFetch[format.Excerpt](d)
	call.ask = func(n *format.Node) (e format.Excerpt, err error) {
		if err = c.pool.Call(context.Background(), n, KindFetchExcerpt, 0, &ExcerptRequest{h, run}, &e); err == nil {
			isWhole := len(e.Table) == 0
			err = d.judge(n, isWhole && len(e.Data) == 0, isWhole && format.BlockHash(e.Data) == h || e.Proves(h, run))
		}
		if err != nil {
			return format.Excerpt{}, err
		}
		return e, nil
	}
	excerpt, err := call.run(ctx)
	if err == ErrMissing {
		excerpt.Data, err = d.whole(ctx, KindFetchCaughtUp)
	}
	return excerpt, d.outcome(err)
}
