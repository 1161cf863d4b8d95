package client_test

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

// A rule names its directory by tags. In these attacks a thief leaves the rule as it is, and
// makes the directory's name lead to other tags, where no rule applies.

// wantNoLeak has Alice resume, which must fail, or else keep a secret from Dave.
func (th *theft) wantNoLeak(path string) {
	ctx := th.alice.ctx
	err := th.alice.resume()
	if errors.Is(err, client.ErrInvalid) {
		return
	}
	th.alice.ok(err)
	fixture.Must(th.dave.Recover(ctx))
	fixture.Must(th.alice.WriteFile(ctx, path, []byte("the release key")))
	data, _, err := th.dave.ReadFile(ctx, path)
	th.t.Errorf("Alice has resumed, and Dave reads %q: %v", data, err)
}

func TestResumeRefusesABrokenChainOfKeys(t *testing.T) {
	faketime.Test(t, testResumeRefusesABrokenChainOfKeys)
}

func testResumeRefusesABrokenChainOfKeys(t *testing.T) {
	th := newTheft(t)
	th.rollBack(quiet)
	th.thief.ok(th.thief.BreakChain(th.alice.ctx))
	fixture.Must(th.thief.Apply(th.alice.ctx, client.Mkdir("/keys", none)))
	th.wantNoLeak("/keys/release")
}

func TestResumeRefusesAThiefsZoneAboveARule(t *testing.T) {
	faketime.Test(t, testResumeRefusesAThiefsZoneAboveARule)
}

func testResumeRefusesAThiefsZoneAboveARule(t *testing.T) {
	newTheft(t).hideRuleBelowZone(nil)
}

// Nobody opens what the first key of a zone holds, so it can look like a mere replacement.
func TestResumeRefusesAThiefsZoneWhoseKeyPosesAsAReplacement(t *testing.T) {
	faketime.Test(t, testResumeRefusesAThiefsZoneWhoseKeyPosesAsAReplacement)
}

func testResumeRefusesAThiefsZoneWhoseKeyPosesAsAReplacement(t *testing.T) {
	newTheft(t).hideRuleBelowZone([]byte("no key"))
}

func (th *theft) hideRuleBelowZone(previous []byte) {
	alice, ctx := th.alice, th.alice.ctx
	fixture.Must(alice.Apply(ctx, client.Mkdir("/vault/keys", none)))
	alice.ok(alice.SetRule(ctx, client.Rule{Path: "/vault/keys", Writers: []string{"alice"}, Readers: []string{"alice"}}))
	th.rollBack(quiet)

	thief := th.thief
	var decoy format.Rule
	thief.ok(thief.EditPolicy(ctx, func(p *state.Policy) {
		decoy = p.Rules[len(p.Rules)-1]
		p.Rules[decoy.ID].Removed = true
	}))
	fixture.Must(thief.Apply(ctx, client.RemoveAll("/vault/keys")))
	thief.ok(thief.AddZone(ctx, "/vault", previous))
	fixture.Must(thief.Apply(ctx, client.Mkdir("/vault/keys", none)))
	thief.ok(thief.MkdirByTags(ctx, "/vault/decoy", decoy.Path))
	thief.ok(thief.EditPolicy(ctx, func(p *state.Policy) {
		decoy.ID = format.RuleID(len(p.Rules))
		p.Rules = append(p.Rules, decoy)
	}))
	th.wantNoLeak("/vault/keys/release")
}
