package state_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestAChangeCanBringItsOwnCtime(t *testing.T) {
	team := fx.NewTeam(0)
	own := fx.Write("own", 1)
	own.Fields, own.Ctime = format.FieldCtime, -7
	update := fx.Update(team.Policy, own, fx.Write("plain", 1))
	after := team.Server().OrderOps(team.Client(0).SignCounted(update)).State
	for name, want := range map[string]int64{"own": -7, "plain": update.Update.Time} {
		if got := after.Query(new(merkle.Walk), &format.Query{Path: fx.Path(name)}).Entry.Ctime; got != want {
			t.Errorf("%s has ctime %d, want %d", name, got, want)
		}
	}
}

func TestAChangeWithItsOwnTimeGivesThatToItsDirectory(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(0, fx.Do(format.MakeDir, "a"), fx.Do(format.MakeDir, "b")))
	timed := fx.Write("a/f", 1)
	timed.At = 5
	o := w.update(0, timed, fx.Write("b/f", 1))
	o.Update.Time = 9
	w.expect(format.OK, o)
	if a, b := w.stat("a"), w.stat("b"); a.Mtime != 5 || a.Ctime != 5 || b.Mtime != 9 {
		t.Errorf("the times are %d and %d, and the other directory's is %d", a.Mtime, a.Ctime, b.Mtime)
	}
}
