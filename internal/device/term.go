package device

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	// A device that waits for a term to pass looks at its clock this often, and
	// asks this often whether other users have said that it has.
	checkTermEvery = 10 * time.Millisecond
	askTermEvery   = 50 * time.Millisecond
	// maxLeasePause is the longest wait before an update that met a lease is made again.
	maxLeasePause = 100 * time.Millisecond
)

// updateAged notes the newest head, and works out which has been held for a term. The mutex is held.
func (g *gate) updateAged(now time.Time) {
	g.heads.Observe(g.verifier.Newest().Header.Number+1, now)
	g.verifier.Aged = max(g.verifier.Aged, g.heads.Aged(format.AgedAfter, now))
}

// unconfirmedAged is verify.Progress.Forced by the clock as it is now. The mutex is held.
func (g *gate) unconfirmedAged() uint64 {
	if g.verifier.AwaitedSize() > 0 {
		g.updateAged(time.Now())
	}
	return g.verifier.AwaitedSize()
}

// awaitTerm waits until every hold that has been broken so far has surely run out.
// The mutex is held before and after.
func (g *gate) awaitTerm(ctx context.Context) error {
	for size := g.unconfirmedAged(); !g.verifier.TermElapsed(size); g.updateAged(time.Now()) {
		if g.fatal != nil {
			return g.fatal
		}
		if ctx.Err() != nil {
			return noAnswer(ctx, g.session.lastBadAnswer)
		}
		g.askForHead()
		g.mu.Unlock()
		sleep(ctx, checkTermEvery)
		g.mu.Lock()
		g.unrecorded = true // so that the next run need not wait again
	}
	return nil
}

// askForHead fetches a newer head in the background, unless that has just been done.
func (g *gate) askForHead() {
	if g.askingForHead {
		return
	}
	g.askingForHead = true
	g.running.Go(func() {
		g.reader.sendAndAwaitRead(g.ctx, lateStat()) // the device's own clock will do if this fails
		sleep(g.ctx, askTermEvery)
		g.mu.Lock()
		defer g.mu.Unlock()
		g.askingForHead = false
	})
}

// sendAged sends a seal for the sake of its Aged, if that says anything new. The mutex is held.
func (g *gate) sendAged() {
	g.updateAged(time.Now())
	isNew := g.verifier.Aged > max(g.verifier.Head.Header.QuorumAged, g.toldTime)
	if isNew && g.fatal == nil && g.enrolled && !g.lane.reserving && len(g.pipeline.inFlight) == 0 {
		g.toldTime = g.verifier.Aged
		g.pipeline.signCounted(format.Structure{Op: format.OpSeal}, &Draft{}) // a failure reaches callers through failAll
	}
}

// AwaitLeaseExpiry returns once no lease that was renewed before the call can still be
// relied on without a renewal after it.
func (d *Device) AwaitLeaseExpiry(ctx context.Context) error {
	d.mu.Lock()
	holders := d.verifier.Head.Header.Holders
	err := d.gate.awaitTerm(ctx) // a lease that was broken early is not among those
	d.mu.Unlock()
	if err != nil {
		return err
	}
	if holders > 0 && !sleep(ctx, format.AgedAfter) {
		return noAnswer(ctx, nil)
	}
	return nil
}

// PauseForLease waits before an update that has met a lease is made again. attempts
// is how many have been made.
func PauseForLease(ctx context.Context, attempts int) error {
	if !sleep(ctx, min(time.Millisecond<<min(attempts, 10), maxLeasePause)) {
		return noAnswer(ctx, nil)
	}
	return nil
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
