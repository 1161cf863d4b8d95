package sim

import (
	"encoding/binary"
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/delivery"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// A device is an honest client, with what the oracle remembers of it.
type device struct {
	*verify.Client
	past
	home   *branch // where its connection leads
	window int

	reads    map[uint64]*read
	answered uint64   // the size of the latest state behind the results that wait for the floors, or 0
	heard    [][]byte // every reply that it was sent

	disk, backup *snapshot
	restored     bool // or copied, or it has a copy
	alarmed      bool
}

// past is what a device can be held to. It is lost with the memory that holds it.
type past struct {
	done  *point        // of its receipt when an operation last finished
	saved []format.Hash // acknowledged structures
	shown []*point      // colleagues' heads
}

type snapshot struct {
	verify.DurableState
	past
}

type read struct {
	op    *verify.Op
	path  string
	after int // how many operations had finished when it began
}

func (w *world) newDevice(id format.DeviceID) *device {
	d := &device{Client: team.Client(id), home: w.branches[0], window: 1 + w.IntN(4), reads: map[uint64]*read{}}
	d.NoVouches, d.done = w.IntN(8) == 0, d.home.tip
	d.sync()
	return d
}

// sync is done before a counted structure is sent or a result is given out, and after
// a save or a note. It is not done for a reply that only moves the head.
func (d *device) sync() {
	d.saved, d.shown = slices.Clip(d.saved), slices.Clip(d.shown)
	d.disk = &snapshot{d.DurableState, d.past}
	d.Stored = d.Newest().Head()
}

func (d *device) boot() {
	d.Client = &verify.Client{DurableState: d.disk.DurableState, Device: d.Device, Key: d.Key, NoVouches: d.NoVouches}
	d.Stored = d.Newest().Head()
	d.past, d.reads, d.answered = d.disk.past, map[uint64]*read{}, 0
}

func (d *device) busy() bool { return len(d.reads)+len(d.Pending) > 0 || d.answered > 0 }

func (d *device) outstanding() (ops []*verify.Op) {
	for _, id := range slices.Sorted(maps.Keys(d.reads)) {
		ops = append(ops, d.reads[id].op)
	}
	return append(ops, d.Pending...)
}

func (w *world) nonce() (n [16]byte) {
	binary.BigEndian.PutUint64(n[:], w.Uint64())
	return n
}

// read begins one read, or two that share a structure.
func (w *world) read(d *device) {
	paths := []string{fx.Paths[w.IntN(5)], fx.Paths[w.IntN(5)]}[:1+w.IntN(4)/3]
	var queries [][]format.Query
	for _, path := range paths {
		queries = append(queries, []format.Query{{Path: fx.Path(path)}})
	}
	for i, op := range d.ReadSigner(w.nonce(), queries...)() {
		id := uint64(len(w.sent))
		op.Late = w.IntN(3) == 0
		d.Expect(id, &op)
		d.reads[id], w.sent = &read{&op, paths[i], len(w.finished)}, append(w.sent, &op)
		w.note("read", d.Device, paths[i])
	}
}

func (w *world) count(d *device, s format.Structure, edits []fx.Edit) {
	if len(d.Pending) >= d.window {
		return
	}
	s.Nonce = w.nonce()
	op := d.SignCounted(s)
	d.sync()
	w.sent, w.edits[op.Hash] = append(w.sent, op), edits
	w.seals[op.Hash] = s.Op == format.OpSeal
	w.note([]string{format.OpSeal: "seal", format.OpUpdate: "update", format.OpAmend: "amendment"}[s.Op], d.Device, op.Counter)
}

func (w *world) update(d *device) {
	var edits []fx.Edit
	for range 1 + w.IntN(2) {
		edits = append(edits, w.place(d).files.RandomEdit(w.IntN))
	}
	w.count(d, fx.Update(d.Policy, fx.Changes(edits)...), edits)
}

func (w *world) seal(d *device) {
	if !d.Sealed() {
		w.count(d, format.Structure{Op: format.OpSeal}, nil)
	}
}

// amend changes the keys, which voids the updates in flight.
func (w *world) amend(*device) {
	if admin := w.devices[0]; !admin.alarmed {
		edits := format.Edits{Keys: []format.ZoneKey{{ID: format.KeyID(len(admin.Policy.Keys))}}}
		w.count(admin, format.Structure{Op: format.OpAmend, Amendment: team.Amendment(admin.Policy, 0, edits)}, nil)
	}
}

// crash is a loss of power.
func (w *world) crash(d *device) {
	d.boot()
	w.note("crash", d.Device)
}

// restore backs a home up or, if there is a backup, puts that in its place.
func (w *world) restore(d *device) {
	if d.backup == nil {
		d.backup = d.disk
		return
	}
	d.disk = copied(d.backup)
	d.restored = true
	d.boot()
	w.note("restored home", d.Device)
}

// receive gives a device a reply. lied says whether it has cause to refuse it.
func (w *world) receive(d *device, reply *proof.Reply, lied bool) {
	before, rested := w.place(d), w.rest(d)
	a, err := d.Accept(reply)
	if err != nil {
		w.require(w.place(d) == before && w.rest(d) == rested, "device %d moved on a reply that it refused", d.Device)
		w.judgeRefusal(d, err, lied)
		return
	}
	w.note("accepted", d.Device, d.Size(), len(a.Reads), len(a.Saves))
	w.judgeReply(d, before, rested, &a)
	if len(reply.Steps) > 0 {
		w.note("jump on vouches")
	}
	if reply.Receipt != nil {
		w.receipts = append(w.receipts, d.Receipt)
	}
	if a.Vouch != nil {
		w.vouches = append(w.vouches, vouch{*a.Vouch, w.place(d)})
	}
	for _, r := range a.Reads {
		delete(d.reads, r.ID)
		d.answered = max(d.answered, a.At.Size())
		w.note("verified read")
	}
	for _, s := range a.Saves {
		d.saved = append(d.saved, s.Op.Hash)
		if s.Op.Op != format.OpSeal {
			d.answered = max(d.answered, s.Epoch+1)
		}
		w.note(map[bool]string{false: "verified result", true: "verified void"}[s.Result.Status == format.Void])
	}
	if a.CounterTaken {
		w.note("restored home noticed")
	}
	if w.finish(d); len(a.Saves) > 0 || a.CounterTaken {
		d.sync()
	}
}

// finish gives results to the user, by the steps that a real device would take.
func (w *world) finish(d *device) {
	for r := (delivery.Result{}); d.answered > 0; {
		switch r.Done = (delivery.Device{Enrolled: true, HasNotes: len(d.PendingNotes) > 0}).Next(r); r.Done {
		case delivery.ProveNotes:
			if !w.passFloor(d) {
				return
			}
		case delivery.Record:
			d.Finish()
		case delivery.Sync:
			d.sync()
		case delivery.Deliver:
			w.judgeFinish(d)
			d.answered = 0
			d.done = w.receipt(d)
			d.disk = &snapshot{d.disk.DurableState, d.past} // no power cut makes the user forget it
		default:
			w.require(false, "device %d is to take step %d, for which it has no cause", d.Device, r.Done)
			return
		}
	}
}

func (w *world) passFloor(d *device) bool {
	b, floor := d.home, d.PendingNotes[0].Head
	head, at := floor.Head(), w.points[floor.Head()]
	var err error
	switch {
	case !b.tip.extends(w.rest(d)):
		return false // its next session will say so
	case d.VectorCheckpoint.Size() >= head.Size:
		err = d.ConfirmPendingNote(&d.Head, b.History.ConsistencyProof(head.Size, d.Size()))
	case b.tip.extends(at):
		w.count(d, format.Structure{Op: format.OpSeal}, nil) // for a fresh vector
		return false
	default:
		err = d.CheckDivergence(&floor, w.divergence(b, head))
	}
	if err != nil {
		w.judgeRefusal(d, err, !b.tip.extends(at))
		w.require(d.alarmed, "P5: device %d raises no alarm over a floor on another branch", d.Device)
		w.note("fork caught by a floor")
	}
	return err == nil
}

func (w *world) exchange(d *device) {
	if other := pick(w, w.devices); other != d {
		w.compare(d, other)
	}
}

// compare has two devices swap notes, with no server.
func (w *world) compare(a, b *device) {
	var verdicts [2]verify.Verdict
	pair, notes := [2]*device{a, b}, [2]*verify.Note{b.Note(team.Policy.FS), a.Note(team.Policy.FS)}
	for i, d := range pair {
		var err error
		if verdicts[i], err = d.Compare(team.Policy.FS, notes[i]); err != nil {
			w.judgeRefusal(d, err, w.Hostile)
		}
		if shown := w.points[notes[i].Head.Head()]; shown != nil {
			d.shown = append(d.shown, shown)
		}
		d.sync()
	}
	w.note("verdict: "+verdicts[0].String(), a.Device, b.Device)
	w.judgeVerdict(a, b, verdicts)
}
