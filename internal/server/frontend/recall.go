package frontend

import (
	"maps"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

// A node recalls the leases in an update's way, and keeps the update back for a
// moment so that it can apply at the first attempt. No node renews a recalled
// lease, so one whose holder is silent runs out. Safety rests on none of this.
const (
	// recallTimeout is how long an update is kept back for holders that do not
	// answer. It is short, since the device's own seals and renewals wait behind it.
	recallTimeout = 100 * time.Millisecond
	// A recall is sent again this often while updates meet the lease, and
	// forgotten when none has for recallLife.
	recallAgain = 50 * time.Millisecond
	recallLife  = 5 * format.LeaseTerm
	// nodeTerm is how long a node must have had a renewal before it lets the hold be
	// broken, whatever users say. By then every active device has waited long enough
	// too, so that a forced break does not hold them up.
	nodeTerm = format.AgedAfter + 30*time.Millisecond
	// A node asks this many users to confirm such a word, at most this often.
	timeConfirmers = 4
	askTimeAgain   = 200 * time.Millisecond
)

// RecallMsg names leases that must end, and the path at which they are in the way.
type RecallMsg struct {
	Leases []format.HoldID
	Path   format.Path
}

func (r *RecallMsg) Code(c *codec.Coder) {
	codec.List(c, &r.Leases, state.MaxBlockingHolds)
	r.Path.Code(c)
}

// leases is a node's part in leases and locks. The front's mutex guards it.
type leases struct {
	broadcast func(PeerMsg)
	sessions  map[format.DeviceID][]*session // the front's

	tip      *epoch.Epoch
	heads    elapsed.Heads
	aged     uint64 // the size that the history had nodeTerm ago
	granted  uint64 // the number of the last epoch that granted an exclusive lease, since the node started
	writes   recentWrites
	heldUp   recentWrites // those that have met a lease. Only they keep a partial one out
	recalled map[format.HoldID]recallTimes
	swept    time.Time
	askedFor uint64 // the last Forced that users were asked to confirm
	askedAt  time.Time
	askPause time.Duration          // before they are asked for the same again
	blocked  map[*session]struct{}  // those whose next save is kept back
	checking map[Checking]time.Time // see HearChecking
}

type recallTimes struct{ first, last time.Time }

// ReceiveRecall takes another node's.
func (f *Frontend) ReceiveRecall(r *RecallMsg) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.leases.recall(r, time.Now())
}

func (l *leases) recallEverywhere(r *RecallMsg, now time.Time) {
	l.broadcast(PeerMsg{Recall: r})
	l.recall(r, now)
}

func (l *leases) recall(r *RecallMsg, now time.Time) {
	l.writes.note(r.Path, true, noDevice, now)
	l.heldUp.note(r.Path, true, noDevice, now)
	for _, id := range r.Leases {
		times, known := l.recalled[id]
		if !known {
			times.first = now
		}
		times.last = now
		l.recalled[id] = times
		for _, s := range l.sessions[id.Device] {
			s.recall(id)
		}
	}
}

// recall has the session tell its client. The front's mutex is held.
func (s *session) recall(id format.HoldID) {
	if len(s.recalls) < format.MaxHolds && !slices.Contains(s.recalls, id) {
		s.recalls = append(s.recalls, id)
		s.hasRecalls.Store(true)
		s.wakeUp()
	}
}

// sendRecalls passes on any recalls. A connection that has failed is noticed elsewhere.
func (s *session) sendRecalls() {
	if !s.hasRecalls.Load() {
		return
	}
	s.frontend.mu.Lock()
	recalls := wire.Recalls(s.recalls)
	s.recalls = nil
	s.hasRecalls.Store(false)
	s.frontend.mu.Unlock()
	s.conn.Send(wire.KindRecall, &recalls)
}

