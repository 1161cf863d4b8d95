package device

import (
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
)

// Copies of one home share their device's counter. One that finds it used goes
// on from the other's latest structure, and signs its own updates again.
//
// It does that only for updates of this run that are proved not to be in the
// history. One that it found in the journal may be in another copy's journal
// too, and both would repeat it.

// ErrOutcomeUnknown means that an update was saved or not, and nobody can tell
// which any more. It is also an ErrMayApply, so that no caller repeats it.
var ErrOutcomeUnknown error = outcomeUnknown{}

type outcomeUnknown struct{}

func (outcomeUnknown) Is(target error) bool { return target == ErrMayApply }
func (outcomeUnknown) Error() string {
	return "whether the update was saved can no longer be known: another copy of this home has gone on, and the history of that time has expired"
}

// dropSuperseded ends the flights whose counters another copy has used. The mutex is held.
func (pl *pipeline) dropSuperseded(flights []*signedOp, a *verify.Accepted, latest *format.Structure) {
	if pl.isJob() {
		pl.job.leaveSlot(flights, a)
	} else if !pl.warnedOfCopy && !isEnrolment(latest) {
		pl.warnedOfCopy = true
		pl.config.Logger.Warn("this home was restored from a backup or copied: another copy has signed later updates, and this one goes on from them")
	}
	if !pl.isJob() && !isEnrolment(latest) && pl.config.OnCopy != nil {
		pl.config.OnCopy()
	}
	pl.adjustYield(latest)
	pl.supersededAt.Store(pl.verifier.Size())
	pl.leaser.counterLostAt = time.Now()
	// The node now ends the session. On a slow link, hasty dials would use up the other copy's pause.
	pl.session.watch.BePatient(time.Now())
	if latest.Incarnation != 0 && (latest.Incarnation == pl.holder.incarnation || latest.Incarnation == pl.spareHolder.incarnation) {
		pl.holder.leaveHoldsToClone()
		pl.spareHolder.leaveHoldsToClone()
	}
	// The cache cannot follow an update whose outcome is unknown, nor any that a clone has made.
	pl.leaser.endLeases()
	pl.session.hangUp()     // the node ends such a session, so nothing more should be sent on it
	pl.armTimer(time.Now()) // a seal may have been among them
	for i, f := range flights {
		f.settled = true
		f.saved.Result.Status = format.Void
		f.unknown = i < len(a.Unknown)
		f.dropped = !f.unknown
		switch {
		case f.op.Op == format.OpSeal || f.op.Update.Reserve != nil:
		case f.signed.IsZero():
			pl.tellOfSuperseded(f, latest)
		case f.update != nil: // the slow lane sees to its own
			pl.redo(f)
		}
	}
}

var errSlotTaken = errors.New("another job of the cluster took its place while it went unanswered, so make it again")

// tellOfSuperseded says what is known of an earlier run's update, given the latest structure under its counter.
func (pl *pipeline) tellOfSuperseded(f *signedOp, latest *format.Structure) {
	byAnotherJob := pl.isJob() && (latest.Job == nil || latest.Job.Key != pl.config.Job.Key)
	switch {
	case !byAnotherJob || f.foundInCopy:
		pl.config.Logger.Warn("an update from an earlier run is not sent again, because another copy of this home may have saved it: its outcome is unknown")
	case f.unknown:
		pl.config.Logger.Warn("an update from an earlier run is not sent again, because the servers cannot show whether they saved it: its outcome is unknown")
	default:
		pl.notSaved(f, errSlotTaken)
	}
}

// isEnrolment reports whether a structure is that of SubmitAsBearer, which no journal holds.
func isEnrolment(s *format.Structure) bool {
	return s.Op == format.OpAmend && s.Counter == 1 && s.View.Size == 1
}

// redo sees to a pipelined update that has lost its place.
func (pl *pipeline) redo(f *signedOp) {
	if err := pl.signAgain(f); err != nil {
		pl.lastVoidCounter = pl.verifier.Settled // which stops all that were signed with it
		pl.notSaved(f, err)
	}
}

// signAgain gives an update a new place, if that is safe.
func (pl *pipeline) signAgain(f *signedOp) error {
	p := f.update
	switch {
	case f.unknown:
		return ErrOutcomeUnknown
	case p.finished || f.op.Settled < pl.lastVoidCounter:
		return errAfterVoid
	case f.withdrawn || pl.withdrawsPending(p):
		pl.withdraw(p)
		return nil
	case f.op.Update.KeyVersion != pl.verifier.Policy.KeyVersion || pl.lane.redoingEarlier(p):
		pl.lane.enqueueSerial(p)
		return nil
	}
	return pl.countPipelined(p)
}

