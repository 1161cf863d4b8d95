package device

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// The slow lane takes the updates that cannot be pipelined, and all that follow
// them, one at a time: amendments and updates to protected directories, which
// name the exact state that they follow and are made again if it has moved, and
// updates that were void because keys or protection changed under them, or because
// they met a lease.
type serialLane struct {
	*core

	serial        []*PendingUpdate // in the order of submission
	serialRunning bool
	serialSigned  bool // its first update is signed, and the outcome not yet known
	reserving     bool // a link is about to take the next counter, and no seal may
}

// enqueueSerial is called with the mutex held.
func (sl *serialLane) enqueueSerial(p *PendingUpdate) {
	i, _ := slices.BinarySearchFunc(sl.serial, p.number, func(q *PendingUpdate, n uint64) int { return cmp.Compare(q.number, n) })
	if sl.serial = slices.Insert(sl.serial, i, p); !sl.serialRunning {
		sl.serialRunning = true
		sl.running.Go(sl.runSerial)
	}
}

// redoingEarlier reports whether an update before p is to be made again.
func (sl *serialLane) redoingEarlier(p *PendingUpdate) bool {
	return len(sl.serial) > 0 && sl.serial[0].number < p.number
}

// failSerial ends every update in the slow lane. One that will never be signed leaves a
// gap in the device's order, so no later update is taken until its caller knows.
func (sl *serialLane) failSerial(err error) {
	for i, p := range sl.serial {
		if p.finished || i == 0 && sl.serialSigned && sl.pipeline.keepsWaiting(p, err) {
			continue
		}
		if i == 0 && sl.serialSigned {
			p.finish(SaveResult{}, fmt.Errorf("%w; %w", err, ErrMayApply))
		} else {
			p.dropped = true
			p.finish(SaveResult{}, err)
		}
		sl.pipeline.unreportedVoid = append(sl.pipeline.unreportedVoid, p)
	}
}

func (sl *serialLane) runSerial() {
	sl.mu.Lock()
	defer sl.mu.Unlock()
	isUpdate := func(f *signedOp) bool { return f.op.Op != format.OpSeal }
	for len(sl.serial) > 0 {
		err := sl.await(sl.ctx, func() bool { return !sl.pipeline.yielding && !slices.ContainsFunc(sl.pipeline.inFlight, isUpdate) })
		p, saved := sl.serial[0], SaveResult{}
		if err == nil && !p.finished {
			sl.mu.Unlock()
			saved, err = sl.attempt(p)
			sl.mu.Lock()
			sl.sealer.endDryRun()
		}
		if err != nil && sl.serialSigned && !errors.Is(err, ErrMayApply) {
			err = fmt.Errorf("%w; %w", err, ErrMayApply)
		}
		if sl.serialSigned = false; errors.Is(err, errAgain) {
			continue
		}
		p.finish(saved, err)
		sl.serial = sl.serial[1:]
		// The servers can make an update fail in many ways, as by keeping a key back.
		if errors.Is(err, ErrNotSaved) || err != nil && p.draft.Edits == nil {
			sl.pipeline.unreportedVoid = append(sl.pipeline.unreportedVoid, p)
			sl.failSerial(errAfterVoid)
		}
		sl.wakeWaiters()
	}
	sl.serialRunning = false
}

var errAgain = errors.New("the update must be made again")

// attempt makes an update for the state as it is now, and sees it through.
func (sl *serialLane) attempt(p *PendingUpdate) (saved SaveResult, err error) {
	if policy := sl.KnownPolicy(); policy != p.policy {
		draft, err := p.build(policy)
		if err != nil {
			return saved, err
		}
		p.draft, p.policy = draft, policy
		if err := cmp.Or(p.draft.check(), sl.job.checkDraft(policy, &p.draft)); err != nil {
			return saved, err
		}
	}
	if p.leaseConflicts > 0 {
		if err := PauseForLease(sl.ctx, p.leaseConflicts); err != nil {
			return saved, err
		}
	}
	if p.outrun {
		if err := sl.blockadeChains(p); err != nil {
			return saved, err
		}
	}
	sl.mu.Lock()
	me, counter := sl.verifier.Device, sl.sealer.beginRehearsal()
	sl.mu.Unlock()
	s, rule := p.structure(), protectedBy(p.policy, p.draft.Changes)
	switch {
	case p.draft.Edits != nil:
		s, err = sl.amendment(p.policy, me, &p.draft)
		s.Update.Fences = p.draft.Fences
	case rule != nil:
		var r dryRunResult
		r, err = sl.dryRun(p.policy, rule, s.Update, format.NewStamp(me, counter+1, 0))
		if r.link != nil {
			err = sl.queueForTurn(p, &r)
		} else if err != errAgain {
			sl.leaveQueue(p)
		}
		if r.outcome != nil {
			return *r.outcome, nil
		}
		s.Update.Link = r.link
	}
	if err != nil {
		return saved, err
	}
	f, err := sl.signAndAwait(s, p, counter)
	if err != nil {
		return saved, err
	}
	if f.dropped || f.unknown {
		return sl.outcomeOfSuperseded(p, f, rule)
	}
	status := f.saved.Result.Status
	if link := s.Update.Link; link != nil {
		confirm := func() error { return sl.checkLinkOutcome(&p.policy.Rules[link.Rule], f.op.Update.Link, status) }
		if err := sl.pipeline.insist(sl.ctx, p, confirm); err != nil {
			return saved, err
		}
	}
	sl.mu.Lock()
	defer sl.mu.Unlock()
	sl.serialSigned, p.outrun = false, status == format.StaleLink && s.Op == format.OpAmend
	switch {
	case p.outrun, status == format.StaleLink && rule != nil,
		status == format.Void && f.withdrawn, // it is finished, and holds up no other
		status == format.Conflict && s.Op == format.OpAmend,
		status == format.Void && s.Op == format.OpUpdate && s.Update.KeyVersion != sl.verifier.Policy.KeyVersion:
		return saved, errAgain
	case status == format.Leased && !s.Update.Unordered:
		p.leaseConflicts++
		return saved, errAgain
	case status == format.Void:
		return saved, voidError(f)
	}
	p.finish(f.saved, nil) // now, or a failure could replace this outcome once the mutex is let go
	return f.saved, nil
}

