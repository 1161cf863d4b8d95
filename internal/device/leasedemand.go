package device

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/demand"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

// This file asks for the leases that package demand wishes for, where the device may have them.

const (
	// Copies of a home that both renewed would keep taking the counter from each other.
	afterCopy = 10 * time.Second
	maxLeases = 64
)

func (h *Hold) describe() demand.Lease {
	return demand.Lease{
		Path: h.Path, Shared: h.Kind == format.SharedLease, Partial: h.isPartial(), ForWalker: h.forWalker,
		Ending: h.ending, Recalled: h.recalled, Hits: h.hits,
	}
}

// held yields the device's leases.
func (ls *leaser) held(yield func(demand.Lease) bool) {
	for _, h := range ls.holder.holds {
		if !h.Kind.IsLock() && !yield(h.describe()) {
			return
		}
	}
}

// observe counts an answer that no lease covered, and may ask for one.
func (ls *leaser) observe(call *readCall, f *state.Answer, now time.Time) {
	q := &call.queries[0]
	if call.walks && !ls.demand.HoldsUpTooMany(q.Path, now) {
		ls.observeWalk(q, f, now)
		return
	}
	if wanted := ls.demand.ObserveRead(q, f, now); wanted != nil && ls.mayLease(wanted, now) {
		ls.askFor(ls.newLease(format.SharedLease, wanted))
	}
	ls.ahead.Earn(call.sent)
}

func (ls *leaser) observeWalk(q *format.Query, f *state.Answer, now time.Time) {
	dir := ls.demand.ObserveWalk(q, f, ls.held, now)
	if dir == nil {
		return
	}
	if h := ls.anyLeaseOver(q.Path, elapsed.Now()); h != nil && f.Status == format.OK {
		ls.observeLeftOut(h, &f.Entry)
	}
	if wider := demand.CommonAncestor(dir, ls.held); len(wider) > 0 {
		ls.askForWalker(wider, now)
	}
	ls.askForWalker(dir, now)
}

func (ls *leaser) mayLease(dir format.Path, now time.Time) bool {
	if ls.acquiringLease || ls.holder.closing || now.Sub(ls.counterLostAt) < afterCopy || !ls.enrolled || ls.leases.Load() >= maxLeases {
		return false
	}
	covers := func(h *Hold) bool { return !h.Kind.IsLock() && !h.isPartial() && dir.Within(h.Path) } // though it may be late or ending
	return ls.verifier.Policy.Leasable(dir) && !slices.ContainsFunc(ls.holder.holds, covers)
}

func (ls *leaser) askFor(h *Hold) {
	ls.acquiringLease = true
	ls.running.Go(func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		status, err := ls.holder.acquire(h, nil)
		ls.acquiringLease = false
		ls.wakeWaiters()
		switch {
		case err == nil && status == format.OK:
			ls.demand.ObserveLease(h.Path)
			if h.forWalker {
				ls.fillNewLease(h)
			}
		case !h.ending: // or else its recall has been counted
			ls.demand.BackOff(h.describe())
			if h.forWalker && err == nil && status == format.Void {
				ls.askForWalker(h.Path, time.Now())
			}
		}
	})
}

func (ls *leaser) newCutoff() int64 {
	return max(ls.config.Clock().Add(-demand.ActiveFor).UnixNano(), 1)
}

// observeLeftOut ends a partial lease once a later cutoff would have spared enough reads.
func (ls *leaser) observeLeftOut(h *Hold, e *format.Entry) {
	hasSettled := h.isPartial() && h.cutoff <= e.Ctime && e.Ctime < ls.newCutoff()
	if !hasSettled {
		return
	}
	h.leftOut++
	if h.leftOut == demand.ReadsForLease {
		ls.holder.end(h)
	}
}

// askForWalker asks for the best lease on a directory that may be had, if any.
func (ls *leaser) askForWalker(dir format.Path, now time.Time) {
	if !ls.mayLease(dir, now) {
		return
	}
	var cutoff int64
	if ls.demand.IsLeftAlone(dir, now) {
		if !ls.verifier.Policy.HasPartialLeases() || !ls.demand.WantsPartial(dir, ls.held, now) {
			return
		}
		cutoff = ls.newCutoff()
	}
	h := ls.newLease(format.SharedLease, dir)
	h.forWalker = true
	h.cutoff = cutoff
	ls.askFor(h)
}
