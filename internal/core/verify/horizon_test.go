package verify_test

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

var noon = time.Unix(1_800_000_000, 0)

// aged returns a history that keeps old states for an hour, and in which
// Mallory's word does not count.
func aged(t *testing.T) (scene, *verify.Client) {
	s, a := newScene(t), team.Client(alice)
	settings := team.Policy.Settings
	settings.Retention, settings.Vouchers = 3600, 1
	s.amend(a, format.Edits{Settings: &settings, Users: []format.User{{Name: "user0", Admin: true, NoVouch: true}, {ID: 2, Name: "user2", NoVouch: true}}})
	s.Order(nil)
	s.Order(nil)
	s.sync(a)
	return s, a
}

// marks are devices' word that the history of size 3 was there at noon.
func (s scene) marks(by ...format.DeviceID) (marks proof.TimeAttestations) {
	for _, d := range by {
		m := fx.Must(s.Past.TimeAttestation(&format.Structure{Device: d, Op: format.OpSeal, SealedAt: noon.UnixNano(), View: s.History.Head(4)}, 3))
		marks = append(marks, signMark(m))
	}
	return marks
}

func signMark(m proof.TimeAttestation) proof.TimeAttestation {
	m.Structure.Signature = team.Keys[m.Structure.Device].Sign(format.StructureClaim(fs, m.Structure.Hash()))
	return m
}

func TestExpiry(t *testing.T) {
	s, a := aged(t)
	head, later := a.Head.Head(), noon.Add(time.Hour)
	expiry := func(size uint64, marks proof.TimeAttestations) *proof.Horizon {
		return &proof.Horizon{HeaderProof: fx.Must(s.Past.HeaderProof(size-1, 4)), Attestations: marks, Vector: s.state(size).Vector.Delta(), Tally: s.state(size).Tally}
	}
	for _, marks := range []proof.TimeAttestations{s.marks(alice), s.marks(bob, oscar)} {
		if vector, err := verify.Horizon(expiry(3, marks), head, a.Policy, later); err != nil || vector.At(alice.Slot()) != 1 {
			t.Error(err)
		}
	}
	if _, err := verify.Horizon(expiry(1, nil), head, team.Policy, later); err != nil {
		t.Error(err)
	}
	mark := func(edit func(*format.Structure)) func(*proof.Horizon) {
		return func(e *proof.Horizon) {
			edit(&e.Attestations[0].Structure)
			e.Attestations[0] = signMark(e.Attestations[0])
		}
	}
	for name, spoil := range map[string]func(*proof.Horizon){
		"another history":   func(e *proof.Horizon) { e.After[0][0]++ },
		"another vector":    func(e *proof.Horizon) { e.Vector = nil },
		"no marks":          func(e *proof.Horizon) { e.Attestations = nil },
		"one user":          func(e *proof.Horizon) { e.Attestations = s.marks(bob, bob) },
		"a barred user":     func(e *proof.Horizon) { e.Attestations = s.marks(bob, mallory) },
		"a forged mark":     func(e *proof.Horizon) { e.Attestations[0].Structure.Signature[0]++ },
		"a stranger's mark": func(e *proof.Horizon) { e.Attestations[0].Structure.Device = 9 },
		"a fork's mark":     mark(func(m *format.Structure) { m.View.Root[0]++ }),
		"a quick head":      mark(func(m *format.Structure) { m.Unvouched = 2 }),
		"a hidden policy": func(e *proof.Horizon) {
			e.Attestations[0].Accepted, e.Attestations[0].ToView = nil, s.History.ConsistencyPath(3, 4)
		},
		"a gap too long":    func(e *proof.Horizon) { e.Attestations[0].Accepted.Gap = []format.Hash{{}} },
		"a mark too new":    mark(func(m *format.Structure) { m.SealedAt++ }),
		"a mark of no time": mark(func(m *format.Structure) { m.Op = format.OpRead }),
	} {
		t.Run(name, func(t *testing.T) {
			e := expiry(3, s.marks(bob, oscar))
			spoil(e)
			_, err := verify.Horizon(e, head, a.Policy, later)
			wantProofError(t, err)
		})
	}
	garbled := expiry(1, nil)
	garbled.Vector = []byte{0}
	_, err := verify.Horizon(garbled, head, team.Policy, later)
	wantProofError(t, err)
	_, err = verify.Horizon(expiry(1, nil), head, a.Policy, later)
	wantProofError(t, err)

	forEver, without := *a.Policy, *a.Policy
	forEver.Settings.Retention, without.Devices = 0, nil
	if m := &s.marks(alice)[0].Structure; forEver.AttestsAge(m, later) || without.AttestsAge(m, later) {
		t.Error("a mark counts without a retention period, or without its device")
	}
	three := *a.Policy
	three.Settings.Vouchers = 3
	m := s.marks(alice, bob, oscar)
	if !three.ProvesExpiry([]*format.Structure{&m[0].Structure, &m[1].Structure}, later) || three.ProvesExpiry([]*format.Structure{&m[1].Structure, &m[2].Structure}, later) {
		t.Error("it takes an administrator, or as many users as a vouched head")
	}
}

