package apply_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// One hostile node could otherwise have the honest ones apply a key that nobody has.
func TestAnAmendmentIsVoidWithoutTheGrantsThatItSigned(t *testing.T) {
	signed := []format.Grant{{Device: 0, Key: 1, Wrapped: []byte{1}}, {Device: 1, Key: 1, Wrapped: []byte{2}}}
	for name, test := range map[string]struct {
		sent []format.Grant
		want format.Status
	}{
		"all":         {signed, format.OK},
		"none":        {nil, format.Void},
		"one dropped": {signed[:1], format.Void},
		"one spoiled": {[]format.Grant{signed[0], {Device: 1, Key: 1}}, format.Void},
	} {
		t.Run(name, func(t *testing.T) {
			team := fx.NewTeam(0, 1)
			s := team.Server()
			defer s.Close()
			edits := format.Edits{Keys: []format.ZoneKey{{ID: 1}}, Delivery: &format.Delivery{Grants: format.HashGrants(signed)}}
			op := team.Client(0).SignCounted(format.Structure{Op: format.OpAmend, Amendment: team.Amendment(team.Policy, 0, edits)})
			epochs := s.Writer.Apply(1, []epoch.Item{{Entries: []epoch.Entry{{Structure: op.Structure, Grants: test.sent}}}})
			if got := epochs[0].Counted[0].Result.Status; got != test.want {
				t.Errorf("the amendment is %q, not %q", got, test.want)
			}
		})
	}
}
