package device

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/format"
)

const (
	// A device that waits for a term to pass looks at its clock this often, and
	// asks this often whether other users have said that it has.
	checkTermEvery = 10 * time.Millisecond
	askTermEvery   = 50 * time.Millisecond
	// maxLeasePause is the longest wait before an update that met a lease is made again.
	maxLeasePause = 100 * time.Millisecond
)

// age notes the newest head, and works out which has been held for a term. d.mu is held.
func (d *Device) age(now time.Time) {
	d.heads.Note(d.v.Newest().Header.Number+1, now)
	d.v.Aged = max(d.v.Aged, d.heads.Aged(format.AgedAfter, now))
}

// forced is verify.Progress.Forced by the clock as it is now. d.mu is held.
func (d *Device) forced() uint64 {
	if d.v.Forced() > 0 {
		d.age(time.Now())
	}
	return d.v.Forced()
}

// awaitTerm waits until every hold that has been broken so far has surely run out.
// d.mu is held before and after.
func (d *Device) awaitTerm(ctx context.Context) error {
	for size := d.forced(); !d.v.Elapsed(size); d.age(time.Now()) {
		if d.fatal != nil {
			return d.fatal
		}
		if ctx.Err() != nil {
			return noAnswer(ctx, d.suspicion)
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
		d.ask(d.ctx, Read{Queries: []format.Query{{Ask: format.Stat}}}) // the device's own clock will do if this fails
		sleep(d.ctx, askTermEvery)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.askingForHead = false
	})
}

// tellTime sends a seal for the sake of its Aged, if that says anything new. d.mu is held.
func (d *Device) tellTime() {
	d.age(time.Now())
	isNew := d.v.Aged > max(d.v.Head.Header.Ripe, d.toldTime)
	if isNew && d.fatal == nil && d.enrolled && !d.announcing && len(d.inFlight) == 0 {
		d.toldTime = d.v.Aged
		d.count(format.Structure{Op: format.OpSeal}, &Draft{}) // a failure reaches callers through failAll
	}
}

// OutlastLeases returns once no lease that was renewed before the call can still be
// relied on without a renewal after it.
func (d *Device) OutlastLeases(ctx context.Context) error {
	d.mu.Lock()
	holders := d.v.Head.Header.Holders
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