// noteEpoch is called with each new epoch.
func (l *leases) noteEpoch(e *epoch.Epoch, now time.Time) {
	l.tip = e
	l.heads.Observe(e.Size(), now)
	for i := range e.Counted {
		n := &e.Counted[i]
		switch n.Result.Status {
		case format.OK:
			l.writes.noteUpdate(&n.Structure, false, now)
			if takesExclusiveLease(&n.Structure) {
				l.granted = e.Header.Number
			}
		case format.Leased:
			l.writes.noteUpdate(&n.Structure, true, now)
			l.heldUp.noteUpdate(&n.Structure, true, now)
			for _, name := range l.tip.LinkedNames(&n.Structure) {
				l.writes.note(name, true, n.Structure.Device, now)
				l.heldUp.note(name, true, n.Structure.Device, now)
			}
			l.recallFor(&n.Structure, now)
		case format.Locked:
			l.tellLockHolders(&n.Structure)
		}
	}
}

// recallFor recalls the leases that an update in the log has met. News between nodes
// can be lost, and a node that went on renewing would keep that update out for ever.
func (l *leases) recallFor(s *format.Structure, now time.Time) {
	r := new(RecallMsg)
	r.Path, _ = recallsAt(s)
	for _, o := range l.tip.BlockingHolds(s) {
		r.Leases = append(r.Leases, o.HoldID)
	}
	l.recall(r, now)
}

// tellLockHolders tells this node's clients of their locks that have refused a take. They may be keeping those for nobody.
func (l *leases) tellLockHolders(s *format.Structure) {
	if s.Renewal == nil || s.Renewal.Acquire == nil || !s.Renewal.Acquire.Kind.IsLock() {
		return
	}
	for _, o := range l.tip.BlockingHolds(s) {
		for _, holder := range l.sessions[o.Device] {
			holder.recall(o.HoldID)
		}
	}
}

// recheck looks again at the saves that are kept back, and forgets old recalls.
func (l *leases) recheck(now time.Time) {
	l.aged = l.heads.Aged(nodeTerm, now)
	l.askToConfirmTime(now)
	for _, s := range slices.Collect(maps.Keys(l.blocked)) {
		delete(l.blocked, s)
		s.release()
	}
	if now.Sub(l.swept) < recallLife {
		return
	}
	l.swept = now
	maps.DeleteFunc(l.checking, func(_ Checking, heard time.Time) bool { return now.Sub(heard) > format.LeaseTerm })
	for id, times := range l.recalled {
		if now.Sub(times.last) > recallLife {
			delete(l.recalled, id)
		}
	}
}

// askToConfirmTime has a few clients that have seen a forced break's epoch send a seal.
// On a quiet cluster nothing else would raise Ripe, and each newcomer would wait a term.
// A client may be busy when it is asked, or too early, so they are asked again, ever more seldom.
func (l *leases) askToConfirmTime(now time.Time) {
	forced := l.tip.Header.UnconfirmedAged
	if forced != l.askedFor {
		l.askedFor = forced
		l.askPause = askTimeAgain
	}
	if forced == 0 || now.Sub(l.askedAt) < l.askPause {
		return
	}
	l.askedAt = now
	l.askPause += l.askPause / 4
	asked := map[format.UserID]bool{}
	for _, sessions := range l.sessions {
		s := sessions[0]
		_, counts := voucherOf(l.tip.State.Policy, s.device)
		if counts && !asked[s.user] && s.owed.standing().newestSize >= forced {
			asked[s.user] = true
			s.hasRecalls.Store(true) // even an empty recall asks for the time
			s.wakeUp()
		}
		if len(asked) == timeConfirmers {
			return
		}
	}
}

// mayRelease reports whether a save can go to the log now. It also declines renewals.
func (l *leases) mayRelease(v *save) bool {
	s, structure := v.session, &v.entry.Structure
	v.entry.UnagedFrom = l.aged + 1
	if l.tip.Header.Holders == 0 && structure.Renewal == nil {
		return true
	}
	now := time.Now()
	defer s.chargeSearch(now)
	if structure.Renewal != nil && l.declines(v, now) {
		v.entry.Void = true
	}
	if v.entry.Void || !l.mustWaitForHolders(s, structure, now) {
		return true
	}
	v.waitedForHolders = true
	l.blocked[s] = struct{}{}
	return false
}

