package sim

import (
	"errors"
	"maps"
	"reflect"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// The oracle works out what each history means for itself. Of the code under
// test it uses only heads and hashes, as names.
type oracle struct {
	points   map[format.Head]*point
	edits    map[format.Hash][]fx.Edit // of each update
	forged   map[format.Hash]bool
	seals    map[format.Hash]bool // which show nothing, and so wait for no receipt
	unpinned map[*point]bool      // epochs whose tickets pin nothing
	finished []result
}

// A result is an operation that has finished, by the state that it showed and its receipt.
type result struct{ state, receipt *point }

// A point is the end of an epoch, in the tree of all histories.
type point struct {
	parent *point
	size   uint64
	// illegal marks an epoch that no honest server would have made, and all after it.
	illegal bool
	madeUp  bool // no ledger has it
	files   fx.Model
	policy  uint64
	devices [oscar + 1]struct {
		counter, void uint32
		last          format.Hash
	}
	// What the history holds up to here: tickets, and counted structures' results.
	holds map[format.Hash]format.Result
}

func (o *oracle) begin() *point {
	genesis := &point{size: 1, files: fx.Model{}, holds: map[format.Hash]format.Result{}}
	*o = oracle{points: map[format.Head]*point{team.Client(0).Head.Head(): genesis}, edits: map[format.Hash][]fx.Edit{}, forged: map[format.Hash]bool{}}
	o.seals = map[format.Hash]bool{}
	o.unpinned = map[*point]bool{}
	return genesis
}

// at returns the point's ancestor of a size.
func (p *point) at(size uint64) *point {
	for p.size > size {
		p = p.parent
	}
	return p
}

func (p *point) extends(q *point) bool { return q != nil && p.at(q.size) == q }

func (p *point) inLine(q *point) bool { return p.extends(q) || q.extends(p) }

// next returns the point after an epoch, whose head is h.
func (o *oracle) next(before *point, h format.Head, ops []*verify.Op, void []bool) *point {
	// Two branches can make the same epoch, and a made-up one can come true.
	if p := o.points[h]; p != nil && !p.madeUp {
		return p
	}
	p := *before
	p.parent, p.size, p.holds = before, before.size+1, maps.Clone(before.holds)
	for i, op := range ops {
		d := &p.devices[op.Device]
		if op.Op == format.OpRead {
			p.holds[op.Hash] = format.Result{}
			continue
		}
		if op.Counter != d.counter+1 || op.Prev != d.last {
			continue
		}
		var result format.Result
		switch {
		case op.Op == format.OpSeal:
		// Each amendment here changes the keys.
		case void[i], d.void > op.Settled, op.Op == format.OpUpdate && uint64(op.Update.KeyVersion) != p.policy+1:
			result.Status, d.void = format.Void, op.Counter
		case op.Op == format.OpUpdate:
			p.files, result = p.files.Apply(o.edits[op.Hash], format.NewStamp(op.Device, op.Counter, 0), 0)
		case op.Amendment.Number == p.policy+1:
			p.policy++
		default:
			result.Status = format.Conflict
		}
		d.counter, d.last, p.holds[op.Hash] = op.Counter, op.Hash, result
		p.illegal = p.illegal || o.forged[op.Hash] || !before.extends(o.points[op.View])
	}
	if o.points[h] == nil {
		o.points[h] = new(point)
	}
	*o.points[h] = p
	return o.points[h]
}

// makeUp adds a head that is no ledger's, right after a point.
func (o *oracle) makeUp(before *point, h format.Head) {
	if o.points[h] == nil {
		p := *before
		p.parent, p.size, p.holds = before, h.Size, maps.Clone(before.holds)
		p.illegal, p.madeUp = true, true
		o.points[h] = &p
	}
}

// place is the head that a device has accepted, and rest the one that it holds
// the servers to. That may be its receipt's, which may be false.
func (w *world) place(d *device) *point { return w.points[d.Head.Head()] }
func (w *world) rest(d *device) *point  { return w.points[d.Newest().Head()] }

// receipt is the head of the device's largest, or nil.
func (w *world) receipt(d *device) *point {
	if d.Receipt == nil {
		return nil
	}
	return w.points[d.Receipt.Head()]
}

// judgeReply holds what a device accepted against the truth.
func (w *world) judgeReply(d *device, before, rested *point, a *verify.Accepted) {
	p := w.place(d)
	w.require(p != nil && w.rest(d) != nil, "P2: device %d accepted a head that no server made", d.Device)
	w.require(!p.illegal, "P4, P5: device %d accepted a history with a forged or merged update", d.Device)
	w.require(p.extends(before) && w.rest(d).extends(p) && w.rest(d).extends(rested), "P4: device %d left its history", d.Device)
	for id, truth := range p.at(d.VectorCheckpoint.Size()).devices {
		w.require(d.VectorCheckpoint.Vector.At(format.DeviceID(id).Slot()) == truth.counter, "P4: device %d has a false vector", d.Device)
	}
	for _, s := range a.Saves {
		want, held := p.at(s.Epoch + 1).holds[s.Op.Hash]
		w.require(held && s.Result == want, "P1, P6: device %d was told %v of structure %d, and the truth is %v, %v", d.Device, s.Result, s.Op.Counter, want, held)
	}
	for _, op := range a.Dropped {
		_, held := p.holds[op.Hash]
		w.require(d.restored && !held, "P7: device %d gave up structure %d", d.Device, op.Counter)
	}
	w.require(len(a.Unknown) == 0 || d.restored, "P7: device %d lost track of a structure", d.Device)
	for _, r := range a.Reads {
		w.require(p.extends(w.points[a.At.Head()]), "P2: device %d read a state that it has not accepted", d.Device)
		w.judgeRead(d, w.points[a.At.Head()], d.reads[r.ID], &r.Answers[0])
	}
}

func (w *world) judgeRead(d *device, p *point, r *read, got *state.Answer) {
	want, status := p.files.Stat(r.path)
	w.require(got.Status == status && (status != format.OK || reflect.DeepEqual(got.Entry, want)), "P2: device %d read %+v at %s, and the truth is %+v", d.Device, got, r.path, want)
	_, isTicketed := w.receipt(d).holds[r.op.Hash]
	w.require(isTicketed, "P4: the receipt of device %d lacks its read's ticket", d.Device)
	if _, isLate := p.holds[r.op.Hash]; !isLate {
		w.require(!r.op.Late, "P4: device %d was given a state from before its late read", d.Device)
		w.note("verified read, from before its ticket")
	}
	for _, own := range d.saved {
		_, held := p.holds[own]
		w.require(held || w.seals[own], "P3: device %d reads without its own write", d.Device)
	}
	// With honest servers there is one line, and this is linearizability.
	for _, earlier := range w.finished[:r.after] {
		isForked := !earlier.receipt.inLine(w.receipt(d))
		if p.extends(earlier.state) || isForked {
			continue
		}
		w.require(!d.NoVouches && earlier.state.hasSameAnswer(p, r.path), "P4: device %d read what was old before it began, and has not been forked for it", d.Device)
		w.note("verified read, from before a finished result")
	}
}

// hasSameAnswer reports whether the policy and the entry at a path have stayed as they were at an earlier point.
func (p *point) hasSameAnswer(since *point, path string) bool {
	entry, status := since.files.Stat(path)
	for ; p.size > since.size; p = p.parent {
		if then, thenStatus := p.files.Stat(path); p.policy != since.policy || thenStatus != status || !reflect.DeepEqual(then, entry) {
			return false
		}
	}
	return p == since
}

// judgeFinish is called when an operation's result is given to its user.
func (w *world) judgeFinish(d *device) {
	for _, floor := range d.shown {
		w.require(w.place(d).extends(floor), "P5: device %d finished an operation away from a colleague's head", d.Device)
	}
	w.finished = append(w.finished, result{w.place(d).at(d.answered), w.receipt(d)})
}

// judgeRefusal is given what a device made of a message that it did not accept.
// An alarm needs a real lie behind it, and must convince a third party.
func (w *world) judgeRefusal(d *device, err error, lied bool) {
	var alarm *verify.Alarm
	w.require(lied, "P7: device %d, with no lie to catch: %v", d.Device, err)
	if !errors.As(err, &alarm) {
		w.require(errors.Is(err, verify.ErrProof), "device %d: an error of no known kind: %v", d.Device, err)
		w.note("rejected", d.Device, err)
		return
	}
	_, err = alarm.Evidence.Check(w.policy, team.Policy)
	w.require(err == nil, "P7: the evidence for %q does not hold: %v", alarm.Reason, err)
	w.note("alarm", d.Device, alarm.Reason)
	d.alarmed = true
}

func (w *world) policy(h format.Hash) *state.Policy {
	for _, b := range w.branches {
		if p, err := verify.OldPolicy(b.History.Amendments(0, format.MaxHistory), team.Policy.FS, h); err == nil {
			return p
		}
	}
	return nil
}

// judgeVerdict holds each side's verdict to the truth. They must be the same, except
// that a device may know from its own amendments that the other's policy is of
// another history. The other cannot, for a note holds no amendments.
func (w *world) judgeVerdict(a, b *device, verdicts [2]verify.Verdict) {
	oneSided := slices.Contains(verdicts[:], verify.Forked) && w.policiesDiffer(a, b)
	w.require(verdicts[0] == verdicts[1] || oneSided, "P5: devices %d and %d reach the verdicts %v", a.Device, b.Device, verdicts)
	for _, v := range slices.Compact(verdicts[:]) {
		w.judgeOneVerdict(a, b, v)
	}
}

// policiesDiffer reports whether two devices' histories had different policies at
// the size of the shorter.
func (w *world) policiesDiffer(a, b *device) bool {
	if a.Size() > b.Size() {
		a, b = b, a
	}
	return a.Policy.Hash != b.Policy.HashAt(a.Size()) || !b.Policy.MatchesHeader(&a.Newest().Header)
}

func (w *world) judgeOneVerdict(a, b *device, v verify.Verdict) {
	w.require(v != verify.Unproven || !a.Sealed() || !b.Sealed() || a.restored || b.restored, "P5: two sealed notes settle nothing")
	droppedPin := w.unpinned[w.receipt(a)] || w.unpinned[w.receipt(b)]
	liedOnOneLine := droppedPin || w.undoes(a, b) || w.undoes(b, a)
	w.require(v != verify.Forked || !w.rest(a).inLine(w.rest(b)) || liedOnOneLine, "P7: devices %d and %d are on one history, and hear of a fork", a.Device, b.Device)
	w.judgeFork(a, b, a.done, b.done, v)
	if v == verify.Unproven && a.Sealed() && b.Sealed() {
		w.judgeUnprovenCopy(a, b)
	}
}

// judgeFork demands "forked" if two devices had finished on different branches, sealed or not.
// Only another copy of the earlier one's home can have ended its pin on the other branch.
func (w *world) judgeFork(a, b *device, doneA, doneB *point, v verify.Verdict) {
	if doneA.inLine(doneB) {
		return
	}
	early := a
	if doneA.size > doneB.size {
		early = b
	}
	w.require(v == verify.Forked || v == verify.Unproven && early.restored, "P5: devices %d and %d finished on different branches, and hear %q", a.Device, b.Device, v)
	if v == verify.Forked && !a.Sealed() && !b.Sealed() {
		w.note("fork caught with no seal")
	}
}

// undoes reports whether late rests on a made-up head that says nothing was ever
// counted, after a point at which early saw something counted. That is the one
// way for two notes from one line to prove a lie.
func (w *world) undoes(late, early *device) bool {
	seen := w.place(early).at(early.VectorCheckpoint.Size())
	return w.rest(late).madeUp && w.rest(late).size > seen.size &&
		late.Newest().Header.Vector == (format.Vector{}).Hash() && seen.devices != new(point).devices
}
