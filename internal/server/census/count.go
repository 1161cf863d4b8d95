package census

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/blocks"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/contents"
	"forkguard.dev/forkguard/internal/server/reach"
)

const (
	batchSize = 1024
	// secondLookAfter is time for a third copy to arrive, or for a block to change hands.
	secondLookAfter = time.Second
	// More short blocks than this are no stragglers, and get no second look.
	maxStragglers = 1 << 14
	// maxWalks bounds the walks of one count. Each gets one level further below index blocks that had to be rescued.
	maxWalks = 6
)

// A result is that of one count.
type result struct {
	wire.BlockCount
	lostVersions []wire.ShortHash
	ended        time.Time
	members      []format.Node // that it went by
	inOneZone    uint64
}

func (c *Census) summarize(r *result) *wire.BlockCount {
	summary := r.BlockCount
	summary.Age = uint32(time.Since(r.ended) / time.Second)
	summary.Zones = c.judgeZones(r)
	return &summary
}

// A blockSet tells only so many blocks apart. Each further one counts whenever it is added.
type blockSet struct {
	known  map[format.Hash]struct{}
	beyond uint64
}

func (s *blockSet) has(h format.Hash) bool {
	_, has := s.known[h]
	return has
}

func (s *blockSet) add(h format.Hash) {
	switch {
	case s.known == nil:
		s.known = map[format.Hash]struct{}{h: {}}
	case len(s.known) < wire.MaxLost:
		s.known[h] = struct{}{}
	case !s.has(h):
		s.beyond++
	}
}

func (s *blockSet) size() uint64 { return uint64(len(s.known)) + s.beyond }

// A tally is a count under way. It keeps only the blocks that are not whole.
type tally struct {
	counter *blocks.Counter
	counted *atomic.Uint64

	mu          sync.Mutex
	batch       []format.Hash
	short, lost blockSet
	inOneZone   blockSet // a part of short
	unread      blockSet // index blocks that could not be read, so that nothing below them was counted
	damaged     blockSet // those of them that had only bad copies
}

// isIncomplete reports whether an index block has turned up after the walk had passed it.
func (t *tally) isIncomplete() bool {
	for h := range t.unread.known {
		if !t.lost.has(h) {
			return true
		}
	}
	return false
}

// walk goes once over all blocks.
func (c *Census) walk(ctx context.Context) (*tally, error) {
	counter, err := c.Blocks.NewCounter(ctx)
	if err != nil {
		return nil, err
	}
	t := &tally{counter: counter, counted: &c.counted}
	walker := &reach.Walker{
		Get:      t.readIndex,
		Visit:    func(hs []format.Hash) error { return t.add(ctx, hs, batchSize) },
		IsPurged: c.Blocks.IsPurged,
	}
	if err := reach.Walk(ctx, c.contents(ctx, t.readIndex), walker.ForAll); err != nil {
		return nil, err
	}
	if err := t.add(ctx, nil, 0); err != nil {
		return nil, err
	}
	return t, t.lookAgain(ctx)
}

func (c *Census) count(ctx context.Context) (*result, error) {
	t, err := c.walk(ctx)
	for walks := 1; err == nil && t.isIncomplete() && walks < maxWalks; walks++ {
		t, err = c.walk(ctx)
	}
	if err != nil {
		return nil, err
	}
	r := &result{BlockCount: wire.BlockCount{Short: t.short.size(), Leaving: t.counter.Leaving()}}
	if t.lost.size() > 0 {
		if err := c.nameLost(ctx, t, r); err != nil {
			return nil, err
		}
	}
	r.Absent = t.counter.Absent()
	r.members = t.counter.Members()
	r.inOneZone = t.inOneZone.size()
	r.ended = time.Now()
	return r, nil
}

// contents returns the walk over the history. It reads cold history as it does an index, which is nil if it is lost.
func (c *Census) contents(ctx context.Context, readIndex func(context.Context, format.Hash) ([]byte, error)) func(func() error, contents.ContentFunc) error {
	get := func(h format.Hash) ([]byte, error) {
		block, err := readIndex(ctx, h)
		if block == nil && err == nil {
			err = cold.ErrLost
		}
		return block, err
	}
	return func(pace func() error, visit contents.ContentFunc) error {
		step := func() error {
			c.counted.Add(1)
			return pace()
		}
		return c.history.ServedContents(ctx, get, step, visit)
	}
}

