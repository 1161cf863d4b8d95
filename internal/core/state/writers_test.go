package state_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// User 1 reads "zone" and user 2 does not, though both are among its writers and those of a rule inside it.
func TestAWriterMustBeAReader(t *testing.T) {
	for team, strangerWrites := range map[*fx.Team]bool{fx.NewPresentTeam(0, 1, 2): false, fx.NewTeam(0, 1, 2): true} {
		e := rules(
			format.Rule{ID: 1, Path: fx.Path("zone"), Writers: everyone, Readers: &format.UserSet{Users: []format.UserID{1}}},
			format.Rule{ID: 2, Path: fx.Path("zone/inner"), Writers: format.UserSet{Users: []format.UserID{0, 1, 2}}})
		e.Keys = []format.ZoneKey{{ID: 1, Zone: 1}}
		p := fx.Must(team.Policy.Amend(*team.Amendment(team.Policy, 0, e)))
		for _, dir := range []string{"zone", "zone/inner"} {
			for device, want := range []bool{true, true, strangerWrites} {
				if got := p.MayWrite(format.DeviceID(device), p.Rule(fx.Path(dir))); got != want {
					t.Errorf("under version %d of apply, device %d may write in %s: %v", p.Settings.Apply, device, dir, got)
				}
			}
		}
		if !p.MayWrite(2, p.Rule(nil)) {
			t.Error("user 2 may not write outside the zone")
		}
	}
}
