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

// updateAged notes the newest head, and works out which has been held for a term. d.mu is held.
func (d *Device) updateAged(now time.Time) {
	d.heads.Observe(d.verifier.Newest().Header.Number+1, now)
	d.verifier.Aged = max(d.verifier.Aged, d.heads.Aged(format.AgedAfter, now))
}

// unconfirmedAged is verify.Progress.Forced by the clock as it is now. d.mu is held.
func (d *Device) unconfirmedAged() uint64 {
	if d.verifier.AwaitedSize() > 0 {
		d.updateAged(time.Now())
	}
	return d.verifier.AwaitedSize()
}

// awaitTerm waits until every hold that has been broken so far has surely run out.
// d.mu is held before and after.
func (d *Device) awaitTerm(ctx context.Context) error {
	for size := d.unconfirmedAged(); !d.verifier.TermElapsed(size); d.updateAged(time.Now()) {
		if d.fatal != nil {
			return d.fatal
		}
		if ctx.Err() != nil {
			return noAnswer(ctx, d.lastBadAnswer)
		}
		d.askForHead()
		d.mu.Unlock()
		sleep(ctx, checkTermEvery)
		d.mu.Lock()
		d.unrecorded = true // so that the next run need not wait again
	}
	return nil
}

// askForHead fetches a newer head in the background, unless that has just been done.
func (d *Device) askForHead() {
	if d.askingForHead {
		return
	}
	d.askingForHead = true
	d.running.Go(func() {
		d.sendAndAwaitRead(d.ctx, ReadRequest{Queries: []format.Query{{Kind: format.Stat}}}) // the device's own clock will do if this fails
		sleep(d.ctx, askTermEvery)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.askingForHead = false
	})
}

// sendAged sends a seal for the sake of its Aged, if that says anything new. d.mu is held.
func (d *Device) sendAged() {
	d.updateAged(time.Now())
	isNew := d.verifier.Aged > max(d.verifier.Head.Header.QuorumAged, d.toldTime)
	if isNew && d.fatal == nil && d.enrolled && !d.reserving && len(d.inFlight) == 0 {
		d.toldTime = d.verifier.Aged
		d.signCounted(format.Structure{Op: format.OpSeal}, &Draft{}) // a failure reaches callers through failAll
	}
}

// AwaitLeaseExpiry returns once no lease that was renewed before the call can still be
// relied on without a renewal after it.
func (d *Device) AwaitLeaseExpiry(ctx context.Context) error {
	d.mu.Lock()
	holders := d.verifier.Head.Header.Holders
	err := d.awaitTerm(ctx) // a lease that was broken early is not among those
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
