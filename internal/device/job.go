package device

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device/failover"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// The errors of jobs.
var (
	ErrOutsideToken  = fmt.Errorf("%w: the token does not cover that", fs.ErrPermission)
	ErrReadOnlyToken = fmt.Errorf("%w: the token is read-only", fs.ErrPermission)
	errNoToken       = fmt.Errorf("%w: a job's folder does not hold its token, so give that again, with the home that the folder is in", fs.ErrPermission)
	// These two mean that a job must not report success. Each is also an ErrNoAnswer.
	ErrNotCountersigned error = unconfirmed("too few colleagues' devices have confirmed the history that this job was shown: either too few are connected, or the servers have forked it")
	ErrNotSealed        error = unconfirmed("the servers have not acknowledged this job's last seal, so it cannot report success")
)

type unconfirmed string

func (e unconfirmed) Error() string { return string(e) }
func (unconfirmed) Unwrap() error   { return ErrNoAnswer }

// errFalseOffer ends the updates that a job has signed in a slot whose counter is not what it was told.
type errFalseOffer struct{}

func (errFalseOffer) Unwrap() error { return ErrOutcomeUnknown }
func (errFalseOffer) Error() string {
	return "a node gave this job a false counter, so whether the update will ever be saved cannot be known"
}

const (
	// countersignWithin is how long a job goes on while a result of its own is not countersigned.
	countersignWithin = 10 * time.Second
	// firstCountersignPause is about what a release takes near the nodes. It doubles up to failover.MaxBackoff.
	firstCountersignPause = 2 * time.Millisecond
)

// A job is a device that works under a token. It borrows a slot for its counter, and changes
// slots only while nothing is pending. Another job in its slot is to it what a copy is to a home.
// It succeeds once its results are confirmed: by colleagues' countersignatures, for which it then also
// waits wherever a device would seal, or by a seal of its own if its token is unattended.
type job struct {
	*core

	spare         *wire.Offer // from the present session
	unsignedSince time.Time   // when this run's oldest result was given out that may not be confirmed, or zero
}

func (d *core) isJob() bool { return d.config.Job != nil }

// CheckToken fails for a job that was opened without its token. That never counts as enrolled, and so signs no structure.
func (d *core) CheckToken() error {
	if d.isJob() && d.config.Job.Signature == (format.Signature{}) {
		return errNoToken
	}
	return nil
}

// HasHadTokens reports whether any token was made up to the accepted head.
func (d *Device) HasHadTokens() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.verifier.Head.Header.Date != 0
}

// HeadForToken returns a signed head that covers the accepted one. The device has
// accepted it too by the time that any later update is acknowledged, such as the token's.
func (d *Device) HeadForToken() format.Checkpoint {
	d.mu.Lock()
	defer d.mu.Unlock()
	return *d.verifier.SignedHead()
}

// Confirm returns once a job may report that all its results so far have succeeded. A device need not wait.
func (d *Device) Confirm(ctx context.Context) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.job.awaitAll(ctx)
}

// ConfirmHome is Confirm for the results of earlier runs too.
func (d *Device) ConfirmHome(ctx context.Context) error {
	if err := d.CheckToken(); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.isJob() && d.verifier.FinishedSize > 0 {
		d.job.noteResult()
	}
	return d.job.awaitAll(ctx)
}

// InDoubt reports whether what the device has been shown may be of a fork: it has an alarm,
// or a colleague's note that awaits its proof, or it is a job whose countersignatures are overdue.
func (d *Device) InDoubt() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, hasAlarm := errors.AsType[*Alarm](d.fatal)
	return hasAlarm || len(d.verifier.PendingNotes) > 0 || d.job.isOverdue()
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