// declines reports whether a renewal would renew a lease that has been recalled, or asks
// for one that is likely to be, or for a lock whose holder is only held up.
func (l *leases) declines(v *save, now time.Time) bool {
	s, structure := v.session, &v.entry.Structure
	declined := false
	for _, serial := range structure.Renewal.Keep {
		id := format.HoldID{Device: s.device, Incarnation: structure.Incarnation, Serial: serial}
		_, recalled := l.recalled[id]
		if recalled && !slices.Contains(structure.Renewal.Lapsing, serial) {
			s.recall(id) // it may have been between nodes the first time
			declined = true
		}
	}
	take := structure.Renewal.Acquire
	if take != nil && take.Kind == format.SharedLease && l.meetsOthers(structure) {
		return true // A reader can do without. Breaking an exclusive lease would cost its deferred work.
	}
	if take != nil && take.Kind.IsLock() {
		return declined || l.breaksHeldUpLock(structure, now)
	}
	if take == nil || v.waitedForHolders { // its own recall must not count against it
		return declined
	}
	if take.Cutoff != 0 {
		return declined || l.heldUp.byOthers(take.Path, s.device, now)
	}
	return declined || l.writes.byOthers(take.Path, s.device, now)
}

// meetsOthers reports whether another device's hold is in a structure's way.
func (l *leases) meetsOthers(structure *format.Structure) bool {
	isOthers := func(o state.BlockingHold) bool { return o.Device != structure.Device }
	return slices.ContainsFunc(l.tip.BlockingHolds(structure), isOthers)
}

// mustWaitForHolders recalls the leases in a structure's way, and reports whether to wait.
func (l *leases) mustWaitForHolders(s *session, structure *format.Structure, now time.Time) bool {
	path, recalling := recallsAt(structure)
	claimed := max(l.tip.Header.QuorumAged, structure.AgedSize())
	early, hopeful := false, false
	var due []format.HoldID
	for _, o := range l.tip.BlockingHolds(structure) {
		if o.Renewed <= min(claimed, l.aged) {
			continue // it will be broken
		}
		early = early || o.Renewed <= claimed // it would be left out, or void, if it went now
		if !recalling {
			continue
		}
		times, known := l.recalled[o.HoldID]
		switch {
		case known && now.Sub(times.last) <= recallAgain:
		case o.Via != nil:
			l.recallEverywhere(&RecallMsg{[]format.HoldID{o.HoldID}, slices.Clone(o.Via)}, now)
		default:
			due = append(due, o.HoldID)
		}
		hopeful = hopeful || !known || now.Sub(times.first) < recallTimeout
	}
	if len(due) > 0 {
		l.recallEverywhere(&RecallMsg{due, path}, now)
	}
	return early || hopeful && !l.awaitsRelease(s.saves)
}

// recallsAt reports whether a structure recalls the leases in its way, and gives a
// path that it writes, or else one that it checks.
func recallsAt(s *format.Structure) (format.Path, bool) {
	if s.Renewal != nil && s.Renewal.Acquire != nil {
		return s.Renewal.Acquire.Path, takesExclusiveLease(s)
	}
	for _, c := range slices.Backward(s.Update.Changes) {
		if c.Action != format.Check {
			return c.Path, true
		}
	}
	if len(s.Update.Changes) > 0 {
		return s.Update.Changes[0].Path, true
	}
	return nil, false
}

func takesExclusiveLease(s *format.Structure) bool {
	return s.Renewal != nil && s.Renewal.Acquire != nil && s.Renewal.Acquire.Kind == format.ExclusiveLease
}

// awaitsRelease reports whether a session has a renewal in its queue that releases
// a recalled lease. Two holders that each write under the other's lease would
// otherwise wait for each other.
func (l *leases) awaitsRelease(queue []*save) bool {
	behind := false
	for _, v := range queue {
		if behind && l.releasesRecalled(&v.entry.Structure) {
			return true
		}
		behind = behind || !v.released && v.appliedAt == 0
	}
	return false
}

func (l *leases) releasesRecalled(structure *format.Structure) bool {
	if structure.Renewal == nil {
		return false
	}
	return slices.ContainsFunc(l.tip.Releases(structure), func(id format.HoldID) bool {
		_, recalled := l.recalled[id]
		return recalled
	})
}