func TestJumpToTheHorizon(t *testing.T) {
	s, _ := aged(t)
	b := team.Client(bob)
	b.Now, b.NoVouches = noon.Add(time.Hour), true
	jump := s.Answer(b, s.Vouched(3), 0, nil)
	jump.Attestations = s.marks(bob)
	s.reject(b, jump)
	jump.Attestations = s.marks(alice)
	if got := s.accept(b, jump); got.Horizon != 3 {
		t.Errorf("got %+v", got)
	}
}

func TestActiveDeviceSkipsNothing(t *testing.T) {
	s, a := aged(t)
	a.Now = noon.Add(time.Hour)
	s.do(a, format.Structure{Op: format.OpSeal, SealedAt: a.Now.UnixNano()})
	s.amend(a, format.Edits{}) // which has no time
	s.Order(nil)
	jump := s.Answer(a, s.Vouched(s.Size()), 0, nil)
	jump.Attestations = proof.TimeAttestations{signMark(proof.TimeAttestation{Structure: format.Structure{Op: format.OpSeal, View: s.History.Head(s.Size())}})}
	s.reject(a, jump)
	a.Now = a.Now.Add(time.Hour)
	s.accept(a, jump)
}

// Servers may have dropped the header of a receipt from long ago.
func TestExpiredQuickHead(t *testing.T) {
	s, _, b := laggingScene(t)
	s.readAtOwnHead(b, stat("d/f"))
	s.Order(nil)
	jump := s.jump(b)
	if s.accept(b, jump); len(jump.Steps)+len(jump.Headers)+len(jump.OldHeaders) != 1 {
		t.Error("the reply needs more than the new header")
	}
}

func TestSightingsRefuteABackdatedHorizon(t *testing.T) {
	var s verify.DatedEpochs
	const retention = 16 * time.Hour
	kept, now := 0, noon
	for epoch := range uint64(100) { // four an hour
		now = now.Add(15 * time.Minute)
		if s.Add(verify.DatedEpoch{Time: now.UnixNano(), Epoch: epoch}, retention) {
			kept++
		}
	}
	if s = *sent(&s); kept != 25 || s[0].Epoch != 68 {
		t.Fatalf("%d were kept, and these are left: %v", kept, s)
	}
	wantProofError(t, s.Allow(69, retention, now))
	for name, err := range map[string]error{
		"below all sightings":        s.Allow(68, retention, now),
		"half a period later":        s.Allow(100, retention, now.Add(retention/2)),
		"after the clock was mended": s.Allow(100, retention, noon),
	} {
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestADisputedSightingIsKeptAtOnceButOnlyOnceAndNotForEver(t *testing.T) {
	var s verify.DatedEpochs
	const retention = 16 * time.Hour
	disputed := verify.DatedEpoch{Time: noon.UnixNano(), Ahead: retention}
	s.Add(verify.DatedEpoch{Time: noon.UnixNano()}, retention)
	if !s.Add(disputed, retention) || s.Add(disputed, retention) {
		t.Errorf("these are kept: %v", s)
	}
	if !s.Disputed(retention, noon) || s.Disputed(retention, noon.Add(retention)) {
		t.Error("it counts at the wrong times")
	}
}

func TestASightingThatAnEarlierLayoutFlaggedIsStillDisputed(t *testing.T) {
	var s verify.DatedEpochs
	const count, time0, epoch, flag = 1, 0, 5, 1
	if err := codec.Decode([]byte{count, time0, epoch, flag}, &s); err != nil || !s.Disputed(time.Hour, time.Unix(0, 0)) {
		t.Errorf("got %+v, %v", s, err)
	}
}

// See journal/bugs/a-backdated-horizon.md.
func TestANewcomerRefusesABackdatedHorizon(t *testing.T) {
	s, _ := aged(t)
	newcomer := team.Client(mallory)
	newcomer.Now = noon.Add(time.Hour) // which is when this history was made
	newcomer.InviterDates.Epochs = verify.DatedEpochs{{Time: newcomer.Now.UnixNano(), Epoch: 1}}
	jump := s.Answer(newcomer, s.Vouched(3), 0, nil)
	jump.Attestations = s.marks(bob, oscar)
	s.reject(newcomer, jump)
	newcomer.Now = newcomer.Now.Add(time.Hour)
	s.accept(newcomer, jump)
}

// It cannot tell that from a horizon which they dated honestly, while it was away.
func TestItTakesTwoUsersToBackdateAHorizonForADeviceWithNoRecentDates(t *testing.T) {
	s, _ := aged(t)
	away := team.Client(mallory)
	away.Now = noon.Add(time.Hour) // which is when this history was made
	jump := s.Answer(away, s.Vouched(3), 0, nil)
	for _, alone := range [][]format.DeviceID{nil, {bob}, {oscar}, {bob, bob}} {
		jump.Attestations = s.marks(alone...)
		s.reject(away, jump)
	}
	jump.Attestations = s.marks(bob, oscar)
	s.accept(away, jump)
}
