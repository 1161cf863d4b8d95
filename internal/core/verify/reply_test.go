package verify_test

import (
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

type spoilers map[string]func(*proof.Reply)

// rejectAll spoils a good reply in each way, and then has the good one accepted.
func (s scene) rejectAll(c *verify.Client, good *proof.Reply, ways spoilers) verify.Accepted {
	s.t.Helper()
	for name, spoil := range ways {
		s.t.(*testing.T).Run(name, func(t *testing.T) {
			r := sent(good)
			spoil(r)
			scene{s.Server, t}.reject(c, r)
		})
	}
	return s.accept(c, good)
}

func TestGenesisIsPinned(t *testing.T) {
	unsigned := team.Genesis.Amendment
	unsigned.Signature[0]++
	for _, genesis := range []*format.Amendment{&unsigned, &fx.NewTeam(0).Genesis.Amendment} {
		_, err := verify.NewDurableState(fs, genesis)
		wantProofError(t, err)
	}
}

func TestJump(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	revoked := team.Policy.Devices[mallory2]
	revoked.Revoked = true
	s.save(a, fx.Write("f", 1))
	s.amend(a, format.Edits{Devices: []format.Device{revoked}, Users: []format.User{{ID: 1, Name: "user1", NoVouch: true}}})
	s.Order(nil)
	s.Order(nil)
	by := func(devices ...format.DeviceID) func(*proof.Reply) {
		return func(r *proof.Reply) { r.Vouches = s.vouched(4, devices...).Vouches }
	}
	good := bare(s.Answer(b, s.vouched(4, mallory, oscar), 0, nil))
	b.NoVouches = true
	s.reject(b, good)
	b.NoVouches = false
	accepted := s.rejectAll(b, good, spoilers{
		"another history":      func(r *proof.Reply) { r.Steps[0].Gap[0][0]++ },
		"a gap too long":       func(r *proof.Reply) { r.Steps[0].Gap = append(r.Steps[0].Gap, format.Hash{}) },
		"no amendments":        func(r *proof.Reply) { r.Amendments = nil },
		"a forged amendment":   func(r *proof.Reply) { r.Amendments[0].Signature[0]++ },
		"one vouch":            by(mallory),
		"one vouch twice":      by(mallory, mallory),
		"a revoked voucher":    by(mallory2, oscar),
		"a barred voucher":     by(bob, oscar),
		"an unknown voucher":   func(r *proof.Reply) { r.Vouches[0].Device = 9 },
		"a forged vouch":       func(r *proof.Reply) { r.Vouches[0].Signature[0]++ },
		"a vouch for a fork":   func(r *proof.Reply) { r.Vouches[0].After[0][0]++ },
		"a vouch's long proof": func(r *proof.Reply) { r.Vouches[0].After = append(r.Vouches[0].After, format.Hash{}) },
		"an old vouch":         func(r *proof.Reply) { r.Vouches[0] = proof.VouchProof{Vouch: s.Vouch(mallory, 3)} },
		"a vouch's false size": func(r *proof.Reply) {
			r.Vouches[0] = proof.VouchProof{Vouch: team.VouchUnder(a.Policy.Hash, mallory, format.Head{Size: 9, Root: s.History.Head(4).Root})}
		},
		"a vouch under the old policy": func(r *proof.Reply) {
			r.Vouches[0] = proof.VouchProof{Vouch: team.Vouch(mallory, s.History.Head(4))}
		},
		"an unsigned head":   func(r *proof.Reply) { r.Signature[0]++ },
		"an unknown node":    func(r *proof.Reply) { r.Node++ },
		"a new generation":   func(r *proof.Reply) { r.Signature = signHead(s.History.Head(4), 1) },
		"a malformed vector": func(r *proof.Reply) { r.Vector = []byte{0} },
		"another vector":     func(r *proof.Reply) { r.Vector = format.VectorOf(1).Delta() },
	})
	if accepted.Vouch != nil || b.Head.Head() != s.History.Head(4) || b.VectorCheckpoint.Size() != 1 || b.Policy.Number != 1 {
		t.Errorf("after a jump without the vector: %+v, standing at %d", accepted, b.VectorCheckpoint.Size())
	}
}

func TestOneUserIsOneVoucher(t *testing.T) {
	s, b := newScene(t), team.Client(bob)
	s.Order(nil)
	s.reject(b, s.Answer(b, s.vouched(2, mallory, mallory2), 0, nil))
	s.rejectAll(b, s.jump(b), spoilers{"a needless proof": func(r *proof.Reply) { r.Vouches[0].After = []format.Hash{{}} }})
}

func TestVouchersCannotMoveAHeaderOrBreakTheVector(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	s.Order(nil)
	s.sync(a)
	for _, number := range []uint64{1, 3} {
		s.reject(a, forge(a, s.state(1), nil, func(h *format.Header) { h.Number = number }))
	}
	malformed := forge(a, s.state(1), nil)
	malformed.Vector = []byte{0}
	s.reject(a, malformed)

	s.save(a, fx.Write("f", 1))
	made := s.state(3)
	made.Vector = format.VectorOf(1)
	wantAlarm(t, s.refused(a, forge(a, made, nil)))
	s.accept(a, forge(a, s.state(3), nil))
}

func TestRead(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.save(a, fx.Write("f", 1), fx.Write("g", 1))
	earlier := ask(b, stat("g"))
	s.OrderOps(earlier)
	old := s.jump(b, earlier)
	s.save(a, fx.Write("f", 2))
	read := ask(b, stat("f"))
	s.OrderOps(read, ask(a, stat("f")))
	s.Order(nil)
	good := s.jump(b, read)
	reads := s.rejectAll(b, good, spoilers{
		"a stale head":      func(r *proof.Reply) { id := r.Reads[0].ID; *r = *sent(old); r.Reads[0].ID = id },
		"a stale file":      func(r *proof.Reply) { r.Witness = fx.Must(s.Archive().OldState(2, 2, read.Queries)).Witness },
		"another file":      func(r *proof.Reply) { r.Witness = fx.Must(s.Archive().OldState(6, 6, earlier.Queries)).Witness },
		"no witness":        func(r *proof.Reply) { r.Files = nil },
		"an altered entry":  func(r *proof.Reply) { r.Files[len(r.Files)-1]++ },
		"a false registry":  func(r *proof.Reply) { r.Registry = []byte{0} },
		"another's ticket":  func(r *proof.Reply) { r.Receipt.Ticket.Sides ^= 1 },
		"another epoch":     func(r *proof.Reply) { r.Reads[0].Epoch++ },
		"an epoch not sent": func(r *proof.Reply) { r.Reads[0].Epoch-- },
		"an unknown read":   func(r *proof.Reply) { r.Reads[0].ID += 1000 },
	}).Reads
	if len(reads) != 1 || reads[0].Again || reads[0].Answers[0].Entry.Content.Size != 2 {
		t.Fatalf("got %+v", reads)
	}
	s.reject(b, s.replay(b, read)) // it has had its answer
	b.Forget(uint64(earlier.Nonce[0]))
	s.reject(b, s.replay(b, earlier))
}

func TestAnswersFromEpochsThatTheHeadHasPassed(t *testing.T) {
	s, b := newScene(t), team.Client(bob)
	var reads []*verify.Op
	for range 7 {
		reads = append(reads, ask(b, stat("f")))
		s.OrderOps(reads[len(reads)-1])
	}
	s.accept(b, s.Answer(b, nil, 4, nil))
	s.rejectAll(b, s.Answer(b, s.vouched(6, mallory, oscar), 8, numbered(reads[:6])), spoilers{
		"a made-up header": func(r *proof.Reply) { r.OldHeaders[0].Header.Files[0]++ },
	})
	if got := s.accept(b, s.replay(b, reads[6])); len(got.Reads) != 1 {
		t.Errorf("at the head itself: %+v", got)
	}
}

func TestSave(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	first, second := a.SignCounted(fx.Update(a.Policy, fx.Write("f", 1))), a.SignCounted(fx.Update(a.Policy, fx.Do(format.MakeDir, "f")))
	dropped := s.fork(1)
	dropped.Order(nil)
	s.OrderOps(first, second)
	saves := s.rejectAll(a, s.jump(a), spoilers{
		"no vector":           func(r *proof.Reply) { r.Vector = nil },
		"an invented refusal": func(r *proof.Reply) { r.Saves[0].Result.Status = format.Denied },
		"a hidden refusal":    func(r *proof.Reply) { r.Saves[1].Result.Status = format.OK },
		"out of turn":         func(r *proof.Reply) { slices.Reverse(r.Saves) },
		"another counter":     func(r *proof.Reply) { r.Saves[0].Counter++ },
		"once too often":      func(r *proof.Reply) { r.Saves = append(r.Saves, r.Saves[1]) },
		"an epoch not sent":   func(r *proof.Reply) { r.Saves[0].Epoch++ },
		"dropped":             func(r *proof.Reply) { saves := r.Saves; *r = *dropped.jump(a); r.Saves = saves },
	}).Saves
	if len(saves) != 2 || saves[0].Op != first || saves[1].Result.Status != format.Exists || saves[0].Rank >= saves[1].Rank || len(a.Pending) > 0 {
		t.Fatalf("got %+v", saves)
	}
	op := a.SignCounted(seal)
	uncounted := forge(a, s.state(2), nil, func(h *format.Header) { h.Counted = format.CountedLeaf(op.Hash, op.Signature, format.Result{}) })
	uncounted.Saves = []proof.SaveReceipt{{Counter: op.Counter, Epoch: 2}}
	wantAlarm(t, s.refused(a, uncounted))
}

func TestRestoredHome(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	s.save(a, fx.Write("f", 1))
	restored := *a
	s.save(a, fx.Write("f", 2))
	s.save(a, fx.Write("f", 3))
	twin := team.Client(alice)
	twin.Settled = 2
	other, lost := twin.SignCounted(seal), restored.SignCounted(fx.Update(a.Policy, fx.Write("g", 1)))
	idle := restored
	idle.Pending = nil
	s.sync(&idle)
	s.save(team.Client(bob), fx.Write("h", 1))
	idle.Pending = restored.Pending
	withoutVector := s.jump(&idle)
	withoutVector.Vector = nil
	s.reject(&idle, withoutVector)
	accepted := s.rejectAll(&restored, s.jump(&restored), spoilers{
		"no vector":          func(r *proof.Reply) { r.Vector = nil },
		"a forged signature": func(r *proof.Reply) { r.Latest.Signature[0]++ },
		"an earlier one":     func(r *proof.Reply) { r.Latest = &fx.Must(s.Past.Epoch(2)).Counted[0].Structure },
		"a fork's":           func(r *proof.Reply) { r.Latest = &other.Structure },
		"no witness":         func(r *proof.Reply) { r.HeadRegistry = nil },
		"a false witness":    func(r *proof.Reply) { r.HeadRegistry = []byte{0} },
	})
	if !accepted.CounterTaken || !slices.Equal(accepted.Dropped, []*verify.Op{lost}) {
		t.Fatalf("got %+v", accepted)
	}
	s.save(&restored, fx.Write("g", 1))
}

// Saying that a home was restored makes a client give up its pending updates,
// so the servers must not be able to, even with vouchers' help.
func TestHomeIsNotRestoredAtTheServersWill(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	s.save(a, fx.Write("f", 1))
	settled := fx.Must(s.Past.Epoch(1)).Counted[0].Structure
	a.SignCounted(seal)
	pending := a.SignCounted(seal).Structure
	elsewhere, anothers := seal, seal
	elsewhere.Counter, anothers.Counter, anothers.Device = 2, 2, bob
	claim := func(latest format.Structure, counter uint32) *proof.Reply {
		latest.Signature = a.Key.Sign(format.StructureClaim(fs, latest.Hash()))
		made := record(s.state(2), 'd', 0, 0, &format.DeviceRecord{Last: latest.Hash()})
		made.Vector = format.Vector{}
		made.Vector.Add(format.DeclarationsSlot, 1)
		made.Vector.Add(alice.Slot(), counter)
		r := forge(a, made, nil)
		r.Latest = &latest
		return r
	}
	s.reject(a, claim(settled, 1))
	s.reject(a, claim(pending, 3))
	s.reject(a, claim(elsewhere, 3))
	s.reject(a, claim(anothers, 2))
	s.accept(a, claim(elsewhere, 2))
}

func TestSealedOnceAViewCoversAllThatFinished(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	early := a.SignCounted(seal)
	s.read(a, stat("f"))
	s.Order([]epoch.Entry{{Structure: early.Structure}})
	if s.sync(a); a.Sealed() {
		t.Error("sealed by a structure that was signed before the read")
	}
	if s.do(a, seal); !a.Sealed() {
		t.Error("not sealed")
	}
}

func TestArchived(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	s.save(a, fx.Write("f", 1))
	s.amend(a, format.Edits{})
	s.save(a, fx.Write("f", 2))
	head, queries := a.Head.Head(), []format.Query{stat("f")}
	if found, err := verify.OldState(fx.Must(s.Archive().OldState(2, 4, queries)), head, 2, team.Policy, queries); err != nil || found[0].Entry.Content.Size != 1 {
		t.Fatalf("got %+v, %v", found, err)
	}
	other := s.fork(1)
	other.save(team.Client(bob), fx.Write("f", 3))
	blind, broken := fx.Must(s.Archive().OldState(2, 4, nil)), fx.Must(s.Archive().OldState(2, 4, queries))
	broken.Files[5]++
	for _, bad := range []*proof.OldState{fx.Must(s.Archive().OldState(1, 4, queries)), fx.Must(other.Archive().OldState(2, 2, queries)), blind, broken} {
		_, err := verify.OldState(bad, head, 2, team.Policy, queries)
		wantProofError(t, err)
	}
	_, err := verify.OldState(fx.Must(s.Archive().OldState(2, 4, queries)), head, 2, a.Policy, queries)
	wantProofError(t, err)
}

func TestOldPolicy(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	s.amend(a, format.Edits{})
	good := s.History.Amendments(0, 2)
	if p, err := verify.OldPolicy(good, fs, a.Policy.Hash); err != nil || p.Number != 1 {
		t.Fatal(err)
	}
	forged := slices.Clone(good)
	forged[1].Signature[0]++
	for _, bad := range [][]format.Amendment{nil, good[:1], good[1:], forged} {
		_, err := verify.OldPolicy(bad, fs, a.Policy.Hash)
		wantProofError(t, err)
	}
}

func TestReadsThatShareAStructure(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	s.save(a, fx.Write("f", 1), fx.Write("g", 2), fx.Write("h", 3))
	ops := a.ReadSigner([16]byte{}, []format.Query{stat("f")}, []format.Query{stat("g"), stat("f")}, []format.Query{stat("h")})()
	reads := map[uint64]*verify.Op{}
	for i := range ops {
		reads[uint64(i)] = &ops[i]
		a.Expect(uint64(i), &ops[i])
	}
	s.OrderOps(&ops[0])
	var got []uint64
	for _, r := range s.accept(a, s.Answer(a, nil, s.Size(), reads)).Reads {
		for _, f := range r.Answers {
			got = append(got, f.Entry.Content.Size)
		}
	}
	if !slices.Equal(got, []uint64{1, 2, 1, 3}) {
		t.Errorf("got %v", got)
	}
}

// Each answer can be a page of thousands of entries, all from one witness.
func TestAReadIsAnsweredOnce(t *testing.T) {
	s, b := newScene(t), team.Client(bob)
	read := ask(b, stat(""))
	s.OrderOps(read)
	s.rejectAll(b, s.replay(b, read), spoilers{"twice": func(r *proof.Reply) { r.Reads = append(r.Reads, r.Reads[0]) }})
}

func TestAReadThatIsTooLargeHasNoAnswersAndFailsNoOther(t *testing.T) {
	s := newScene(t)
	b := team.Client(bob)
	large, small := ask(b, stat(""), format.Query{Kind: format.DryRun}), ask(b, stat(""))
	s.OrderOps(large, small)
	reads := s.accept(b, s.replay(b, large, small)).Reads
	if len(reads) != 2 || reads[0].TooLarge == reads[1].TooLarge {
		t.Errorf("the results are %+v", reads)
	}
}

// The vouchers agree with the servers, and only the header says that there is more.
func TestAJumpThatLeavesOutAnAmendmentIsRejected(t *testing.T) {
	s := newScene(t)
	s.amend(team.Client(alice), format.Edits{Keys: []format.ZoneKey{{ID: 1}}})
	b := team.Client(bob)
	head := s.History.Head(s.Size())
	reply := sent(s.Answer(b, s.Vouched(head.Size, team.Vouch(mallory, head), team.Vouch(oscar, head)), 0, nil))
	reply.Amendments = nil
	s.reject(b, reply)
}