// signAndAwait signs s and waits for its outcome. A link was rehearsed for the counter
// after that of its announcement, which a seal may have taken since.
func (sl *serialLane) signAndAwait(s format.Structure, p *PendingUpdate, counter uint32) (*signedOp, error) {
	sl.mu.Lock()
	defer sl.mu.Unlock()
	sl.sealer.endDryRun()
	if sl.fatal != nil {
		return nil, sl.fatal
	}
	if !p.finished && sl.pipeline.withdrawsPending(p) {
		sl.pipeline.withdraw(p)
	}
	if p.finished || s.Update.Link != nil && sl.verifier.NextCounter() != counter {
		return nil, errAgain
	}
	if s.Update.Link != nil {
		if err := sl.reserveLink(&s.Update, p); err != nil {
			return nil, err
		}
		if p.finished || sl.verifier.NextCounter() != counter+1 {
			return nil, errAgain
		}
	}
	f, err := sl.pipeline.countUpdate(s, p, func(*signedOp) { sl.serialSigned = true })
	if err != nil {
		return nil, err
	}
	return f, sl.await(sl.ctx, func() bool { return f.settled })
}

// ErrChangesRule ends a draft with LeavesRules before anything is sent.
var ErrChangesRule = errors.New("that would change a rule, and nobody could then resume on the servers' history")

// amendment signs a draft's edits. It anchors each protected directory whose last writer
// they take away, or readers would have nobody's word for it. It clears an earlier anchor that
// is not the tip's: a stolen key could have set it to a link that is yet to be forged.
func (sl *serialLane) amendment(p *state.Policy, me format.DeviceID, draft *Draft) (format.Structure, error) {
	if draft.LeavesRules && len(draft.Edits.Rules) > 0 {
		return format.Structure{}, ErrChangesRule
	}
	edits := draft.signedEdits()
	sign := func() *format.Amendment {
		a := &format.Amendment{Number: p.Number + 1, Prev: p.Hash, Signer: me, Edits: edits}
		a.Signature = sl.config.Key.Sign(a.Claim(p.FS))
		return a
	}
	edits.Rules = slices.Clone(edits.Rules)
	next, err := p.Preview(sign())
	var protected []format.Rule
	var glances []format.Query
	for i := 0; err == nil && i < len(p.Rules); i++ {
		if rule := next.Rules[i]; rule.Protects() {
			protected = append(protected, rule)
			glances = append(glances, format.Query{Kind: format.Stat, Path: rule.Path})
		}
	}
	if len(protected) == 0 {
		return format.Structure{Op: format.OpAmend, Amendment: sign()}, nil
	}
	// This waits for no turn, or a writer could put off his own revocation. Apply refuses a stale anchor.
	r, err := sl.reader.readFresh(sl.ctx, ReadRequest{Queries: glances, nonWaiting: len(glances)})
	if err != nil {
		return format.Structure{}, err
	}
	for i, rule := range protected {
		tip := r.Found[i].Tip
		anchor := rule.Anchor
		if !draft.LeavesRules && tip != nil && anchor != tip.Hash() && anchor == p.Rules[rule.ID].Anchor {
			rule.Anchor = format.Hash{}
		}
		if tip != nil && !next.AcceptsTip(&rule, tip) {
			if draft.LeavesRules {
				return format.Structure{}, fmt.Errorf("%w: a protected directory was last saved there by a device that has lost its rights since", ErrChangesRule)
			}
			rule.Anchor = tip.Hash()
		}
		if rule.Anchor != anchor {
			edits.Rules = append(edits.Rules, rule)
		}
	}
	if len(edits.Rules) > len(draft.Edits.Rules) { // an anchor comes with its whole rule
		anchored := Draft{Edits: &edits, Grants: draft.Grants}
		if err := anchored.check(); err != nil {
			return format.Structure{}, err
		}
	}
	return format.Structure{Op: format.OpAmend, Amendment: sign()}, nil
}
