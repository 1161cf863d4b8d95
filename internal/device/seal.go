package device

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	sealOverdue = 2 * time.Second
	// Heads that only reads have seen are forced to disk this often.
	syncEvery = time.Second
)

// drawSealAfter is a little before a seal is overdue, so that one is rarely waited
// for. It differs among devices, or all that began together would seal together.
func drawSealAfter() time.Duration { return 1400*time.Millisecond + rand.N(350*time.Millisecond) }

// sealing is what the device does by the clock.
type sealing struct {
	sealAfter     time.Duration
	unsealedSince time.Time // when the oldest unsealed operation finished, or zero
	noting        int       // callers that want all operations sealed
	sealWaiters   int       // callers that want their own operation sealed
	coveredOnDisk uint64    // verify.Progress.Covered, as far as it is known to be synced
	rehearsing    bool      // see beginRehearsal
	unrecorded    bool      // the memory has moved since the journal's last entry
	unsynced      time.Time // when the journal was first left unsynced, or zero

	timer *time.Timer
	due   time.Time
}

// armTimer has tend called no later than at.
func (d *Device) armTimer(at time.Time) {
	if d.due.IsZero() || at.Before(d.due) {
		d.due = at
		d.timer.Reset(time.Until(at))
	}
}

func (d *Device) onTimer() {
	now := time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.due = (time.Time{}); d.fatal != nil {
		return
	}
	d.checkTimeouts(now)
	if d.journal.failed() && d.repairJournal() != nil {
		return
	}
	if !d.unsealedSince.IsZero() {
		if due := d.unsealedSince.Add(d.sealAfter); now.Before(due) {
			d.armTimer(due)
		} else {
			d.sealSoon()
		}
	}
	if !d.unsynced.IsZero() {
		if due := d.unsynced.Add(syncEvery * 9 / 10); now.Before(due) {
			d.armTimer(due)
			return
		}
		d.unsynced = time.Time{}
		d.mu.Unlock()
		err := d.journal.sync()
		d.mu.Lock()
		d.journalFailed(err)
	}
}

// sealSoon sends a seal, unless a structure that will do is on its way.
func (d *Device) sealSoon() {
	if d.yieldsToRehearsal() || d.yieldsToCopy() {
		return
	}
	covers := func(f *signedOp) bool {
		view := f.op.View.Size
		return view >= d.verifier.FinishedSize || view > d.verifier.SealedSize && !f.signed.Before(d.unsealedSince)
	}
	if d.enrolled && d.fatal == nil && !d.reserving && !d.verifier.Sealed() && !slices.ContainsFunc(d.inFlight, covers) {
		d.signCounted(format.Structure{Op: format.OpSeal}, &Draft{}) // a failure reaches callers through failAll
	}
}

// advanceUnsealedSince notes that all which finished before f was signed is sealed.
func (d *Device) advanceUnsealedSince(f *signedOp) {
	if d.verifier.Sealed() {
		d.unsealedSince = time.Time{}
		return
	}
	if f.signed.After(d.unsealedSince) {
		d.unsealedSince = f.signed.Add(1)
	}
	d.armTimer(d.unsealedSince.Add(d.sealAfter))
}

// awaitSeals waits until done holds, sealing as needed, and gives up if the
// nodes' answers are false. d.mu is held.
func (d *Device) awaitSeals(ctx context.Context, done func() bool) error {
	failed := d.failAllCount
	err := d.await(ctx, func() bool {
		if done() || d.failAllCount != failed {
			return true
		}
		if d.sealSoon(); d.outstanding() {
			d.expectReply(time.Now()) // it may be an earlier run's
		}
		return d.failAllCount != failed
	})
	if err == nil && !done() {
		return d.failAllErr
	}
	return err
}

// sealAll seals every finished operation, and lets no more finish meanwhile.
func (d *Device) sealAll(ctx context.Context) error {
	d.noting++
	defer d.wakeWaiters()
	defer func() { d.noting-- }()
	return d.awaitSeals(ctx, func() bool { return d.verifier.Sealed() || !d.enrolled })
}

// finish is called before an operation's result is given out. It waits for
// what must come first, and writes down the head. It seals the operation unless the
// context or the configuration says otherwise.
func (d *Device) finish(ctx context.Context) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.awaitTerm(ctx); err != nil {
		return err
	}
	for {
		if err := d.awaitSeals(ctx, d.mayFinish); err != nil {
			return err
		}
		if len(d.verifier.PendingNotes) == 0 || !d.enrolled {
			break
		}
		if err := d.confirmPendingNotes(ctx); err != nil {
			return err
		}
	}
	if err := d.markFinished(); err != nil || !d.sealsFirst(ctx) {
		return err
	}
	return d.awaitSealed(ctx, d.verifier.FinishedSize)
}

// mayFinish is false while a seal or a spot check is overdue, or a note is being made.
func (d *Device) mayFinish() bool {
	if d.pickIsOverdue() {
		return false
	}
	return !d.enrolled || d.noting == 0 && (d.unsealedSince.IsZero() || time.Since(d.unsealedSince) < sealOverdue)
}

func (d *Device) markFinished() error {
	before := d.verifier.FinishedSize
	if d.verifier.Finish(); d.unsealedSince.IsZero() && !d.verifier.Sealed() {
		d.unsealedSince = time.Now()
		d.armTimer(d.unsealedSince.Add(d.sealAfter))
	}
	d.unrecorded = d.unrecorded || d.verifier.FinishedSize != before
	return d.journalProgress()
}

func (d *Device) journalProgress() error {
	if !d.unrecorded {
		return nil
	}
	return d.writeJournal(journalEntry{})
}

// writeJournal adds an entry to the journal, with the present head. d.mu is held.
func (d *Device) writeJournal(e journalEntry) error { return d.journalFailed(d.tryWrite(e)) }

// tryWrite is write for a caller who passes its error to journalFailed.
func (d *Device) tryWrite(e journalEntry) error {
	repairing := d.journal.failed()
	if err := d.flushAmendments(); err != nil {
		return d.journal.fail(err)
	}
	if err := d.journal.write(e, &d.verifier.DurableState, d.inFlight); err != nil {
		return err
	}
	if d.unrecorded = false; d.unsynced.IsZero() {
		d.unsynced = time.Now()
		d.armTimer(d.unsynced.Add(syncEvery * 9 / 10))
	}
	if repairing {
		d.push()
	}
	return nil
}
