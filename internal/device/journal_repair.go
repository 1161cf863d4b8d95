package device

import (
	"fmt"
	"time"
)

// The home's disk may fill up, or fail for a while. The device's memory is still
// right then, but the journal is not. So every call fails, and nothing new is
// signed or sent, until the whole memory has been written to a new journal.

// repairEvery is how often an idle device tries to write that new journal.
const repairEvery = 250 * time.Millisecond

// journalFailed fails every waiting call if err is not nil. Structures that are
// signed stay pending, for the disk may hold them, and their counters are used up.
// It returns the error for the caller to give. The mutex is held.
func (d *core) journalFailed(err error) error {
	if err == nil || d.fatal != nil {
		return d.fatal
	}
	err = fmt.Errorf("cannot write the journal: %w", err)
	d.unrecorded = true
	d.failAll(err)
	d.armTimer(time.Now().Add(repairEvery))
	return err
}

// repairJournal sees to it that this run has a sound journal, and writes a new one if need be.
// The mutex is held.
func (d *core) repairJournal() error {
	if d.fatal != nil || d.journal.writable() {
		return d.fatal
	}
	return d.writeJournal(journalEntry{})
}

// prepareJournal comes before an update of some size is signed. If a new journal is nearly
// due, it is written now, while a failure still leaves no doubt about the update. The mutex is held.
func (d *core) prepareJournal(size int) error {
	if err := d.repairJournal(); err != nil {
		return err
	}
	if err := d.evidence.flushAmendments(); err != nil {
		return d.journalFailed(d.journal.fail(err))
	}
	err := d.journal.makeRoom(size, &d.verifier.DurableState, d.pipeline.inFlight)
	if err == nil {
		err = d.journal.reserveOutcome(size)
	}
	if isDiskFull(err) && d.journal.isInPlace() {
		// Only this update is refused. Those that are signed need the journal, which has room for their outcomes.
		return fmt.Errorf("cannot write the journal: %w", err)
	}
	if err != nil {
		return d.journalFailed(d.journal.fail(err))
	}
	return nil
}

// spareOutcomes comes before a read that no update waits for. It fails if that would use up the room of the updates under way.
func (d *core) spareOutcomes() error {
	if d.journal.hasOutcomeRoom() {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.pipeline.anyUpdateAwaited() || !d.journal.writable() {
		return nil
	}
	if err := d.journal.reserveOutcome(0); err != nil {
		return fmt.Errorf("cannot write the journal: %w", err)
	}
	return nil
}

// JournalError returns why the last write to the journal failed, or nil if it did not.
func (d *Device) JournalError() error {
	d.journal.mu.Lock()
	defer d.journal.mu.Unlock()
	return d.journal.err
}

func (d *core) journalProgress() error {
	if !d.unrecorded {
		return nil
	}
	return d.writeJournal(journalEntry{})
}

// writeJournal adds an entry to the journal, with the present head. The mutex is held.
func (d *core) writeJournal(e journalEntry) error { return d.journalFailed(d.tryWrite(e)) }

// tryWrite is write for a caller who passes its error to journalFailed.
func (d *core) tryWrite(e journalEntry) error {
	repairing := d.journal.failed()
	if err := d.evidence.flushAmendments(); err != nil {
		return d.journal.fail(err)
	}
	if err := d.journal.write(e, &d.verifier.DurableState, d.pipeline.inFlight); err != nil {
		return err
	}
	d.unrecorded = false
	if d.config.SyncLater && d.unsynced.IsZero() {
		d.unsynced = time.Now()
		d.armTimer(d.unsynced.Add(syncEvery))
	}
	if repairing {
		d.pipeline.push()
	}
	return nil
}

// syncEvery is how long a head stays unsynced with Config.SyncLater. Its pins last that long too.
const syncEvery = 100 * time.Millisecond

// syncJournal forces all that has been written to disk. The mutex is held before and after.
func (d *core) syncJournal() error {
	if err := d.repairJournal(); err != nil {
		return err
	}
	d.mu.Unlock()
	err := d.journal.sync()
	d.mu.Lock()
	d.leaser.ahead.MarkBusy(time.Now()) // the caller has been waiting, and not pausing
	return d.journalFailed(err)
}
