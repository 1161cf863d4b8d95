package state_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// A device that cannot read its copy of the policy cannot start, and so cannot revoke whoever filled it.
func TestAPolicyOfAnyLengthCanBeReadBack(t *testing.T) {
	if testing.Short() {
		t.Skip("each list has a million elements")
	}
	const length = format.MaxDevices + 1
	founding := fx.NewTeam(0, 1).Policy
	for list, fill := range map[string]func(*state.Policy){
		"groups":   func(p *state.Policy) { p.Groups = make([]format.Group, length) },
		"users":    func(p *state.Policy) { p.Users = make([]format.User, length) },
		"keys":     func(p *state.Policy) { p.Keys = make([]format.ZoneKey, length) },
		"versions": func(p *state.Policy) { p.Versions = make([]state.Version, length) },
		"rules": func(p *state.Policy) {
			p.Rules = make([]format.Rule, length)
			for i := range p.Rules {
				p.Rules[i].Removed = true
			}
			p.Rules[0] = founding.Rules[0]
		},
	} {
		p := *founding
		fill(&p)
		if err := codec.Decode(codec.Encode(&p), new(state.Policy)); err != nil {
			t.Errorf("with %d %s: %v", length, list, err)
		}
	}
}