// add gathers blocks, and counts them once there are enough.
func (t *tally) add(ctx context.Context, hs []format.Hash, enough int) error {
	t.mu.Lock()
	t.batch = append(t.batch, slices.Compact(slices.Clone(hs))...) // a hole repeats one block
	var full []format.Hash
	if len(t.batch) >= enough {
		full = t.batch
		t.batch = nil
	}
	t.mu.Unlock()
	if len(full) == 0 {
		return nil
	}
	health, err := t.counter.Count(ctx, full)
	t.counted.Add(uint64(len(health)))
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range health {
		switch health[i] {
		case blocks.InOneZone:
			t.inOneZone.add(full[i])
			t.short.add(full[i])
		case blocks.Short:
			t.short.add(full[i])
		case blocks.Lost:
			t.lost.add(full[i])
		}
	}
	return err
}

// readIndex gives nothing for an index block that is lost, so that the walk goes on.
func (t *tally) readIndex(ctx context.Context, h format.Hash) ([]byte, error) {
	block, err := t.counter.Get(ctx, h)
	isDamaged := errors.Is(err, blockrpc.ErrMissing) || errors.Is(err, blockrpc.ErrCorrupt)
	if !isDamaged && !errors.Is(err, blocks.ErrNoCopy) {
		return block, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unread.add(h)
	t.lost.add(h)
	if isDamaged {
		t.damaged.add(h)
	}
	return nil, nil
}

// lookAgain counts anew what was not whole, since the nodes were not all asked at one instant.
func (t *tally) lookAgain(ctx context.Context) error {
	again := slices.Collect(maps.Keys(t.lost.known))
	clear(t.lost.known)
	t.counter.Rescue(ctx, again)
	if t.short.size() <= maxStragglers {
		again = slices.AppendSeq(again, maps.Keys(t.short.known))
		clear(t.short.known)
		clear(t.inOneZone.known)
	}
	if len(again) == 0 {
		return nil
	}
	select {
	case <-time.After(secondLookAfter):
	case <-ctx.Done():
	}
	if err := t.add(ctx, again, 0); err != nil {
		return err
	}
	for h := range t.damaged.known {
		t.lost.add(h)
	}
	// An index that has turned up leaves this count incomplete, so that must not pass for a clean one.
	for h := range t.unread.known {
		if !t.lost.has(h) {
			t.short.add(h)
		}
	}
	return nil
}

// nameLost finds the versions of files that the lost blocks belong to. A block that is in none
// has expired during the count, and is no loss.
func (c *Census) nameLost(ctx context.Context, t *tally, r *result) error {
	if err := c.CatchUp(); err != nil {
		return err
	}
	var (
		mu       sync.Mutex
		live     blockSet
		versions = map[wire.ShortHash]struct{}{}
	)
	readIndex := func(ctx context.Context, h format.Hash) ([]byte, error) {
		if t.lost.has(h) {
			return nil, nil
		}
		block, err := t.counter.Get(ctx, h)
		if errors.Is(err, blocks.ErrNoCopy) || errors.Is(err, blockrpc.ErrMissing) {
			return nil, nil
		}
		return block, err
	}
	// Versions share index blocks, so each needs a walker of its own.
	err := reach.Walk(ctx, c.contents(ctx, readIndex), func(root format.Hash) *reach.Walker {
		return &reach.Walker{Get: readIndex, Visit: func(hs []format.Hash) error {
			t.counted.Add(uint64(len(hs)))
			mu.Lock()
			defer mu.Unlock()
			for _, h := range hs {
				if !t.lost.has(h) {
					continue
				}
				live.add(h)
				if len(versions) < wire.MaxLost {
					versions[wire.Shorten(root)] = struct{}{}
				}
			}
			return nil
		}}
	})
	r.Lost = live.size() + t.lost.beyond
	r.lostVersions = slices.Sorted(maps.Keys(versions))
	return err
}
