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
	got, err := c.GetSized(ctx, h, 0, nil)
	block, _ := got.Block(h)
	return block, err
}

// GetSized is Get for a block of about some size, so that a large one is given the time that it takes.
// The block may be in loan's memory, unless that is nil.
func (c *Client) GetSized(ctx context.Context, h format.Hash, size int, loan *bufpool.Buffers) (format.Checked, error) {
	d := &download{client: c, hash: h, isLarge: size > largeTransfer, loan: loan}
	if 0 < size && size <= largestShared {
		defer c.sharing.underWay.Add(-1)
		if c.sharing.underWay.Add(1) > crowd {
			if block, ok := d.share(ctx, size); ok {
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

func (d *download) whole(ctx context.Context, kind wire.Kind) (format.Checked, error) {
	c := d.client
	type received struct {
		block format.Checked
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
		if err != nil {
			return received{}, err
		}
		block, isRight := format.CheckBlock(d.hash, b.Data)
		if err := d.judge(n, len(b.Data) == 0, isRight); err != nil {
			return received{}, err
		}
		return received{block, lent.Loan}, nil
	}
	got, err := call.run(ctx)
	d.loan.Take(got.loan)
	return got.block, err
}

// GetExcerpt is Get for a run of the block's segments. It may return the whole block instead, as
// an excerpt with no table, and does so if the block has no such run.
func (c *Client) GetExcerpt(ctx context.Context, h format.Hash, run format.SegmentRun) (format.Checked, error) {
	d := &download{client: c, hash: h, isLarge: int(run.Count)*format.SegmentSize > largeTransfer}
	call := newFetch[format.Checked](d)
	call.ask = func(n *format.Node) (format.Checked, error) {
		var e format.Excerpt
		if err := c.pool.Call(context.Background(), n, KindFetchExcerpt, 0, &ExcerptRequest{h, run}, &e); err != nil {
			return format.Checked{}, err
		}
		excerpt, isRight := format.CheckExcerpt(h, run, e)
		return excerpt, d.judge(n, len(e.Table)+len(e.Data) == 0, isRight)
	}
	excerpt, err := call.run(ctx)
	if err == ErrMissing {
		excerpt, err = d.whole(ctx, KindFetchCaughtUp)
	}
	return excerpt, d.outcome(err)
}
