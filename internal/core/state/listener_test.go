package state_test

import (
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestThePolicyNamesOnlyAdmittedListeners(t *testing.T) {
	team := fx.NewPresentTeam(0, 1, 2)
	w := &world{&state.State{Policy: team.Policy}, t, state.Genesis(team.Policy)}
	amend := func(e format.Edits) order {
		var sent format.Edits
		if err := codec.Decode(codec.Encode(&e), &sent); err != nil {
			t.Fatal(err)
		}
		return order{Structure: format.Structure{Op: format.OpAmend, Amendment: team.Amendment(w.Policy, 0, sent)}}
	}
	expectStored := func(want ...format.Listener) {
		t.Helper()
		var stored state.Policy
		if err := codec.Decode(codec.Encode(w.Policy), &stored); err != nil || !slices.Equal(stored.Listeners, want) {
			t.Fatalf("got %v, %v; want %v", stored.Listeners, err, want)
		}
	}
	one, two := format.Listener{Device: 1, Addr: "one:1"}, format.Listener{Device: 2, Addr: "two:2"}
	w.expect(format.OK, amend(format.Edits{Listeners: &format.Listeners{one, two}}))
	w.expect(format.Invalid, amend(format.Edits{Listeners: &format.Listeners{one, one}}))
	w.expect(format.Invalid, amend(format.Edits{Listeners: &format.Listeners{{Device: 9}}}))
	older := w.Policy.Settings
	older.Apply = format.ApplyZones
	w.expect(format.Invalid, amend(format.Edits{Settings: &older}))
	expectStored(one, two)

	revoked := w.Policy.Devices[1]
	revoked.Revoked = true
	w.expect(format.OK, amend(format.Edits{Devices: []format.Device{revoked}}))
	expectStored(two)
	w.expect(format.OK, amend(format.Edits{Listeners: new(format.Listeners)}))
	expectStored()
}