// startAtToken is start for a job, which needs only the policy of its token's head.
func (j *job) startAtToken(ctx context.Context) error {
	if err := j.CheckToken(); err != nil {
		return err
	}
	var memory verify.DurableState
	all, err := callArchive(ctx, &j.history, wire.CallPolicy, &wire.Range{To: j.config.Invited.Number + 1}, func(all *wire.Amendments) (err error) {
		memory, err = verify.NewJobState(j.config.FS, &j.config.JobHead, *all)
		return err
	})
	if err != nil {
		return err
	}
	if !memory.Policy.SignedByMaker(&j.config.Job.Token) {
		return tokenError{state.ErrUncertified}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.begin(memory, (*all)[:memory.Policy.Number+1]...)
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

// abandonSlot is called when node after node says that what is pending does not fit the slot. It cannot be signed
// again, since the node that made the offer may hold back the very structure that it follows.
func (j *job) abandonSlot() {
	if len(j.verifier.Pending) == 0 {
		return
	}
	for _, f := range j.pipeline.inFlight {
		f.update.finish(SaveResult{}, errFalseOffer{})
	}
	lost := verify.Accepted{CounterTaken: true, Unknown: j.verifier.Pending}
	j.verifier.Pending = nil
	j.verifier.TakeSlot(format.FirstJob, 0, format.Hash{})
	j.pipeline.settle(&lost, &wire.Reply{Reply: proof.Reply{Latest: new(format.Structure)}}, 0)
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

// failBarredReads is called when a node has refused a read that checkQueries had passed, so the token's maker may have
// lost a directory. No reply would bring that news while the read is sent again. The administrators' amendments
// decide, and not the node's word. The mutex is held before and after.
func (j *job) failBarredReads() {
	ctx, cancel := context.WithTimeout(j.ctx, supplyTimeout)
	defer cancel()
	var latest *state.Policy
	j.mu.Unlock()
	_, err := callArchive(ctx, &j.history, wire.CallPolicy, &wire.Range{To: math.MaxUint64}, func(all *wire.Amendments) (err error) {
		if len(*all) == 0 {
			return verify.ErrProof
		}
		latest, err = verify.OldPolicy(*all, j.config.FS, (*all)[len(*all)-1].Hash())
		return err
	})
	j.mu.Lock()
	if known := j.KnownPolicy(); err != nil || !latest.HasVersion(known.Number, known.Hash) {
		return
	}
	isBarred := func(q format.Query) bool { return !latest.TokenAdmits(&j.config.Job.Token, &q) }
	for _, call := range j.reader.reads {
		if slices.ContainsFunc(call.queries, isBarred) {
			call.fail(ErrOutsideToken)
		}
	}
}

// checkDraft refuses what no job can do. It needs no mutex.
func (j *job) checkDraft(p *state.Policy, t *Draft) error {
	switch {
	case !j.isJob():
	case t.Edits != nil || t.Token != nil:
		return ErrOutsideToken
	case j.config.Job.Token.ReadOnly:
		return ErrReadOnlyToken
	case protectedBy(p, t.Changes) != nil:
		return fmt.Errorf("%w: no token can write in a protected directory", fs.ErrPermission)
	}
	return nil
}

func (j *job) needsCountersignatures() bool { return j.isJob() && !j.config.Job.Token.Unattended }

// noteResult is called when a result rests on a new receipt.
func (j *job) noteResult() {
	if j.unsignedSince.IsZero() {
		j.unsignedSince = time.Now()
	}
}

func (j *job) isOverdue() bool {
	return j.needsCountersignatures() && !j.unsignedSince.IsZero() && time.Since(j.unsignedSince) >= countersignWithin
}

// awaitAll returns once all results of this run are confirmed. The mutex is held before and after.
func (j *job) awaitAll(ctx context.Context) error {
	if j.unsignedSince.IsZero() {
		return nil
	}
	size, began := j.verifier.FinishedSize, time.Now()
	err := j.sealer.awaitSealed(ctx, size)
	if errors.Is(err, ErrNoAnswer) && !j.needsCountersignatures() {
		return ErrNotSealed
	}
	if err != nil {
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
	if !j.enrolled {
		return j.syncJournal()
	}
	for pause := time.Duration(0); j.verifier.Countersigned() < size; pause = min(max(2*pause, firstCountersignPause), failover.MaxBackoff) {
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
