package device

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// The errors of jobs.
var (
	ErrOutsideToken     = fmt.Errorf("%w: the token does not cover that", fs.ErrPermission)
	ErrNotCountersigned = errors.New("too few colleagues' devices have confirmed the history that this job was shown: either too few are connected, or the servers have forked it")
)

const (
	// countersignWithin is how long a job goes on while a result of its own is not countersigned.
	countersignWithin = 10 * time.Second
	// firstCountersignPause is about what a release takes near the nodes. It doubles up to maxBackoff.
	firstCountersignPause = 2 * time.Millisecond
)

// A job is a device that works under a token. It borrows a slot for its counter, and changes
// slots only while nothing is pending. Another job in its slot is to it what a copy is to a home.
// Where a device would seal, a job waits until colleagues have countersigned its receipt.
type job struct {
	*core

	spare         *wire.Offer // from the present session
	unsignedSince time.Time   // when this run's oldest result was given out that may not be countersigned, or zero
}

func (d *core) isJob() bool { return d.config.Job != nil }

// HasHadTokens reports whether any token was made up to the accepted head.
func (d *Device) HasHadTokens() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.verifier.Head.Header.Date != 0
}

// A tokenError is the servers' refusal to admit a job.
type tokenError struct{ reason error }

func (e tokenError) Error() string   { return fmt.Sprintf("the servers refuse this job: %v", e.reason) }
func (e tokenError) Unwrap() []error { return []error{ErrNotEnrolled, e.reason} }

// notAdmitted returns the error for callers if err is a node's refusal to admit the device, and otherwise nil.
func notAdmitted(err error) error {
	switch refused, reason := wire.WhyNotAdmitted(err); {
	case reason != nil:
		return tokenError{reason}
	case refused:
		return ErrNotEnrolled
	}
	return nil
}

// resume is called when the journal has been read.
func (j *job) resume() {
	switch {
	case !j.isJob():
	case len(j.verifier.Pending) > 0:
		j.verifier.Device = j.verifier.Pending[0].Device
	default:
		j.verifier.TakeSlot(format.FirstJob, 0, format.Hash{})
	}
}

// introduce completes the hello of a new session.
func (j *job) introduce(hello *wire.Hello) {
	if j.isJob() {
		j.spare = nil
		hello.Slot = j.verifier.Device
		hello.KeepsSlot = len(j.verifier.Pending)+len(j.holder.holds) > 0
	}
}

// hearOffer takes a slot at once, or keeps it in case the present one turns out to be lost.
func (j *job) hearOffer(offer *wire.Offer) {
	switch {
	case !j.isJob():
	case len(j.verifier.Pending) == 0:
		j.take(offer)
	default:
		j.spare = offer
	}
}

func (j *job) take(offer *wire.Offer) {
	j.holder.leaveHoldsToClone()
	j.verifier.TakeSlot(offer.Slot, offer.Counter, offer.Last)
	j.pipeline.lastVoidCounter = 0
	j.pipeline.lostEarlier = 0
	j.spare = nil
}

// leaveSlot is called when another job has used the counters of some flights, before any is signed again.
// If one of them must fail, the job stays for now: the old counters tell which others fail with it.
func (j *job) leaveSlot(flights []*signedOp, a *verify.Accepted) {
	j.holder.leaveHoldsToClone()
	followsVoid := len(flights) > 0 && flights[0].op.Settled < j.pipeline.lastVoidCounter
	isGivenUp := func(f *signedOp) bool { return f.update != nil && f.update.finished }
	mustFail := len(a.Unknown) > 0 || followsVoid || slices.ContainsFunc(flights, isGivenUp)
	if j.spare != nil && !mustFail {
		j.take(j.spare)
	}
}

// checkQueries refuses what a node would. It needs no mutex.
func (j *job) checkQueries(queries []format.Query) error {
	for i := 0; j.isJob() && i < len(queries); i++ {
		if !j.KnownPolicy().TokenAdmits(&j.config.Job.Token, &queries[i]) {
			return ErrOutsideToken
		}
	}
	return nil
}

// checkDraft refuses what no job can do. It needs no mutex.
func (j *job) checkDraft(p *state.Policy, t *Draft) error {
	switch {
	case !j.isJob():
	case t.Edits != nil || t.Token != nil:
		return ErrOutsideToken
	case protectedBy(p, t.Changes) != nil:
		return fmt.Errorf("%w: no token can write in a protected directory", fs.ErrPermission)
	}
	return nil
}

func (j *job) needsCountersignatures() bool { return j.isJob() && !j.config.Job.Token.Unattended }

// noteResult is called when a result rests on a new receipt.
func (j *job) noteResult() {
	if j.needsCountersignatures() && j.unsignedSince.IsZero() {
		j.unsignedSince = time.Now()
	}
}

func (j *job) isOverdue() bool {
	return !j.unsignedSince.IsZero() && time.Since(j.unsignedSince) >= countersignWithin
}

// awaitAll returns once all results of this run are countersigned. The mutex is held before and after.
func (j *job) awaitAll(ctx context.Context) error {
	if j.unsignedSince.IsZero() {
		return nil
	}
	size, began := j.verifier.FinishedSize, time.Now()
	if err := j.awaitCountersigned(ctx, size); err != nil {
		return err
	}
	j.unsignedSince = time.Time{}
	if j.verifier.FinishedSize > size {
		j.unsignedSince = began
	}
	return nil
}

// awaitCountersigned returns once the tally on the disk shows that a size is countersigned. The mutex is held before and after.
func (j *job) awaitCountersigned(ctx context.Context, size uint64) error {
	if !j.needsCountersignatures() || !j.enrolled {
		return j.syncJournal()
	}
	for pause := time.Duration(0); j.verifier.Countersigned() < size; pause = min(max(2*pause, firstCountersignPause), maxBackoff) {
		err := j.askForTally(ctx, size, pause)
		if errors.Is(err, ErrNoAnswer) {
			return ErrNotCountersigned
		}
		if err != nil {
			return err
		}
	}
	if err := j.journalProgress(); err != nil {
		return err
	}
	return j.syncJournal()
}

func (j *job) askForTally(ctx context.Context, size uint64, after time.Duration) error {
	j.mu.Unlock()
	defer j.mu.Lock()
	if !sleep(ctx, after) {
		return noAnswer(ctx, nil)
	}
	r := lateStat()
	r.countersign = size
	_, err := j.reader.sendAndAwaitRead(ctx, r)
	return err
}
