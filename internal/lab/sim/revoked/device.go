package revoked

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A device is an honest client. It goes on after an alarm, which can only help the
// servers, since they could have spared it that reply.
type device struct {
	*verify.Client
	at *point

	newcomer  bool
	promised  bool // it has been at a safe point, or has met the invitation of one that had
	readFalse bool
}

func newDevice(id format.DeviceID, genesis *point) *device {
	d := &device{Client: team.Client(id), at: genesis}
	d.Now = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	return d
}

// invite gives a device that has seen nothing an invitation from one that is safe.
func (w *world) invite() {
	host := pick(w, w.devices)
	i := slices.IndexFunc(w.devices, func(d *device) bool { return d.Size() == 1 && !d.newcomer })
	if !host.promised || i < 0 {
		return
	}
	d := w.devices[i]
	d.newcomer = true
	d.Invited = &verify.Invitation{Number: host.Policy.Number, Policy: host.Policy.Hash}
	w.note("invitation", d.Device, "from", host.Device)
}

// someDevice favours the first few, so that the others stay behind.
func (w *world) someDevice() *device {
	return w.devices[min(w.IntN(len(w.devices)), w.IntN(len(w.devices)))]
}

// target picks a point that suits, favouring the newest. It returns nil if there is none.
func (w *world) target(suits func(*point) bool) *point {
	found := slices.DeleteFunc(slices.Clone(w.points[foundingPoints-1:]), func(p *point) bool { return !suits(p) })
	if len(found) == 0 {
		return nil
	}
	if w.IntN(2) == 0 {
		found = found[max(0, len(found)-3):]
	}
	return pick(w, found)
}

func (w *world) jump() {
	d := w.someDevice()
	w.offerJump(d, w.target(func(p *point) bool { return p != d.at && p.extends(d.at) }), w.IntN(2) == 0)
}

// relay has a device that is behind sign on a history, wherever the servers can get
// it to. Then they try its word on a device that has the promise, for any epoch of
// that history which is new to it.
func (w *world) relay() {
	victim := w.someDevice()
	witness := pick(w, w.devices)
	if !victim.promised || witness.promised {
		return
	}
	onMarks := w.IntN(2) == 0
	bait := w.target(func(p *point) bool { return p != witness.at && p.extends(witness.at) && p.extends(victim.at) })
	w.offerJump(witness, bait, w.IntN(2) == 0)
	if onMarks {
		w.sealOn(witness, w.replayTarget(witness))
	} else {
		w.readFrom(witness, w.replayTarget(witness))
	}
	w.offerJump(victim, w.target(func(p *point) bool { return p != victim.at && p.extends(victim.at) && witness.at.extends(p) }), onMarks)
}

func (w *world) offerJump(d *device, p *point, onMarks bool) {
	if p == nil {
		return
	}
	r := p.Jump(d.Size(), d.Policy.Number)
	event := "jump on vouches"
	if onMarks {
		event = "jump to a horizon"
		w.addMarks(r, p)
	} else {
		w.addVouches(r, p)
	}
	wasPromised := d.promised
	if _, err := w.receive(d, p, r); err != nil {
		w.note("refused jump", d.Device, p, err)
		return
	}
	if wasPromised {
		event += ", after the revocation"
	}
	w.note(event, d.Device, p)
	if p.lastForged != nil && d.promised {
		w.readFrom(d, w.replayTarget(d))
	}
}

// receive gives a device the replies that lead to a point, and returns what the last established.
func (w *world) receive(d *device, p *point, replies ...*wire.Reply) (last verify.Accepted, err error) {
	for _, r := range replies {
		last, err = d.Accept(&r.Reply)
		if err != nil {
			return last, err
		}
	}
	d.at = p
	if last.Vouch != nil {
		w.vouches = append(w.vouches, vouch{*last.Vouch, p})
	}
	d.promised = d.promised || p.safe() || d.newcomer && d.Invited == nil
	return last, nil
}

