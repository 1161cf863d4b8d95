package sim

import (
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

// A branch is one of the histories that the servers keep. Honest ones keep one.
type branch struct {
	*fx.Server
	tip *point
}

const maxBranches = 4

type vouch struct {
	format.Vouch
	at *point
}

// orderOn makes an epoch of whatever it is given. With voids, it voids some.
func (w *world) orderOn(b *branch, ops []*verify.Op, voids bool) {
	var (
		entries []epoch.Entry
		reads   []*verify.Op
		void    = make([]bool, len(ops))
	)
	for i, op := range ops {
		if void[i] = voids && w.IntN(12) == 0; op.Op == format.OpRead {
			reads = append(reads, op)
		} else {
			entries = append(entries, epoch.Entry{Structure: op.Structure, Void: void[i]})
		}
	}
	b.OrderWith(entries, reads)
	b.tip = w.next(b.tip, b.History.Head(b.Size()), ops, void)
	w.note("epoch", slices.Index(w.branches, b), b.Size(), len(ops))
}

// order makes an epoch that is legal, though what it holds may be late, repeated,
// out of order, or a copy of what another branch has.
func (w *world) order(d *device) {
	b, ops := d.home, d.outstanding()
	ops = append(ops[:w.IntN(len(ops)+1)], pick(w, w.devices).outstanding()...)
	for len(w.sent) > 0 && w.IntN(3) == 0 {
		ops = slices.Insert(ops, w.IntN(len(ops)+1), pick(w, w.sent))
	}
	w.chooseBase(b)
	w.orderOn(b, w.legal(b, ops), true)
}

// legal leaves out what was signed on another history, as a node does.
func (w *world) legal(b *branch, ops []*verify.Op) []*verify.Op {
	return slices.DeleteFunc(ops, func(op *verify.Op) bool { return !b.tip.extends(w.points[op.View]) })
}

func (w *world) restartServer(d *device) {
	if w.IntN(3) > 0 {
		fx.Must(0, d.home.Saver.Checkpoint(func() error { return nil }))
	}
	d.home.Restart()
	w.note("server restart")
}

// jump returns a size beyond the device's with vouches for it, or nil. If the
// servers are not choosy, the vouches may be too few or of other branches.
func (w *world) jump(d *device, b *branch, choosy bool) *reply.Vouched {
	var vouches []format.Vouch
	policy := b.History.Tip().State.Policy
	underPolicy := func(size uint64) bool {
		return len(vouches) == 0 || policy.HashAt(size) == policy.HashAt(vouches[0].Size)
	}
	size, users := b.Size(), map[format.UserID]bool{}
	for _, i := range w.Perm(len(w.vouches)) {
		v := w.vouches[i]
		user := team.Policy.Devices[v.Device].User
		if len(vouches) < 2 && v.Size > d.Size() && v.Size <= b.Size() && (!choosy || b.tip.extends(v.at) && !users[user] && underPolicy(v.Size)) {
			vouches, size, users[user] = append(vouches, v.Vouch), min(size, v.Size), true
		}
	}
	if len(vouches) == 0 || choosy && (len(vouches) < 2 || d.NoVouches) {
		return nil
	}
	earlier := size - w.Uint64N(size-d.Size())*w.Uint64N(2)
	if !choosy || underPolicy(earlier) {
		size = earlier
	}
	return b.Vouched(size, vouches...)
}

// answer sends a device a well-made reply from its branch.
func (w *world) answer(d *device) {
	b := d.home
	jump, to := w.jump(d, b, true), b.Size()
	if w.IntN(4) == 0 || jump != nil && w.IntN(2) == 0 {
		to = w.Uint64N(to + 1)
	}
	w.deliver(d, b, jump, to)
}

func (w *world) deliver(d *device, b *branch, jump *reply.Vouched, to uint64) {
	if !b.tip.extends(w.rest(d)) {
		w.judgeRefusal(d, d.CheckDivergence(d.Newest(), w.divergence(b, d.Newest().Head())), true)
		w.require(d.alarmed, "P4: device %d raises no alarm over a history without its head", d.Device)
		return
	}
	w.transmit(d, w.build(d, b, jump, to), b.tip.at(max(to, d.Size())).illegal || jump != nil && b.tip.at(jump.Size).illegal)
}

func (w *world) build(d *device, b *branch, jump *reply.Vouched, to uint64) []byte {
	reads := map[uint64]*verify.Op{}
	for _, id := range slices.Sorted(maps.Keys(d.reads)) {
		// A reply may lack the room for every read.
		if w.IntN(6) > 0 {
			reads[id] = d.reads[id].op
		}
	}
	b.NewTally = w.IntN(2) == 0
	b.Keeps = w.IntN(2) == 0
	data := codec.Encode(b.Answer(d.Client, jump, to, reads))
	d.heard = append(d.heard, data)
	return data
}

func (w *world) transmit(d *device, data []byte, lied bool) {
	var reply proof.Reply
	if err := codec.Decode(data, &reply); err != nil {
		w.require(lied, "a reply does not decode: %v", err)
		return
	}
	w.receive(d, &reply, lied)
}

func (w *world) divergence(b *branch, h format.Head) *proof.Divergence {
	d := b.Divergence(h)
	b.tip = w.next(b.tip, b.History.Head(b.Size()), nil, nil) // it may have ordered a probe
	return d
}

// fork gives a device a branch of its own. Mostly that starts after the
// device's head, where it cannot notice; otherwise it is a rollback.
func (w *world) fork(d *device) {
	if len(w.branches) == maxBranches {
		return
	}
	from, size := d.home, 1+w.Uint64N(d.home.Size())
	if w.IntN(6) > 0 {
		size = min(max(size, w.rest(d).size), from.Size())
	}
	w.forkAt(d, size)
}

func (w *world) forkAt(d *device, size uint64) {
	from := d.home
	d.home = &branch{from.Fork(size), from.tip.at(size)}
	w.branches = append(w.branches, d.home)
	w.note(map[bool]string{false: "fork", true: "rollback"}[size < w.rest(d).size], d.Device, size)
}

// move tries to rejoin a device with others.
func (w *world) move(d *device) {
	d.home = pick(w, w.devices).home
	w.note("move", d.Device)
}

// falsify orders what no honest server would: another branch's updates, to merge
// the two, or one that its device never signed.
func (w *world) falsify(d *device) {
	b := d.home
	ops := slices.DeleteFunc(slices.Clone(w.sent), func(op *verify.Op) bool { return op.Op == format.OpRead || op.View.Size > b.Size() })
	if w.IntN(3) == 0 {
		ops = []*verify.Op{w.signAs(pick(w, w.devices).Device, b)}
		w.forged[ops[0].Hash] = true
	}
	was := b.tip.illegal
	if w.orderOn(b, ops, false); b.tip.illegal && !was {
		w.note(map[bool]string{false: "merge", true: "forgery"}[w.forged[ops[0].Hash]])
	}
	if w.IntN(2) == 0 {
		w.collude(d)
	}
}

// signAs makes a device's next update on a branch, with Mallory's key.
func (w *world) signAs(id format.DeviceID, b *branch) *verify.Op {
	c := verify.Client{Device: id, Key: team.Keys[mallory]}
	c.Head, c.Policy, c.Settled, c.Last = b.Signed(b.Size()), b.History.Tip().State.Policy, b.tip.devices[id].counter, b.tip.devices[id].last
	edits := []fx.Edit{b.tip.files.RandomEdit(w.IntN)}
	s := fx.Update(c.Policy, fx.Changes(edits)...)
	s.Nonce = w.nonce()
	op := c.SignCounted(s)
	w.edits[op.Hash] = edits
	return op
}

// collude has Mallory work on every branch alike, and vouch for anything.
func (w *world) collude(d *device) {
	b, vouchers := d.home, []format.DeviceID{mallory, mallory + 1}
	if w.IntN(2) == 0 {
		w.orderOn(b, []*verify.Op{w.signAs(mallory, b)}, false)
	}
	if w.Oscar {
		vouchers = append(vouchers, oscar)
	}
	for _, id := range vouchers {
		w.vouches = append(w.vouches, vouch{b.Vouch(id, b.Size()), b.tip})
	}
	w.note("colluding vouch")
}

// tamper sends a reply that is stale, another device's, from another branch,
// badly vouched for, or damaged. If it is accepted, it must still be true.
func (w *world) tamper(d *device) {
	b, data := d.home, []byte(nil)
	if w.IntN(3) == 0 {
		b = pick(w, w.branches)
	}
	if heard := pick(w, []*device{d, pick(w, w.devices)}).heard; len(heard) > 0 && w.IntN(4) == 0 {
		data = pick(w, heard)
	} else if b.Size() >= w.rest(d).size {
		data = slices.Clone(w.build(d, b, w.jump(d, b, w.IntN(3) == 0), w.Uint64N(b.Size()+1)))
		data[w.IntN(len(data))] ^= byte(w.IntN(2) << w.IntN(8))
	}
	w.note("tampered reply", d.Device)
	w.transmit(d, data, true)
}
