package client_test

import (
	"reflect"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/state"
)

func TestResumeRefusesABranchOnWhichARuleCannotBeSetAgain(t *testing.T) {
	for name, rule := range map[string]client.Rule{
		"readers":    {Path: "/vault", Writers: who("alice"), Readers: who("alice")},
		"protection": {Path: "/vault", Writers: who("alice"), Protected: true},
	} {
		t.Run(name, func(t *testing.T) {
			th := newTheft(t)
			th.rollBack(func() { th.alice.ok(th.alice.SetRule(th.alice.ctx, rule)) })
			th.thief.ok(th.thief.SetVouchers(th.thief.ctx, 1))
			th.thief.apply(th.thief.file("/vault/planted", "x"))
			th.alice.is(th.alice.resume(), client.ErrInvalid)
		})
	}
}

func TestResumeKeepsProtectionRetentionAndWhoMayVouch(t *testing.T) {
	for name, retention := range map[string]time.Duration{"a year": 365 * 24 * time.Hour, "for ever": 0} {
		t.Run(name, func(t *testing.T) {
			th := newTheft(t)
			alice, ctx := th.alice, th.alice.ctx
			var want []client.Rule
			th.rollBack(func() {
				alice.ok(alice.SetRetention(ctx, retention))
				alice.ok(alice.SetVouching(ctx, "carol", false))
				alice.ok(alice.SetRule(ctx, client.Rule{Path: "/vault", Writers: who("alice"), Protected: true}))
				want = fixture.Must(alice.Rules(ctx))
			})
			thief := th.thief
			thief.ok(thief.SetRetention(ctx, time.Hour))
			alice.ok(alice.resume())

			if got := fixture.Must(alice.Rules(ctx)); !reflect.DeepEqual(got, want) {
				t.Errorf("the rules are %v, not %v", got, want)
			}
			alice.ok(alice.EditPolicy(ctx, func(p *state.Policy) {
				if carol := p.Users[2]; p.Retention() != retention || !carol.NoVouch {
					t.Errorf("history is kept for %v, and Carol is %+v", p.Retention(), carol)
				}
			}))
		})
	}
}
