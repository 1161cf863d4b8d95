package gc

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// DefaultWarmFor is how long history stays in every ledger.
const DefaultWarmFor = 5 * time.Minute

const (
	// Fewer bytes of epochs are not worth a run. With a shorter WarmFor it is less, in proportion, but
	// more than the epochs of a run and a merge themselves.
	usualLeastRun, leastRun = 256 << 10, 1 << 10

	storedAtOnce = 4 << 20 // bytes
	storeTimeout = 30 * time.Second
)

// A Cooler moves history from the ledgers to the block store. Every node has one, but each waits for longer than the
// one before it, and begins to wait anew whenever another has made a run. So one node does the work, until it fails.
// If two do the same work, the first in the log counts.
type Cooler struct {
	Self   format.NodeID
	Ledger *ledger.Ledger
	// Store returns nil only once it has counted all copies of each block.
	Store   func(ctx context.Context, blocks [][]byte) error
	Propose func(item []byte) error
	Barrier func() (uint64, error) // as for a Collector
	// Vouched returns the size that enough users have vouched for. What comes later stays
	// warm until it expires, since a device may have to replay that before it can work.
	Vouched func() uint64
	WarmFor time.Duration
	Logger  *slog.Logger

	failing  atomic.Bool
	seen     []moment  // what was saved and vouched for, oldest first
	ownEnd   uint64    // of the chain, when this node last looked or added to it
	relieved time.Time // when another node was last seen to add to it
}

// Run returns when ctx ends.
func (c *Cooler) Run(ctx context.Context) {
	var merging sync.WaitGroup
	defer merging.Wait()
	added := make(chan struct{}, 1)
	defer close(added)
	merging.Go(func() { // a large merge takes minutes, for which runs cannot wait
		for range added {
			c.report(ctx, c.merge(ctx))
		}
	})
	c.relieved = time.Now()
	for sleep(ctx, c.WarmFor/4) == nil {
		for by := c.due(); by > 0; {
			isAdded, err := c.addRun(ctx, by)
			if c.report(ctx, err); !isAdded {
				break
			}
			select {
			case added <- struct{}{}:
			default:
			}
		}
	}
}

func (c *Cooler) report(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		c.Logger.Warn("cannot move old history to the block store for now", "error", err)
	}
}

// due returns the size up to which this node should make runs now, or 0.
func (c *Cooler) due() uint64 {
	now := time.Now()
	c.seen = append(c.seen, moment{now, min(c.Ledger.History.Saved(), max(c.Vouched(), c.Ledger.History.Horizon()))})
	for len(c.seen) > 1 && now.Sub(c.seen[1].time) >= c.WarmFor {
		c.seen = c.seen[1:]
	}
	if end := c.Ledger.History.Chain().End(); end > c.ownEnd {
		c.ownEnd = end
		c.relieved = now
	}
	if now.Sub(c.seen[0].time) < c.WarmFor || now.Sub(c.relieved) < c.WarmFor*time.Duration(2+c.rank())/2 {
		return 0
	}
	return c.seen[0].size
}

// rank counts the nodes that go before this one. The last go first, since the first are the likeliest to vote.
func (c *Cooler) rank() (rank int) {
	for _, n := range c.Ledger.History.Tip().State.Policy.Nodes {
		if n.ID > c.Self && n.State == format.NodeActive {
			rank++
		}
	}
	return rank
}

func (c *Cooler) addRun(ctx context.Context, by uint64) (isAdded bool, err error) {
	least := max(int(usualLeastRun*min(c.WarmFor.Seconds()/DefaultWarmFor.Seconds(), 1)), leastRun)
	link, err := c.cool(ctx, func(out cold.Sink) (*epoch.Cooling, error) { return c.Ledger.Cooler.MakeRun(by, least, out) })
	if link != nil {
		c.ownEnd = link.To
	}
	return link != nil, err
}

// merge goes on until no row is left that can be merged. One with a lost block stays as it is.
func (c *Cooler) merge(ctx context.Context) (err error) {
	for rows := c.Ledger.History.Chain().Mergeable(); len(rows) > 0; {
		var link *cold.Link
		link, err = c.cool(ctx, func(out cold.Sink) (*epoch.Cooling, error) { return c.Ledger.Cooler.MakeMerged(rows[0], out) })
		switch {
		case errors.Is(err, cold.ErrLost):
			rows = rows[1:]
		case link == nil:
			return err
		default:
			rows = c.Ledger.History.Chain().Mergeable()
		}
	}
	return err
}

// cool stores the blocks that build writes, and puts its result through the log. It returns the link if the chain took that.
func (c *Cooler) cool(ctx context.Context, build func(cold.Sink) (*epoch.Cooling, error)) (*cold.Link, error) {
	var waiting [][]byte
	bytes, total := 0, 0
	flush := func() error {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		err := c.Store(ctx, waiting)
		c.failing.Store(err != nil)
		waiting = nil
		bytes = 0
		return err
	}
	cooling, err := build(cold.Sink{Put: func(block []byte) error {
		waiting = append(waiting, block)
		bytes += len(block)
		total += len(block)
		if bytes < storedAtOnce && !c.failing.Load() { // each failure leaves its blocks as garbage
			return ctx.Err()
		}
		return flush()
	}})
	if cooling == nil || err != nil {
		return nil, err
	}
	if err := flush(); err != nil {
		return nil, err
	}
	item := epoch.Item{Cooling: cooling}
	rand.Read(item.Tickets[:])
	if err := c.Propose(codec.Encode(&item)); err != nil {
		return nil, err
	}
	if _, err := c.Barrier(); err != nil || !slices.Contains(c.Ledger.History.Chain(), cooling.Link) {
		return nil, err
	}
	link := &cooling.Link
	c.Logger.Info("stored cold history", "from", link.From, "to", link.To, "merges", link.Level, "bytes", total)
	return link, nil
}
