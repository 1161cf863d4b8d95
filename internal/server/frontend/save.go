package frontend

import (
	"context"
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/fair"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

// Blocks go through the log, which spares a save one wait for disks, as
// long as sending them to every node costs no more than this.
const logBlockBytes = 64 << 10

// A save is a counted structure that awaits its answer.
type save struct {
	session *session
	entry   epoch.Entry
	hash    format.Hash
	size    int // in memory
	demand  fair.Save
	deposit fair.Deposit // from its release until it is applied
	stageTimes

	needsReceipt     bool
	stored           bool   // its blocks are safe, or will be with the log
	waitedForHolders bool   // at some time, for leases in its way
	released         bool   // to the sequencer
	appliedAt        uint64 // a size of the history that holds its counter, once there is one
}

// settled reports whether there is no more point in proposing s.
func (s *save) settled() bool {
	return s.appliedAt > 0 || s.session.closed.Load() || s.session.refusal.Load() != nil || s.session.stranded
}

func (s *session) handleSave(r *wire.Request, size int) error {
	f, structure := s.frontend, &r.Structure
	v := &save{session: s, entry: epoch.Entry{Structure: *structure, Grants: r.Grants}, hash: structure.Hash(), size: size}
	v.arrived = time.Now()
	v.needsReceipt = !structure.IsPlainSeal()
	s.releases.passedAt = v.arrived // it ends pins as a release does
	policy := f.policy()
	if !s.key.Signed(format.StructureClaim(policy.FS, v.hash), structure.Signature) {
		return refusal(wire.BadRequest, "the structure's signature is wrong")
	}
	if structure.View.Size == 0 || !f.Ledger.History.Contains(structure.View) {
		return refusal(wire.BadRequest, "the structure was signed on another history")
	}
	wouldStall, err := s.wouldStallAdmin(structure)
	if err != nil {
		return err
	}
	carried, absent, detained := 0, uncarried(r), false
	for _, b := range r.Blocks {
		carried += len(b)
	}
	switch {
	case structure.Op == format.OpUpdate && structure.Update.KeyVersion < policy.KeyVersion:
		// It is sure to be void, so neither the log nor the disks need to hold it.
		v.entry.Structure = structure.Redact()
		v.stored = true
	case structure.Op == format.OpAmend && structure.Amendment.Delivery == nil && len(structure.Amendment.Keys) > 0:
		// Writers cannot check that the administrators have keys which are announced as earlier versions did.
		v.entry.Void = true
		v.stored = true
	case f.Blocks.Full() && (grows(structure) || len(r.Blocks) > 0 || structure.Op == format.OpUpdate && !s.limits.FitsReserve(policy, size)) && f.Blocks.StillFull():
		v.entry = epoch.Entry{Structure: structure.Redact(), Void: true}
		v.stored = true
	case understatesCarried(countable(policy, structure.Update.Changes), r.Blocks), wouldStall:
		v.entry = epoch.Entry{Structure: structure.Redact(), Void: true}
		v.stored = true
	case carried*len(policy.Nodes) <= logBlockBytes && !slices.ContainsFunc(structure.Update.Changes, indexed):
		detained = carried > 0 && f.Blocks.Behind()
		v.entry.Blocks, r.Blocks, v.stored = r.Blocks, nil, len(absent) == 0 && !detained
	}
	v.demand = demandOf(&v.entry)
	f.Ledger.Writer.Prefetch(structure)
	needsStoring, err := s.enqueueSave(v)
	if needsStoring {
		s.workers.Go(func() { s.storeBlocks(v, r.Blocks, absent) })
	}
	return err
}

// grows reports whether a structure can need more room. A full node still takes
// the rest, or nobody could make any.
func grows(s *format.Structure) bool {
	return slices.ContainsFunc(s.Update.Changes, func(c format.Change) bool { return c.Action.Creates() || c.Action == format.HardLink })
}

// indexed reports whether a change has blocks below its root. Those are looked
// for even if the root is carried, or a writer could have the servers blamed.
func indexed(c format.Change) bool { return c.Content.Levels > 1 }

// uncarried returns the root blocks that a request names but does not bring.
func uncarried(r *wire.Request) (roots []format.Hash) {
	carried := make(map[format.Hash]bool, len(r.Blocks))
	for _, b := range r.Blocks {
		carried[format.BlockHash(b)] = len(b) > 0 // an empty one is never kept
	}
	for i := range r.Structure.Update.Changes {
		if n := &r.Structure.Update.Changes[i].Content; n.Levels > 0 && !carried[n.Root] {
			roots = append(roots, n.Root)
		}
	}
	return roots
}

// enqueueSave queues a save if it can follow those before it, so that none is ever
// proposed in vain. It reports whether its blocks are still to be seen to.
func (s *session) enqueueSave(v *save) (bool, error) {
	f, structure, now := s.frontend, &v.entry.Structure, time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if s.declinedCounter > 0 && structure.Counter > s.declinedCounter {
		return false, nil
	}
	s.declinedCounter = 0
	if len(s.saves) > wire.MaxWindow || !s.hasRoomFor(v) {
		return false, s.declineSave(structure.Counter, tooManyUpdates, now)
	}
	if v.needsReceipt && s.demandRelease(s.pinsBeyond(0), now) {
		return false, s.declineSave(structure.Counter, tooManyPins, now)
	}
	counter := f.tip.Counter(s.device)
	follows := structure.Counter > 0 && structure.Counter <= counter
	if n := len(s.saves); n > 0 {
		follows = structure.Counter == s.saves[n-1].entry.Structure.Counter+1 && structure.Prev == s.saves[n-1].hash
	} else if structure.Counter == counter+1 {
		follows = structure.Prev == f.tip.Device(s.device).Last
	}
	if !follows && s.job != nil {
		return false, refusal(wire.BadRequest, wire.WrongSlot)
	}
	if !follows {
		return false, refusal(wire.BadRequest, "the structure does not follow its device's last")
	}
	if structure.Counter == counter+1 && s.intrudes(now) {
		return false, s.declineSave(structure.Counter, slotInUse, now)
	}
	if structure.Counter > counter && !s.spendReserve(v, now) {
		return false, s.declineSave(structure.Counter, overAllowance, now)
	}
	s.saves = append(s.saves, v)
	s.open(v.size, 0, 1, now)
	s.noteRenewal(structure.Renewal)
	f.stats.Saves++
	s.noteCounter(counter, now)
	if v.appliedAt > 0 {
		f.advance(now)
	} else {
		f.propose(now)
	}
	return v.appliedAt == 0 && !v.stored, nil
}

// storeBlocks makes an update's blocks safe before it is ordered. If some never came,
// or cannot be stored, the update is void.
func (s *session) storeBlocks(v *save, blocks [][]byte, others []format.Hash) {
	f := s.frontend
	c := s.checkFor(v, blocks, others)
	if !s.awaitCheck(c, &v.entry.Structure) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.checks[s.device] == c && !s.closed.Load() {
		delete(f.checks, s.device)
	}
	if v.appliedAt > 0 { // another node has had it ordered
		return
	}
	if errors.Is(c.err, context.Canceled) {
		s.refuse(wire.NotReady, "the check of an update's blocks was given up")
		return
	}
	if c.storedDirectly {
		v.entry.Blocks = nil
	}
	v.stored = true
	v.entry.Checked = c.historySize
	v.entry.Void = c.failed()
	if v.entry.Void {
		f.stats.Voids++
		f.Logger.Warn("an update is void", "device", s.device, "missing", c.missing, "error", c.err)
	}
	s.release()
	f.propose(time.Now())
}

// noteCounter notes that the device's counter has reached a value.
func (s *session) noteCounter(counter uint32, now time.Time) {
	for _, v := range s.saves {
		if v.entry.Structure.Counter > counter {
			break
		}
		if v.appliedAt == 0 {
			v.appliedAt = s.frontend.vouchers.due
			v.ordered = now
			s.frontend.shares.Refund(&v.deposit)
			s.owed.saveApplied(appliedSave{reply.Save{Counter: v.entry.Structure.Counter, Hash: v.hash}, v.appliedAt, v.needsReceipt}, now)
			s.frontend.waiting[s] = struct{}{}
		}
	}
	s.stranded = s.followsALoser()
	s.release()
}

// followsALoser reports whether the session's next save follows a structure that has lost its counter to another.
func (s *session) followsALoser() bool {
	next := slices.IndexFunc(s.saves, func(v *save) bool { return v.appliedAt == 0 })
	if next < 0 {
		return false
	}
	tip, structure := s.frontend.tip, &s.saves[next].entry.Structure
	return structure.Counter == tip.Counter(s.device)+1 && structure.Prev != tip.Device(s.device).Last
}