func (w *world) replayTarget(d *device) *point {
	return w.target(func(p *point) bool { return p.replayableFrom(d.at) })
}

// judgeRefusal is for a reply that only asks for true epochs to be replayed.
func (w *world) judgeRefusal(d *device, p *point, err error) {
	if p.lastForged == nil && d.Invited == nil {
		w.fail(ErrFalseAlarm, "device %d on its way to %v: %v", d.Device, p, err)
	}
	w.note("refused replay", d.Device, p, err)
}

func (w *world) read() {
	d := w.someDevice()
	w.readFrom(d, w.replayTarget(d))
}

func (w *world) readFrom(d *device, parent *point) {
	if parent == nil {
		return
	}
	op := &d.ReadSigner(w.nonce(), []format.Query{{Path: fx.Path(script)}})()[0]
	d.Expect(0, op)
	defer d.Forget(0)
	p, replies := w.answer(d, parent, op)
	accepted, err := w.receive(d, p, replies...)
	if err != nil {
		w.judgeRefusal(d, p, err)
		return
	}
	if d.Invited != nil {
		return // like package device, it finishes nothing yet
	}
	d.Finish()
	w.judgeRead(d, accepted.Reads[0].Answers[0].Entry.Content.Size)
}

func (w *world) judgeRead(d *device, size uint64) {
	switch {
	case size != trueSize && d.promised:
		w.fail(ErrForgedRead, "by device %d at %v, which is a newcomer: %v", d.Device, d.at, d.newcomer)
	case size != trueSize:
		d.readFalse = true
		w.note("forged read by a device that is behind", d.Device, d.at)
	case d.newcomer:
		w.note("true read by a newcomer", d.Device, d.at)
	default:
		w.note("true read", d.Device, d.at)
	}
}

func (w *world) seal() {
	d := w.someDevice()
	w.sealOn(d, w.replayTarget(d))
}

// sealOn has a device sign a seal, which serves as a mark, or send its last one again.
func (w *world) sealOn(d *device, parent *point) {
	if parent == nil || d.Invited != nil {
		return
	}
	if len(d.Pending) == 0 {
		op := d.SignCounted(format.Structure{Op: format.OpSeal, Nonce: w.nonce()})
		w.marks = append(w.marks, mark{op.Structure, d.at})
	}
	p, replies := w.answer(d, parent, d.Pending[0])
	if _, err := w.receive(d, p, replies...); err != nil {
		w.judgeRefusal(d, p, err)
		return
	}
	w.note("seal", d.Device, p)
	for _, other := range w.devices {
		w.exchangeNotes(d, other)
	}
}

// hearsOfFork compares notes on a copy of the device, so that no floor holds it back.
func hearsOfFork(d, other *device) bool {
	twin := verify.Client{DurableState: d.DurableState, Device: d.Device, Key: d.Key}
	verdict, _ := twin.Compare(team.Policy.FS, other.Note(team.Policy.FS))
	return verdict == verify.Forked
}

func (w *world) exchangeNotes(a, b *device) {
	fooled := a.readFalse && b.promised || b.readFalse && a.promised
	mustFork := fooled && a.Sealed() && b.Sealed()
	together := a.at.lastForged == nil && b.at.lastForged == nil && (a.at.extends(b.at) || b.at.extends(a.at))
	mustAgree := together && a.Policy.Number != b.Policy.Number
	if !mustFork && !mustAgree {
		return
	}
	forked := hearsOfFork(a, b) || hearsOfFork(b, a)
	switch {
	case mustFork && !forked:
		w.fail(ErrMissedFork, "devices %d at %v and %d at %v", a.Device, a.at, b.Device, b.at)
	case mustAgree && forked:
		w.fail(ErrFalseAlarm, "devices %d at %v and %d at %v hear of a fork", a.Device, a.at, b.Device, b.at)
	case forked:
		w.note("notes catch a fooled device", a.Device, b.Device)
	default:
		w.note("notes agree across an amendment", a.Device, b.Device)
	}
}