// outcomeOfSuperseded returns the outcome of a flight of the slow lane that giveUp
// ended, or errAgain. If the flight holds a link, rule is its directory's.
func (sl *serialLane) outcomeOfSuperseded(p *PendingUpdate, f *signedOp, rule *format.Rule) (saved SaveResult, err error) {
	switch {
	case f.op.Update.Link != nil:
		saved, err = sl.findLink(f, rule)
	case f.unknown:
		err = ErrOutcomeUnknown
	}
	if err != nil {
		return saved, err
	}
	sl.mu.Lock()
	defer sl.mu.Unlock()
	sl.serialSigned = false
	if saved.Size == 0 {
		return saved, errAgain
	}
	p.finish(saved, nil) // now, as in Device.attempt
	return saved, nil
}

// findLink looks for a flight's link in its chain, which lasts as long as its rule. It
// returns a zero outcome if the link is not there.
func (sl *serialLane) findLink(f *signedOp, rule *format.Rule) (saved SaveResult, err error) {
	link := f.op.Update.Link
	links, err := sl.history.linksSince(sl.ctx, rule, link.Length-1)
	switch {
	case err == errChainEnded && f.unknown:
		return saved, ErrOutcomeUnknown
	case err == errChainEnded:
		return saved, nil
	case err != nil:
		return saved, err
	}
	sl.mu.Lock()
	defer sl.mu.Unlock()
	status := format.Void
	i := slices.IndexFunc(links.Links, func(l format.PlacedLink) bool { return l.ChainLink == *link })
	if i >= 0 && f.unknown {
		status = format.OK
		epoch := links.Links[i].Epoch
		saved = SaveResult{Size: epoch + 1, Place: epoch << 24, First: format.NewStamp(f.op.Device, f.op.Counter, 0), Head: sl.verifier.Head.Head()}
		saved.OthersRenamed = sl.verifier.OthersRenamed
	}
	return saved, sl.raiseIfAlarm(sl.verifier.CheckLinkResult(link, status, links))
}

// A copy that is asked to yield signs no new update or seal for a while. The other copy may be far
// away, so the pause is twice as long as that has been waiting. See journal/bugs/a-pause-as-long-as-the-wait.md.
const (
	minYield = 40 * time.Millisecond
	maxYield = 20 * time.Second // within a command's default timeout
	// fairTurn is more counters than one update takes, with its moves in a queue and its announcements.
	fairTurn = 8
)

// sharing is how a device takes turns with other copies of its home.
type sharing struct {
	warnedOfCopy bool
	// served says that an update, or a seal with no update waiting, has been acknowledged since
	// the last pause or loss. Only then does the device yield, so that it cannot starve either.
	served   bool
	yielding bool
	yieldFor time.Duration
	// These are about the pauses since the other copy last finished something.
	firstAsked, lastPauseEnd time.Time
	counterLeft              uint32 // the next one when the last began
}

// beginPause returns how long it is to last.
func (s *sharing) beginPause(now time.Time, nextCounter uint32) time.Duration {
	if now.Sub(s.lastPauseEnd) > maxYield { // the copy that asked before has given up
		s.firstAsked = time.Time{}
		s.yieldFor = 0
	}
	if s.firstAsked.IsZero() {
		s.firstAsked = now
	}
	s.yieldFor = min(max(2*s.yieldFor, 2*now.Sub(s.firstAsked), minYield), maxYield)
	s.lastPauseEnd = now.Add(s.yieldFor)
	s.counterLeft = nextCounter
	return s.yieldFor
}

// yield is called, with the mutex held, when a node says that another copy is waiting.
func (pl *pipeline) yield() {
	if !pl.served || pl.yielding {
		return
	}
	pl.served = false
	pl.yielding = true
	time.AfterFunc(pl.beginPause(time.Now(), pl.verifier.NextCounter()), func() {
		pl.mu.Lock()
		defer pl.mu.Unlock()
		pl.yielding = false
		pl.wakeWaiters()
	})
}

// yieldsToCopy reports whether a seal should leave the counter to another copy.
func (pl *pipeline) yieldsToCopy() bool {
	return pl.yielding && pl.sealer.canWait()
}

// adjustYield shortens the next pause if the last let the other copy finish
// something. An announcement is only half of an update.
func (s *sharing) adjustYield(latest *format.Structure) {
	hasFinished := latest.Update.Reserve == nil || latest.Counter >= s.counterLeft+fairTurn
	if hasFinished && !s.firstAsked.IsZero() {
		s.yieldFor /= 4
		s.firstAsked = time.Time{}
	}
	s.served = false
}
