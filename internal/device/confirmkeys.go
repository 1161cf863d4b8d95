package device

import (
	"context"
	"fmt"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A device sends encrypted changes only if it has confirmed their keys: the
// servers have answered an operation that began at most keysLife before the
// changes were signed, and the policy that came with the answer has those keys.
// Servers that hide a revocation from such an answer have forked the device.
const keysLife = format.LeaseTerm

// keysRecent is how long keys are good enough to sign with. Whatever is signed after
// keysLife waits in the journal until they are confirmed.
const keysRecent = 10 * time.Second

// KeysRecent reports whether an update is worth signing without a read first.
func (d *Device) KeysRecent() bool { return d.pipeline.confirmedWithin(keysRecent) }

func (pl *pipeline) confirmedWithin(life time.Duration) bool {
	pl.mu.Lock()
	defer pl.mu.Unlock()
	return pl.confirmedFor(time.Now(), life)
}

// OutlastKeys returns once no device can send an update that it signs from then on, or rely on a
// lease, without learning of every amendment that applied before the call.
func (d *Device) OutlastKeys(ctx context.Context) error {
	began := time.Now()
	if err := d.AwaitLeaseExpiry(ctx); err != nil {
		return err
	}
	// The tenth is for clocks that run at different rates.
	if !sleep(ctx, keysLife+keysLife/10-time.Since(began)) {
		return noAnswer(ctx, nil)
	}
	return nil
}

// confirmedFor takes the zero time for an update that an earlier run signed.
func (pl *pipeline) confirmedFor(signed time.Time, life time.Duration) bool {
	if pl.session.keysConfirmedAt.IsZero() {
		return false
	}
	if !pl.session.keysConfirmedAt.Before(signed) {
		return true
	}
	// Only the wall clock runs while a laptop sleeps.
	age := max(signed.Sub(pl.session.keysConfirmedAt), signed.Round(0).Sub(pl.session.keysConfirmedAt))
	return age < life
}

// confirmSince notes that an operation was answered. What counts is when it
// began, since the servers can hold an answer back for as long as they like.
func (pl *pipeline) confirmSince(began time.Time) {
	if began.After(pl.session.keysConfirmedAt) {
		pl.session.keysConfirmedAt = began
	}
}

// takeSendable returns the next requests for the session, up to the first whose
// keys are not confirmed. One whose keys are known to be outdated goes redacted,
// and so does a removal that is withdrawn. That makes it void, unless it has applied.
func (pl *pipeline) takeSendable() (requests []*wire.Request) {
	for _, f := range pl.inFlight[pl.sent:] {
		update := &f.op.Update
		f.withdrawn = f.withdrawn || pl.withdraws(f)
		switch {
		case len(update.Changes) == 0:
			requests = append(requests, f.request)
		case update.KeyVersion < pl.verifier.Policy.KeyVersion, f.withdrawn:
			requests = append(requests, &wire.Request{Structure: f.op.Redact()})
		case pl.confirmedFor(f.signed, keysLife):
			requests = append(requests, f.request)
		default:
			return requests
		}
		pl.sent++
	}
	return requests
}

// removalLife is how long after it was asked for a removal is still sent, if its caller has been told of a failure.
const removalLife = 10 * time.Second

// withdraws reports whether f is a stale removal that nobody waits for.
func (pl *pipeline) withdraws(f *signedOp) bool {
	if f.signed.IsZero() {
		return pl.isStaleRemoval(f.op.Update.Changes, time.Unix(0, f.op.Update.Time))
	}
	return f.origin != nil && pl.withdrawsPending(f.origin)
}

// hasSentStaleRemoval reports whether the session was given one whole, which its socket may still hold.
func (pl *pipeline) hasSentStaleRemoval() bool {
	return slices.ContainsFunc(pl.inFlight[:pl.sent], func(f *signedOp) bool { return !f.withdrawn && pl.withdraws(f) })
}

// withdrawsPending is withdraws for an update of this run, signed or not. The caller of one
// that is ordered may wait again, and may have made later ones that rest on it.
func (pl *pipeline) withdrawsPending(p *PendingUpdate) bool {
	return p.reported.Load() && p.draft.Unordered && pl.isStaleRemoval(p.draft.Changes, p.submitted)
}

// isStaleRemoval reports whether changes were asked for a while ago, to remove whatever
// is at some path. Colleagues may have saved there since.
func (pl *pipeline) isStaleRemoval(changes []format.Change, asked time.Time) bool {
	if pl.config.Clock().Round(0).Sub(asked).Abs() < removalLife { // only the wall clock runs while a laptop sleeps
		return false
	}
	return slices.ContainsFunc(changes, func(h format.Change) bool {
		if h.Action == format.Rename { // its own condition is on what it moves, and not on what it replaces
			guardsTarget := func(g format.Change) bool { return g.If != format.Always && slices.Equal(g.Path, h.To) }
			return !slices.ContainsFunc(changes, guardsTarget)
		}
		removals := []format.Action{format.Remove, format.RemoveFile, format.RemoveTree}
		return h.If == format.Always && slices.Contains(removals, h.Action)
	})
}

var errWithdrawn = fmt.Errorf("%w: it is a removal or a rename that got no answer in time", ErrNotSaved)

// withdraw ends an update for which withdrawsPending holds, and that cannot apply any more. The mutex is held.
func (pl *pipeline) withdraw(p *PendingUpdate) {
	pl.config.Logger.Warn("an earlier update was not saved", "error", errWithdrawn)
	p.finish(SaveResult{}, errWithdrawn)
}

// confirmThenPush confirms the keys in the background. The mutex is held.
func (pl *pipeline) confirmThenPush() {
	if pl.confirmingKeys {
		return
	}
	pl.confirmingKeys = true
	pl.running.Go(func() {
		pl.confirmKeys() // whatever makes this fail also fails the updates' callers
		pl.mu.Lock()
		defer pl.mu.Unlock()
		pl.confirmingKeys = false
		if pl.fatal == nil && pl.ctx.Err() == nil {
			pl.push()
		}
	})
}

// confirmKeys brings the policy up to date.
func (pl *pipeline) confirmKeys() error {
	_, err := pl.reader.sendAndAwaitRead(pl.ctx, ReadRequest{Queries: []format.Query{{Kind: format.Ping}}, forKeys: true})
	return err
}

// confirmKeysForDryRun returns errAgain unless an update's keys are confirmed. A
// rehearsal shows the servers all that the update would.
func (pl *pipeline) confirmKeysForDryRun(u *format.Update) error {
	if !pl.confirmedWithin(keysLife) {
		if err := pl.confirmKeys(); err != nil {
			return err
		}
	}
	if u.KeyVersion != pl.KnownPolicy().KeyVersion {
		return errAgain
	}
	return nil
}
