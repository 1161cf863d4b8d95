package verify_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestTheSameAmendmentOnAnotherStateIsAnotherPolicy(t *testing.T) {
	s := newScene(t)
	other := s.fork(1)
	s.Order(nil, format.Hash{1})
	other.Order(nil, format.Hash{2})
	op := team.Client(alice).SignCounted(format.Structure{Op: format.OpAmend, Amendment: team.Amendment(team.Policy, alice, format.Edits{})})
	here, there := s.OrderOps(op), other.OrderOps(op)
	if here.State.Policy.Number != 1 || here.Header.Number != there.Header.Number || here.Header.Policy == there.Header.Policy {
		t.Error("the policy does not say which state its amendment was applied to")
	}
}

// jumpWith returns a jump by two epochs to a made-up head that has an amendment.
func jumpWith(c *verify.Client, epoch uint64) *proof.Reply {
	a := team.Amendment(c.Policy, alice, format.Edits{}).At(format.Position{Epoch: epoch})
	h := format.Header{Number: c.Size() + 1, Policy: a.Hash(), Pinning: true}
	line := c.Head.Frontier()
	gap := []format.Hash{{}}
	line.Extend(h.Number, gap)
	line.Append(&h)
	r := &proof.Reply{Amendments: []format.Amendment{a}, Steps: []proof.Step{{Gap: gap, Header: h}}, Tally: new(format.TallyDelta), Signature: signHead(line.Head(), 0)}
	for _, by := range []format.DeviceID{mallory, oscar} {
		r.Vouches = append(r.Vouches, proof.VouchProof{Vouch: team.VouchUnder(h.Policy, by, line.Head())})
	}
	return r
}

func TestAnAmendmentLiesInsideItsJump(t *testing.T) {
	s := newScene(t)
	s.Order(nil)
	for epoch, inside := range []bool{false, false, true, true, false} {
		b := team.Client(bob)
		s.sync(b)
		if _, err := b.Accept(jumpWith(b, uint64(epoch))); (err == nil) != inside {
			t.Errorf("an amendment in epoch %d, in a jump from size 2 to 4: %v", epoch, err)
		}
	}
}

func TestAmendmentsApplyInTheOrderOfTheirEpochs(t *testing.T) {
	p := fx.Must(team.Policy.Amend(team.Amendment(team.Policy, alice, format.Edits{}).At(format.Position{Epoch: 5})))
	if _, err := p.Amend(team.Amendment(p, alice, format.Edits{}).At(format.Position{Epoch: 4})); !errors.Is(err, state.ErrStaleAmendment) {
		t.Error(err)
	}
	if p.NumberAt(5) != 0 || p.NumberAt(6) != 1 {
		t.Error("the amendment of epoch 5 is in force from size 6 on")
	}
}

func TestOnlyTheNamedGroupVouches(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	settings := team.Policy.Settings
	settings.VoucherGroup = 1
	if _, err := team.Policy.Preview(team.Amendment(team.Policy, alice, format.Edits{Settings: &settings})); err == nil {
		t.Error("a group that does not exist was named")
	}
	members := []format.User{team.Policy.Users[0], team.Policy.Users[3]}
	for i := range members {
		members[i].Groups = []format.GroupID{0}
	}
	s.amend(a, format.Edits{Settings: &settings, Groups: []format.Group{{Name: "release"}}, Users: members})
	s.reject(b, s.Answer(b, s.vouched(s.Size(), mallory, oscar), 0, nil))
	s.accept(b, s.Answer(b, s.vouched(s.Size(), alice, oscar), 0, nil))
}

func TestAMarkUnderAnotherPolicyDatesNothing(t *testing.T) {
	s, a := aged(t)
	policy := a.Policy
	s.amend(a, format.Edits{})
	seal := format.Structure{Device: alice, Op: format.OpSeal, SealedAt: noon.UnixNano(), View: s.History.Head(s.Size())}
	e := &proof.Horizon{HeaderProof: fx.Must(s.Past.HeaderProof(2, s.Size())), Vector: s.state(3).Vector.Delta()}
	e.Attestations = proof.TimeAttestations{signMark(fx.Must(s.Past.TimeAttestation(&seal, 3)))}
	_, err := verify.Horizon(e, a.Head.Head(), policy, noon.Add(time.Hour))
	wantProofError(t, err)
}

