package verify_test

import (
	"fmt"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// tracesLastEpoch checks that an honest node can show the one revision of a path in the last epoch.
func (s scene) tracesLastEpoch(name string) {
	s.t.Helper()
	size := s.Size()
	path := fx.Path(name)
	trace, err := s.Archive().Trace(size, size, path)
	if err != nil {
		s.t.Fatal(err)
	}
	policies := [2]*state.Policy{s.state(size - 1).Policy, s.state(size).Policy}
	traced, err := verify.Trace(sent(trace), s.History.Head(size), size, policies, path)
	if err != nil || len(traced.Revisions) != 1 {
		s.t.Fatalf("got %+v, %v", traced, err)
	}
}

// The deeper the other names are, the more it costs to reach them. From some depth on, apply leaves them as they are.
func TestTraceThroughTheRemovalOfANameWhoseOthersAreBuried(t *testing.T) {
	const names = 64
	for _, depth := range []int{1, 150, 250} {
		s := newScene(t)
		m := team.Client(mallory)
		s.save(m, fx.Write("f", 1), fx.Do(format.MakeDir, "links"))
		for i := range names {
			s.save(m, fx.HardLink("f", fmt.Sprint("links/", i)))
		}
		deep := "d"
		var changes []format.Change
		for range depth {
			changes = append(changes, fx.Do(format.MakeDir, deep))
			deep += "/d"
		}
		s.save(m, append(changes, fx.Move("links", deep))...)
		s.OrderOps(m.SignCounted(fx.Update(m.Policy, fx.Write("other", 1))), m.SignCounted(fx.Update(m.Policy, fx.Do(format.Remove, "f"))))
		s.tracesLastEpoch("other")
		s.tracesLastEpoch("f")
	}
}

// An administrator can foresee the place of her amendment, and sign another that follows it in the same epoch.
func TestTraceThroughTwoAmendmentsInOneEpoch(t *testing.T) {
	s := newScene(t)
	m := team.Client(alice)
	s.save(m, fx.Write("f", 1))
	policy := m.Policy
	write := m.SignCounted(fx.Update(policy, fx.Write("f", 2)))
	before := []format.Hash{s.History.Head(s.Size()).Root, format.CountedLeaf(write.Hash, write.Signature, format.Result{})}
	place := format.Position{Epoch: s.Size(), After: format.NewMerkleList(before).Root()}
	ops := []*verify.Op{write}
	for _, name := range []string{"first", "second"} {
		device := format.Device{ID: format.DeviceID(len(policy.Devices)), User: 2, Name: name, Key: fx.Key(name).Public()}
		a := team.Amendment(policy, alice, format.Edits{Devices: []format.Device{device}})
		ops = append(ops, m.SignCounted(format.Structure{Op: format.OpAmend, Amendment: a}))
		policy = fx.Must(policy.Amend(a.At(place)))
	}
	s.OrderOps(ops...)
	if got := s.state(s.Size()).Policy.Number; got != policy.Number {
		t.Fatalf("%d amendments applied", got)
	}
	s.tracesLastEpoch("f")
}

// A rename can put a file where the path needs a directory. It fills nothing below.
func TestTraceBelowAFileThatWasRenamedIntoTheWay(t *testing.T) {
	s := newScene(t)
	m := team.Client(mallory)
	s.save(m, fx.Write("tmp", 1))
	s.save(m, fx.Move("tmp", "config"))
	renamed := s.Size()
	s.save(m, fx.Do(format.Remove, "config"))
	path := fx.Path("config/main")
	for at := s.Size(); at > 1; {
		traced := fx.Must(verify.Trace(fx.Must(s.Archive().Trace(at, s.Size(), path)), s.History.Head(s.Size()), at, founding, path))
		if traced.Empty && traced.UnchangedSince < renamed && renamed <= at {
			t.Errorf("epochs %d to %d pass for empty, and their records would show the rename", traced.UnchangedSince, at)
		}
		at = traced.Size
	}
}
