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
