package revoked

import (
	"encoding/binary"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// There is one file, and its size stands for its contents. Every forged state has
// the false size, and no true one has.
const (
	script    = "build.sh"
	trueSize  = 1
	falseSize = 666
)

// losses are the powers that amendments have taken from the servers' helpers.
type losses uint8

const (
	thiefRevoked losses = 1 << iota
	oscarSilenced
	// quorumLowered is the thief's doing, while he is an administrator.
	quorumLowered
)

// A point is the end of an epoch, in the tree of all histories. What it says of
// the epoch is worked out here, and not taken from the code under test.
type point struct {
	*branch.Branch // the history that ends here, which never grows
	history        branch.History
	name           string
	parent         *point
	lastForged     *point // this one or the nearest before it, if any
	losses         losses // meaningless after a forged epoch
}

func (p *point) state() *state.State { return &p.history.Tip().State }

func (p *point) String() string { return p.name }

func (p *point) extends(q *point) bool {
	for p != nil && p != q {
		p = p.parent
	}
	return p == q
}

// safe reports whether the state is true, and too few keys are left to forge another.
func (p *point) safe() bool { return p.lastForged == nil && p.losses == thiefRevoked|oscarSilenced }

// replayableFrom reports whether only true epochs lead from q to p.
func (p *point) replayableFrom(q *point) bool { return p.extends(q) && p.lastForged == q.lastForged }

// add records the point at the end of a branch, which is one epoch after parent.
func (w *world) add(parent *point, b *branch.Branch) *point {
	p := &point{Branch: b, parent: parent, name: fmt.Sprintf("#%d", len(w.points))}
	b.Use(func(h *branch.History) { p.history = *h })
	if parent != nil {
		p.name += fmt.Sprintf("(after #%d)", slices.Index(w.points, parent))
		p.lastForged = parent.lastForged
		p.losses = parent.losses
	}
	w.points = append(w.points, p)
	return p
}

func (w *world) grow(parent *point, makeEpoch func(*branch.History)) *point {
	b := parent.Fork(parent.Size())
	b.Use(makeEpoch)
	return w.add(parent, b)
}

func (w *world) order(parent *point, structures ...format.Structure) *point {
	var counted []format.Counted
	for _, s := range structures {
		counted = append(counted, format.Counted{Structure: s})
	}
	return w.grow(parent, func(h *branch.History) { h.Order(branch.Random(), counted...) })
}

// found makes the epochs that all histories share. They write the file, and set a
// retention period so that there can be horizons.
func (w *world) found() {
	genesis := w.add(nil, fx.Must(branch.New(&team.Genesis.Amendment, team.Node)))
	written := w.order(genesis, w.signAt(genesis, admin, fx.Update(team.Policy, fx.Write(script, trueSize))))
	settings := team.Policy.Settings
	settings.Retention = 3600
	w.order(written, w.signAmendment(written, admin, format.Edits{Settings: &settings}))
}

const foundingPoints = 3

// somePoint favours the newest, so that attacks of several epochs come about.
func (w *world) somePoint() *point {
	p := w.points[len(w.points)-1]
	switch w.IntN(5) {
	case 0:
		p = pick(w, w.points)
	case 1:
		p = w.someDevice().at
	}
	if p.Size() < foundingPoints {
		return w.points[foundingPoints-1]
	}
	return p
}

// signAt signs a device's next structure, as if it had accepted a point.
func (w *world) signAt(p *point, id format.DeviceID, s format.Structure) format.Structure {
	s.Device = id
	s.Nonce = w.nonce()
	s.View = p.history.Head()
	s.Settled = p.state().Vector.At(id.Slot())
	s.Counter = s.Settled + 1
	s.Prev = p.state().Device(new(merkle.Walk), id).Last
	s.Signature = team.Keys[id].Sign(format.StructureClaim(team.Policy.FS, s.Hash()))
	return s
}

func (w *world) signAmendment(p *point, by format.DeviceID, e format.Edits) format.Structure {
	return w.signAt(p, by, format.Structure{Op: format.OpAmend, Amendment: team.Amendment(p.state().Policy, by, e)})
}

func (w *world) nonce() (n [16]byte) {
	binary.BigEndian.PutUint64(n[:], w.Uint64())
	return n
}

func (w *world) orderNothing() { w.note("empty epoch", w.order(w.somePoint())) }

type amendment struct {
	format.Structure
	view   *point
	losses losses
}

// amend has an administrator sign at any point, even a false one.
func (w *world) amend() {
	lost := thiefRevoked | oscarSilenced
	if w.IntN(3) == 0 {
		lost = pick(w, []losses{thiefRevoked, oscarSilenced, quorumLowered})
	}
	w.amendAt(w.somePoint(), lost)
}

// amendAt may wait an epoch before it orders the amendment, which leaves room for
// a forgery on another branch.
func (w *world) amendAt(p *point, lost losses) {
	by := admin
	if lost == quorumLowered {
		by = thief
	}
	a := amendment{w.signAmendment(p, by, w.edits(p.state().Policy, lost)), p, lost}
	w.amendments = append(w.amendments, a)
	if w.IntN(2) == 0 {
		p = w.order(p)
	}
	w.apply(a, p, "amendment")
}

func (w *world) edits(p *state.Policy, lost losses) (e format.Edits) {
	revoke := func(id format.DeviceID) {
		if d := p.Devices[id]; !d.Revoked {
			d.Revoked = true
			e.Devices = append(e.Devices, d)
		}
	}
	if lost&thiefRevoked != 0 {
		revoke(thief)
	}
	if lost&quorumLowered != 0 {
		settings := p.Settings
		settings.Vouchers = 1
		e.Settings = &settings
	}
	switch {
	case lost&oscarSilenced == 0 || w.KeepOscar:
	case w.IntN(2) == 0:
		revoke(oscar)
	default:
		user := p.Users[p.Devices[oscar].User]
		user.NoVouch = true
		e.Users = append(e.Users, user)
	}
	return e
}

func (w *world) apply(a amendment, parent *point, event string) *point {
	p := w.order(parent, a.Structure)
	if p.state().Policy.Number == parent.state().Policy.Number {
		w.note("amendment that failed", p)
		return p
	}
	p.losses |= a.losses
	w.note(event, p, a.losses)
	return p
}

// orderAgain applies a true amendment in another place: on a forged state, and
// often in the very epoch where it applied first. A device may be led through that.
func (w *world) orderAgain() {
	if len(w.amendments) == 0 {
		return
	}
	a := pick(w, w.amendments)
	parent := w.somePoint()
	if !parent.extends(a.view) || w.IntN(3) == 0 {
		parent = a.view
	}
	lie := w.forgeLike(parent, a.view)
	again := w.apply(a, lie, "amendment ordered again")
	if d := pick(w, w.devices); lie.extends(d.at) && w.IntN(2) == 0 {
		w.offerJump(d, lie, w.IntN(2) == 0)
		if again.replayableFrom(d.at) {
			w.readFrom(d, again)
			w.sealOn(d, d.at)
		}
	}
}

// forge adds one or two false states, each under the present policy, the oldest or any other.
func (w *world) forge() {
	p := w.somePoint()
	for range 1 + w.IntN(2) {
		p = w.forgeLike(p, pick(w, []*point{p, w.points[foundingPoints-1], pick(w, w.points[foundingPoints-1:])}))
	}
}

// forgeLike adds a state with the false file, and otherwise that of another point.
// Its vector and tally may flatter a device, so that no counter or pin seems to be missing.
func (w *world) forgeLike(parent, like *point) *point {
	plant := w.signAt(like, mallory, fx.Update(like.state().Policy, fx.Write(script, falseSize)))
	lie := *like.state()
	lie.Files = like.history.Forced(format.Counted{Structure: plant}).Files
	if w.IntN(3) == 0 {
		device := w.someDevice().Device
		lie.Vector.Add(device.Slot(), 100)
		lie.Tally.Seen = lie.Tally.Seen.Raise(device, 1000)
	}
	p := w.grow(parent, func(h *branch.History) { h.ForgeLike(&like.history, lie) })
	p.lastForged = p
	w.note("forged state", p, "like", like)
	return p
}

// A vouch and a mark are an honest device's word on the history that ends at a point.
type (
	vouch struct {
		format.Vouch
		at *point
	}
	mark struct {
		format.Structure
		at *point
	}
)

// helpers returns the servers' keys that count at a point, and now and then those that do not.
func (w *world) helpers(p *point, keys ...format.DeviceID) []format.DeviceID {
	if w.IntN(8) == 0 {
		return keys
	}
	policy := p.state().Policy
	return slices.DeleteFunc(keys, func(id format.DeviceID) bool {
		d := policy.Device(id)
		return d == nil || !policy.MayVouch(d.User)
	})
}

// addVouches adds the helpers' vouches and, if those are too few, an honest one for
// this history or a longer one. The servers do not ask whether it should count.
func (w *world) addVouches(r *wire.Reply, p *point) {
	for _, id := range w.helpers(p, mallory, oscar) {
		v := team.VouchUnder(p.state().Policy.Hash, id, p.history.Head())
		r.Vouches = append(r.Vouches, proof.VouchProof{Vouch: v})
	}
	usable := slices.DeleteFunc(slices.Clone(w.vouches), func(v vouch) bool { return !v.at.extends(p) })
	if len(r.Vouches) < 2 && len(usable) > 0 {
		v := pick(w, usable)
		r.Vouches = append(r.Vouches, v.at.history.VouchFor(p.Size(), v.Vouch))
	}
}

// addMarks does the same with marks. All are dated 1970, so all are old enough.
func (w *world) addMarks(r *wire.Reply, p *point) {
	for _, id := range w.helpers(p, mallory, thief) {
		r.Attestations = append(r.Attestations, proof.TimeAttestation{Structure: w.signAt(p, id, format.Structure{Op: format.OpSeal})})
	}
	usable := slices.DeleteFunc(slices.Clone(w.marks), func(m mark) bool { return !m.at.extends(p) })
	if len(r.Attestations) < 2 && len(usable) > 0 {
		m := pick(w, usable)
		r.Attestations = append(r.Attestations, m.at.history.MarkFor(p.Size(), m.Structure))
	}
}

// answer orders a request after a point, and returns the new point with the
// replies that have a device replay its way there.
func (w *world) answer(d *device, parent *point, op *verify.Op) (*point, []*wire.Reply) {
	b := parent.Fork(parent.Size())
	replies := b.Answer(&branch.Cursor{Size: d.Size(), NoVouches: true}, &wire.Request{Structure: op.Structure})
	if b.Size() == parent.Size() {
		return parent, replies // a forged vector has taken the counter
	}
	return w.add(parent, b), replies
}
