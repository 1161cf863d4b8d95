package device

import (
	"context"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// On a slow link, picks of large epochs can take longer than pickOverdue with honest
// servers. The device then fetches them in order, and goes on working while they arrive.
const (
	// Each verified byte puts a pick's deadline off, as if it had come at this many a second.
	fairByteRate = 512 << 10
	// However much arrives, a pick is overdue this long after it was drawn. Servers
	// can make up true epochs, and must not hide a false one behind them for ever.
	pickOverdueAtLast = time.Minute
	// After an excerpt of this size, picks take turns for pickOverdue. Side by side they
	// would share the link, and none would get anywhere in time.
	largeExcerpt = 512 << 10
)

// replayBytes returns about how many bytes some epochs took to send.
func replayBytes(epochs []proof.Epoch) (bytes int) {
	for i := range epochs {
		e := &epochs[i]
		bytes += len(e.Files) + len(e.Registry)
		for j := range e.Counted {
			bytes += state.StructureSize(&e.Counted[j].Structure)
		}
	}
	return bytes
}

// observeProgress is told of the verified bytes that have moved a pick on. They count
// for that pick and for those that wait behind it. They never count for an older
// one, which the servers may be refusing. The mutex is held.
func (sc *spotChecker) observeProgress(p *pick, bytes int, now time.Time) {
	if bytes >= largeExcerpt {
		sc.lastLarge = now
	}
	earned := time.Duration(bytes) * time.Second / fairByteRate
	for _, waiting := range sc.picks[slices.Index(sc.picks, p):] {
		waiting.extend(earned, now)
	}
}

// extend puts off the deadline, but never to more than pickOverdue from now. So time
// cannot be saved up for a refusal.
func (p *pick) extend(by time.Duration, now time.Time) {
	if p.late || p.due.IsZero() {
		return
	}
	left := p.due.Sub(now) + by
	left = min(left, pickOverdue, pickOverdueAtLast-now.Sub(p.drawn))
	p.due = now.Add(left)
}

// turnAt returns the time until which a pick must wait for older ones. A late pick
// neither waits nor is waited for, since a node may take long to rebuild its states.
// The mutex is held.
func (sc *spotChecker) turnAt(p *pick) time.Time {
	older := sc.picks[:slices.Index(sc.picks, p)]
	if p.late || !slices.ContainsFunc(older, func(other *pick) bool { return !other.late }) {
		return time.Time{}
	}
	return sc.lastLarge.Add(pickOverdue)
}

// awaitTurn returns when a pick may ask for an excerpt, or the device stops. The mutex is held.
func (sc *spotChecker) awaitTurn(p *pick) {
	for sc.fatal == nil && sc.ctx.Err() == nil && time.Now().Before(sc.turnAt(p)) {
		ctx, cancel := context.WithDeadline(sc.ctx, sc.turnAt(p))
		sc.await(ctx, func() bool { return sc.turnAt(p).IsZero() })
		cancel()
	}
}