func TestANewcomerMeetsItsInvitation(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.Order(nil)
	other := s.fork(s.Size())
	s.amend(a, format.Edits{})
	other.Order(nil)
	other.amend(team.Client(alice), format.Edits{})
	b.Invited = &verify.Invitation{Number: 1, Policy: a.Policy.Hash}
	s.accept(b, s.Answer(b, nil, 2, nil))
	if b.Invited == nil {
		t.Fatal("an older policy met the invitation")
	}
	s.reject(b, other.replay(b))
	s.accept(b, s.replay(b))
	if b.Invited != nil {
		t.Error("the invitation's own policy did not meet it")
	}
}

// wantPolicyAlarm has a third party judge an alarm by a history's amendments.
func (s scene) wantPolicyAlarm(err error) {
	s.t.Helper()
	var alarm *verify.Alarm
	if !errors.As(err, &alarm) {
		s.t.Fatalf("got %v, want an alarm", err)
	}
	alarm.Amendments = s.History.Amendments(0, 1)
	if _, err := sent(alarm).Check(); err == nil {
		s.t.Error("the evidence holds without the policy that it rests on")
	}
	alarm.Amendments = s.History.Amendments(0, format.MaxHistory)
	if _, err := sent(alarm).Check(); err != nil {
		s.t.Error(err)
	}
}

// Two users make up vectors that agree with everybody's, for a device that they
// keep on the old policy.
func TestNotesShowAPolicyThatWasKeptBack(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	s.amend(a, format.Edits{})
	s.Order(nil)
	s.Order(nil)
	s.sync(a)
	for _, size := range []uint64{a.Size() - 1, a.Size() + 1} {
		b := team.Client(bob)
		made := s.state(s.Size())
		made.Policy = team.Policy
		for b.Size() < size {
			s.accept(b, forge(b, made, nil))
		}
		verdict, err := a.Compare(fs, noteWithoutPins(b))
		if verdict != verify.Forked {
			t.Fatalf("a note of size %d with the old policy is %v", size, verdict)
		}
		s.wantPolicyAlarm(err)
	}
}

// Bob's history passes through Alice's head, but was given her amendment again later.
func TestAFloorShowsAnAmendmentInAnotherPlace(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.amend(a, format.Edits{})
	fx.Must(b.Compare(fs, a.Note(fs)))

	again := s.History.Amendments(1, 2)[0].At(format.Position{Epoch: 2})
	vector := a.VectorCheckpoint.Vector
	h := format.Header{Number: 2, Vector: vector.Hash(), Policy: again.Hash(), Pinning: true}
	line := s.History.Frontier(2)
	line.Append(&h)
	r := &proof.Reply{Amendments: []format.Amendment{again}, Steps: []proof.Step{{Gap: s.History.ConsistencyPath(1, 2), Header: h}}, Vector: vector.Delta(), Tally: new(format.TallyDelta)}
	r.Signature = signHead(line.Head(), 0)
	for _, by := range []format.DeviceID{mallory, oscar} {
		r.Vouches = append(r.Vouches, proof.VouchProof{Vouch: team.VouchUnder(h.Policy, by, line.Head())})
	}
	s.accept(b, r)
	err := b.ConfirmPendingNote(&b.Head, &proof.Consistency{Frontier: s.History.Frontier(2), After: []format.Hash{h.Leaf()}})
	if !errors.As(err, new(*verify.Alarm)) {
		t.Errorf("got %v, want an alarm", err)
	}
}

