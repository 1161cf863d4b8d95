package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/reach"
)

// A copier fetches the blocks that the backup lacks, and claims the others.
type copier struct {
	job         *Job
	store       *pack.Store
	source      *blockrpc.Client
	began, used time.Time // see begin
	isPurged    func(format.Hash) bool

	blocks, bytes atomic.Int64
	damaged       int64
	absent        absences
}

// begin starts an attempt. The blocks that it needs count as used after began, and all others as no later,
// however coarse the store's clock and however soon it follows the last attempt.
func (c *copier) begin() {
	c.began = slices.MaxFunc([]time.Time{time.Now(), c.used}, time.Time.Compare).Add(pack.TickLength)
	c.used = c.began.Add(pack.TickLength)
}

var errNotGiven = errors.New("'forkguard check' names the files that cannot be read")

// scrub reads every block that the backup has. The store then denies those that are damaged, so they are fetched again.
func (c *copier) scrub(ctx context.Context) error {
	for info := range c.store.All() {
		if _, err := c.store.Get(info.Hash); err != nil {
			c.damaged++
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if c.store.Skipped() > 0 {
		return fmt.Errorf("a pack in %s cannot be read: check that disk, or use a new folder", c.job.Dir)
	}
	return nil
}

const (
	fetchers     = 32
	blockTimeout = time.Minute
)

func (c *copier) copyAll(ctx context.Context, l *ledger.Ledger) error {
	// The present files go first, for theirs are the blocks that must be there.
	for _, present := range []bool{true, false} {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(fetchers)
		get := func(ctx context.Context, h format.Hash) ([]byte, error) { return c.get(ctx, h, present) }
		walker := &reach.Walker{Get: get, IsPurged: c.isPurged, Visit: func(hs []format.Hash) error {
			for _, h := range hs {
				if do := func() error { return c.copy(ctx, h, present) }; !group.TryGo(do) {
					if err := do(); err != nil {
						return err
					}
				}
			}
			return nil
		}}
		contents := l.Lister.ServedContents
		if present {
			contents = l.Lister.PresentContents
		}
		err := contents(ctx.Err, func(root format.Hash, levels uint8) error {
			group.Go(func() error {
				if levels > 1 {
					return walker.Below(ctx, root, levels)
				}
				return c.copy(ctx, root, present)
			})
			return nil
		})
		if err = cmp.Or(group.Wait(), unlessWanted(err)); err != nil {
			return err
		}
	}
	return nil
}

func (c *copier) copy(ctx context.Context, h format.Hash, needed bool) error {
	if c.isPurged(h) { // another version had all of a purged one as a block
		return nil
	}
	if c.store.Claim(h, c.used) {
		return nil
	}
	_, err := c.get(ctx, h, needed)
	return err
}

// get returns a block once it is in the backup, or nil if it can be done without.
func (c *copier) get(ctx context.Context, h format.Hash, needed bool) ([]byte, error) {
	block, err := c.store.Get(h)
	if err == nil && c.store.Claim(h, c.used) {
		return block, nil
	}
	ctx, cancel := context.WithTimeout(ctx, blockTimeout)
	defer cancel()
	if block, err = c.source.Get(ctx, h); errors.Is(err, blockrpc.ErrMissing) && !needed {
		c.absent.add(h)
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("block %v: %w; %w", h, err, errNotGiven)
	}
	c.blocks.Add(1)
	c.bytes.Add(int64(len(block)))
	c.job.Progress(int64(len(block)))
	return block, c.store.Write([]pack.Block{{Hash: h, Data: block, Used: c.used}})
}

// absences are the blocks of old versions that no node gave. One may have expired since the ledger that
// names it was sent. If a ledger that was sent after that still names it, it is lost.
type absences struct {
	mu              sync.Mutex
	earlier, latest map[format.Hash]bool
}

func (a *absences) nextLedger() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.earlier, a.latest = a.latest, map[format.Hash]bool{}
}

func (a *absences) add(h format.Hash) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.latest[h] = true
}

func (a *absences) count() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return int64(len(a.latest))
}

func (a *absences) lost() (n int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for h := range a.latest {
		if a.earlier[h] {
			n++
		}
	}
	return n
}
