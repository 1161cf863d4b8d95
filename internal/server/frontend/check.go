package frontend

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/stall"
)

// Before an update is ordered, a node stores the blocks that it brings and looks for those
// that it names. That can take minutes, and all of the device's later structures wait
// behind it. So the work goes on when the session ends, and the next session takes it over.
const (
	// An update is void if its check gets nowhere for this long, on a node that is ready.
	checkSilence = 20 * time.Second
	// A client is told this often that its check advances.
	checkProgressEvery = 250 * time.Millisecond
	// A check that ended longer ago than this is made again, since blocks come and go.
	checkLasts = time.Minute
)

var errCheckStalled = errors.New("too few nodes are storing blocks")

// A blockCheck is the work on one update's blocks.
type blockCheck struct {
	key     format.Hash // see checkKey
	counter uint32
	began   time.Time
	cancel  context.CancelCauseFunc
	steps   atomic.Uint64 // grows while it advances
	done    chan struct{}

	// These may be read once done is closed.
	historySize    uint64 // before it began, or an earlier one on which it relies
	storedDirectly bool   // the log need not carry any blocks
	missing        int
	err            error
	ended          time.Time
}

func (c *blockCheck) step() { c.steps.Add(1) }

func (c *blockCheck) failed() bool { return c.err != nil || c.missing > 0 }

// outdated reports whether the check has ended with no outcome that can still be used. A slow
// success also lasts for as long as it took, so that a device which seldom asks still gets one.
func (c *blockCheck) outdated() bool {
	select {
	case <-c.done:
	default:
		return false
	}
	lasts := checkLasts
	if !c.failed() {
		lasts = max(lasts, c.ended.Sub(c.began))
	}
	return errors.Is(c.err, context.Canceled) || time.Since(c.ended) > lasts
}

// checkKey names an update together with the blocks that the log is to carry for it. The
// signature does not cover those, and a check takes them for granted.
func checkKey(v *save) format.Hash {
	names := append([]byte(nil), v.hash[:]...)
	for _, block := range v.entry.Blocks {
		h := format.BlockHash(block)
		names = append(names, h[:]...)
	}
	return format.BlockHash(names)
}

// checkFor returns the check of a save's blocks, and starts it unless an earlier session has.
func (s *session) checkFor(v *save, carried [][]byte, others []format.Hash) *blockCheck {
	f := s.frontend
	key := checkKey(v)
	f.mu.Lock()
	defer f.mu.Unlock()
	earlier := f.checks[s.device]
	if earlier != nil && earlier.key == key && !earlier.outdated() {
		return earlier
	}
	c := &blockCheck{key: key, counter: v.entry.Structure.Counter, began: time.Now(), done: make(chan struct{})}
	var endLasting func()
	if c.counter == f.tip.Counter(s.device)+1 {
		endLasting = s.limits.BeginLastingCheck(v.size)
	}
	parent := s.ctx
	if endLasting != nil {
		if earlier != nil {
			earlier.cancel(nil)
		}
		f.checks[s.device] = c
		parent = f.ctx
	}
	ctx, cancel := context.WithCancelCause(parent)
	c.cancel = cancel
	s.workers.Go(func() {
		s.runCheck(ctx, c, v, carried, others)
		cancel(nil)
		c.ended = time.Now()
		close(c.done)
		if endLasting != nil {
			endLasting()
		}
	})
	return c
}

func (s *session) runCheck(ctx context.Context, c *blockCheck, v *save, carried [][]byte, others []format.Hash) {
	f := s.frontend
	c.historySize = f.Ledger.History.Tip().Size()
	c.storedDirectly = len(v.entry.Blocks) > 0 && f.Blocks.Throttle(ctx, v.entry.Blocks)
	s.workers.Go(func() { s.watchCheck(c) })
	ctx = stall.OnProgress(ctx, c.step)
	var missing []format.Hash
	search := blockSearch{policy: f.policy(), limit: maxUpdateBlocks, step: c.step} // a later bar makes the update void
	isIndexed := slices.ContainsFunc(v.entry.Structure.Update.Changes, indexed)
	if isIndexed {
		search.earlier = s.limits.Findings.Get(c.historySize, search.policy)
		c.historySize = min(c.historySize, search.earlier.HistorySize)
	}
	if len(carried) > 0 {
		c.err = f.Blocks.Put(ctx, carried)
	}
	if c.err == nil && len(others) > 0 {
		missing, c.err = f.Blocks.Lost(ctx, others)
	}
	if c.err == nil && len(missing) == 0 && isIndexed {
		search.noteStored(carried)
		missing, c.err = s.missingBelow(ctx, search, v.entry.Structure.Update.Changes)
	}
	if c.err == nil && len(missing) == 0 {
		c.err = s.checkSizes(ctx, v, c.step)
	}
	c.missing = len(missing)
	if ctx.Err() != nil {
		c.err = context.Cause(ctx)
	}
}

// watchCheck ends a check that gets nowhere, or whose update can no longer be ordered.
func (s *session) watchCheck(c *blockCheck) {
	f := s.frontend
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	var steps uint64
	for silence := time.Duration(0); silence < checkSilence; {
		select {
		case <-c.done:
			return
		case <-ticker.C:
		}
		tip := f.Ledger.History.Tip()
		isRevoked := s.job == nil && tip.State.Policy.Device(s.device) == nil
		if tip.Counter(s.device) >= c.counter || isRevoked {
			c.cancel(nil)
			return
		}
		silence += time.Second
		before := steps
		steps = c.steps.Load()
		if steps != before || !f.Log.Status().Ready {
			silence = 0
		}
	}
	c.cancel(errCheckStalled)
}

// awaitCheck tells the client of a check's progress until it is done. It reports
// false if the session ends first.
func (s *session) awaitCheck(c *blockCheck, update *format.Structure) bool {
	ticker := time.NewTicker(checkProgressEvery)
	defer ticker.Stop()
	for told := c.steps.Load(); ; {
		select {
		case <-c.done:
			return true
		case <-s.ctx.Done():
			return false
		case <-ticker.C:
		}
		if steps := c.steps.Load(); steps != told {
			told = steps
			s.frontend.spreadChecking(update)
			s.conn.Send(wire.KindChecking, wire.Nothing) // a connection that has failed is noticed elsewhere
		}
	}
}