func TestWhatWasThereBeforeProtectionIsRefused(t *testing.T) {
	edits := fx.Protect("a/keys", 0)
	protected := fx.Must(team.Policy.Preview(team.Amendment(team.Policy, alice, edits)))
	edits.Rules = append(edits.Rules, format.Rule{ID: 2, Path: fx.Path("a"), Readers: new(format.UserSet)})
	edits.Keys = []format.ZoneKey{{ID: 1, Zone: 2}}
	rekeyed := fx.Must(team.Policy.Preview(team.Amendment(team.Policy, alice, edits)))
	removal := fx.Protect("a/keys", 0)
	removal.Rules[0].Removed = true
	lifted := fx.Must(protected.Preview(team.Amendment(protected, alice, removal)))

	of := func(kind format.Kind) state.Answer { return state.Answer{Entry: format.Entry{Kind: kind}} }
	full := state.Answer{Entry: format.Entry{Kind: format.Dir}, Tree: format.Hash{1}}
	listing := func(name string, kind format.Kind) state.Answer {
		f := full
		f.Children = []state.DirEntry{{Tag: fx.Path(name)[0].File(), Value: codec.Encode(&format.Entry{Kind: kind})}}
		return f
	}
	for _, c := range []struct {
		then, now *state.Policy
		path      string
		found     state.Answer
		refused   bool
	}{
		{team.Policy, protected, "a/keys/f", of(format.File), true},
		{team.Policy, protected, "a/keys/f", state.Answer{Status: format.NotFound}, false},
		{team.Policy, protected, "a/keys", full, true},
		{team.Policy, protected, "a/keys", of(format.Dir), false},
		{team.Policy, protected, "a/keys", of(format.Symlink), true},
		{team.Policy, protected, "a", of(format.Symlink), true},
		{team.Policy, protected, "b", of(format.Symlink), false},
		{team.Policy, protected, "a", listing("keys", format.Symlink), true},
		{team.Policy, protected, "a", listing("keys", format.File), false},
		{team.Policy, protected, "a", listing("other", format.Symlink), false},
		{team.Policy, protected, "a/other", of(format.File), false},
		{team.Policy, rekeyed, "a/other", of(format.File), true},
		{team.Policy, lifted, "a/keys/f", of(format.File), false},
		{protected, protected, "a/keys/f", of(format.File), false},
	} {
		q := format.Query{Path: fx.Path(c.path)}
		if verify.BeforeProtection(c.then, c.now, nil, &q, &c.found) != c.refused {
			t.Errorf("%s, from policy %d to %d, %+v: want refused %v", c.path, c.then.Number, c.now.Number, c.found, c.refused)
		}
	}
}

// A node makes several epochs of one large batch, and holds none of them until the last is made.
func TestAnAmendmentLateInALargeBatchIsPlacedAsAReplayPlacesIt(t *testing.T) {
	s := newScene(t)
	admin := team.Client(alice)
	writer := team.Client(bob)
	large := fx.Update(team.Policy, slices.Repeat([]format.Change{fx.Write("f", 1)}, format.MaxChanges)...)
	amendment := format.Structure{Op: format.OpAmend, Amendment: team.Amendment(team.Policy, alice, format.Edits{})}
	s.OrderOps(writer.SignCounted(large), writer.SignCounted(large), writer.SignCounted(large), team.Client(oscar).SignCounted(seal), admin.SignCounted(amendment))
	s.sync(admin)
	if admin.Policy.LastAmendedIn() < 3 {
		t.Errorf("the amendment is in epoch %d", admin.Policy.LastAmendedIn())
	}
}

func TestARevisionFromBeforeProtectionIsRefusedUnlessItIsARemoval(t *testing.T) {
	now := fx.Must(team.Policy.Amend(*team.Amendment(team.Policy, alice, fx.Protect("keys", 0))))
	for child, want := range map[*state.Child]bool{nil: false, {}: true} {
		if verify.RevisedBeforeProtection(team.Policy, now, nil, fx.Path("keys/a"), []state.Revision{{Child: child}}) != want {
			t.Errorf("with the entry %v it is not %v", child, want)
		}
	}
}
