package sim

import (
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// signRelease has a device send a read with no queries.
func (w *world) signRelease(d *device) {
	w.sent = append(w.sent, d.ReleaseSigner(w.nonce())())
	w.note("release", d.Device)
}

// chooseBase says where a branch's next epochs raise the base to, if it is still from before touch lists. It may upgrade the branch.
func (w *world) chooseBase(b *branch) {
	if b.Base > 0 {
		b.Base = pick(w, []uint64{0, 1, b.Size(), b.Size() + 1, 1 + w.Uint64N(b.Size())})
	}
}

// ticketAgain gives new tickets for all that a device awaits, as a node does in a new session.
func (w *world) ticketAgain(d *device) {
	w.chooseBase(d.home)
	w.ticket(d.home, d.outstanding())
}

func (w *world) ticket(b *branch, ops []*verify.Op) {
	b.Ticket(ops...)
	reads := slices.DeleteFunc(slices.Clone(ops), func(op *verify.Op) bool { return op.Op != format.OpRead })
	b.tip = w.next(b.tip, b.History.Head(b.Size()), reads, nil)
	w.note("tickets", b.Size(), len(ops))
}

// dropPin gives tickets that pin nothing.
func (w *world) dropPin(d *device) {
	d.home.Unpinned = true
	w.ticketAgain(d)
	d.home.Unpinned = false
	w.unpinned[d.home.tip] = true
	w.note("dropped pin", d.Device)
}

// someRead returns one that has been sent, mostly a late one, or nil.
func (w *world) someRead(suits func(*verify.Op) bool) *verify.Op {
	for _, op := range slices.Backward(w.sent) {
		if op.Op == format.OpRead && suits(op) && w.IntN(3) > 0 {
			return op
		}
	}
	return nil
}

// release orders any device's read as a release, if it was signed on this history.
func (w *world) release(d *device) {
	if op := w.someRead(func(op *verify.Op) bool { return d.home.tip.extends(w.points[op.View]) }); op != nil {
		w.orderRelease(d.home, op, "")
	}
}

// falseRelease tries to excuse a missing pin with a release from another branch, or one whose view has been raised.
func (w *world) falseRelease(d *device) {
	b := d.home
	op := w.someRead(func(op *verify.Op) bool { return op.View.Size < b.Size() })
	switch {
	case op == nil:
		return
	case b.tip.extends(w.points[op.View]):
		forged := *op
		forged.View = b.History.Head(b.Size())
		w.orderRelease(b, &forged, "forged release")
	default:
		w.orderRelease(b, op, "foreign release")
	}
	if w.IntN(2) == 0 {
		w.collude(d)
	}
}

func (w *world) orderRelease(b *branch, op *verify.Op, lie string) {
	isTaken := len(b.Release(op).Pins.Releases) > 0
	b.tip = w.next(b.tip, b.History.Head(b.Size()), nil, nil)
	switch {
	case !isTaken:
	case lie == "":
		w.note("ordered release", op.Device, op.View.Size)
	default:
		b.tip.illegal = true
		w.note(lie, op.Device)
	}
}

// cutPower has a device take a head and sign a release. It orders that, cuts the device's
// power, and forks it at the head that it then has. That would hide the fork if the view were not on disk.
func (w *world) cutPower(d *device) {
	b := d.home
	if len(w.branches) == maxBranches || !b.tip.extends(w.rest(d)) {
		return
	}
	w.deliver(d, b, nil, b.Size())
	w.signRelease(d)
	w.orderRelease(b, w.sent[len(w.sent)-1], "")
	w.crash(d)
	w.forkAt(d, w.rest(d).size)
}

// freeze answers a read from an accepted state, with a receipt in a made-up epoch. That follows
// the device's newest head, or the tip of its branch, whose lists may meet the read.
func (w *world) freeze(d *device) {
	b, ids := d.home, slices.Sorted(maps.Keys(d.reads))
	if len(ids) == 0 || !b.tip.extends(w.place(d)) {
		return
	}
	id, line, reply := pick(w, ids), d.Newest().Frontier(), new(proof.Reply)
	for number := d.Size(); number < line.Size && b.tip.extends(w.rest(d)); number++ {
		reply.Reopened = append(reply.Reopened, new(fx.Must(b.Past.Header(number))).Summary())
	}
	if b.tip.extends(w.rest(d)) && w.IntN(3) > 0 {
		for line.Size < b.Size() {
			header := fx.Must(b.Past.Header(line.Size))
			reply.Summaries = append(reply.Summaries, header.Summary())
			line.Append(&header)
		}
	}
	op, made := d.reads[id].op, d.Head.Header
	shown := pick(w, []uint64{d.Size(), d.Size(), 1 + w.Uint64N(d.Size())})
	made.Number = line.Size
	made.Pinning = true
	made.Listing, made.Touches, made.Lag = true, "", 0
	made.Tickets = format.Ticket(d.Device, op.Hash)
	flaw := w.IntN(12)
	if flaw == 0 {
		made.Tickets = format.Ticket(mallory, op.Hash)
	}
	before := w.points[line.Head()]
	line.Append(&made)
	w.makeUp(before, line.Head())
	if flaw > 2 {
		w.points[line.Head()].holds[op.Hash] = format.Result{}
	}

	reply.Summaries = append(reply.Summaries, made.Summary())
	reply.Headers = []format.Header{made}
	reply.Receipt = &proof.Receipt{Epoch: made.Number, Hash: op.Hash, Signature: team.Node.Sign(line.Head().Claim(team.Policy.FS, 0))}
	reply.Reads = []proof.ReadReceipt{{ID: id, Epoch: made.Number}}
	old := fx.Must(b.Archive().OldState(shown, d.Size(), op.Part.Of(&op.Structure)))
	reply.OldHeaders = []proof.HeaderProof{old.HeaderProof}
	reply.Witness = old.Witness
	switch flaw {
	case 1:
		reply.Receipt.Signature = format.Signature{}
	case 2:
		reply.Summaries = reply.Summaries[1:]
	case 3, 4, 5:
		lists := slices.Concat(reply.Reopened, reply.Summaries)
		for i := range lists {
			if s := &lists[i]; s.Touches != "" {
				*s = pick(w, []format.Summary{{Hash: s.Leaf()}, {Hash: s.Hash, HasList: true}})
				w.note("hidden list")
			}
		}
		reply.Reopened, reply.Summaries = lists[:len(reply.Reopened)], lists[len(reply.Reopened):]
	}
	w.note("made-up receipt", d.Device)
	w.transmit(d, codec.Encode(reply), true)
}

// A keptNote is one that a colleague may read at any later time.
type keptNote struct {
	*verify.Note
	author *device
	done   *point
}

// verdictOn compares a note on a copy of the device, so that it leaves no floor and no alarm.
func (w *world) verdictOn(d *device, n *verify.Note) verify.Verdict {
	twin := verify.Client{DurableState: d.DurableState, Device: d.Device, Key: d.Key}
	verdict, _ := twin.Compare(team.Policy.FS, n)
	return verdict
}

// readOldNote keeps a device's note, and has it read any that was kept before.
func (w *world) readOldNote(d *device) {
	w.notes = append(w.notes, keptNote{d.Note(team.Policy.FS), d, d.done})
	old := pick(w, w.notes)
	verdict := w.verdictOn(d, old.Note)
	w.require(verdict != verify.Forked || w.Hostile, "P7: an old note of device %d raises an alarm on device %d", old.Device, d.Device)
	w.judgeFork(d, old.author, d.done, old.done, verdict)
	w.note("old note: " + verdict.String())
}

// frame has a colleague turn hostile, and put any receipt into its note: an old one, another's, or one
// that it has changed. With honest servers, that must not raise an alarm.
func (w *world) frame(d *device) {
	if w.Hostile || len(w.receipts) == 0 {
		return
	}
	receipt := *pick(w, w.receipts)
	switch w.IntN(4) {
	case 0:
		receipt.Device = oscar
	case 1:
		receipt.Checkpoint = d.home.Signed(2 + w.Uint64N(d.home.Size()-1))
	}
	author := pick(w, w.devices)
	liar := verify.Client{DurableState: author.DurableState, Device: author.Device, Key: author.Key}
	liar.Receipt = &receipt
	w.require(w.verdictOn(d, liar.Note(team.Policy.FS)) != verify.Forked, "P7: a note frames honest servers on device %d", d.Device)
	evidence := verify.Evidence{PinConflict: &verify.PinConflict{Receipt: receipt, Window: d.Window, Head: *d.Newest()}}
	_, err := evidence.Check(w.policy, team.Policy)
	w.require(err != nil, "P7: a receipt and the window of device %d convict honest servers", d.Device)
	w.note("attempt to frame")
}
