package client_test

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

func TestResumeRefusesABranchOnWhichARuleCannotBeSetAgain(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]client.Rule{
		"readers":    {Path: "/vault", Writers: who("alice"), Readers: who("alice")},
		"protection": {Path: "/vault", Writers: who("alice"), Protected: true},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			th := newTheft(t)
			th.rollBack(func() { th.alice.ok(th.alice.SetRule(th.alice.ctx, rule)) })
			th.thief.ok(th.thief.SetVouchers(th.thief.ctx, 1))
			th.thief.apply(th.thief.file("/vault/planted", "x"))
			th.alice.is(th.alice.resume(), client.ErrInvalid)
		})
	}
}

func TestResumeKeepsProtectionRetentionAndWhoMayVouch(t *testing.T) {
	t.Parallel()
	for name, retention := range map[string]time.Duration{"a year": 365 * 24 * time.Hour, "for ever": 0} {
		faketime.Run(t, name, func(t *testing.T) {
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

// Nobody has stolen a key here. An ordinary user touches the directory before Alice resumes.
func TestResumeLeavesNoPrivateOrProtectedDirectoryOpen(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]client.Rule{
		"readers":    {Path: "/vault", Writers: who("alice"), Readers: who("alice")},
		"protection": {Path: "/vault", Writers: who("alice"), Protected: true},
	} {
		faketime.Run(t, name+"/filled", func(t *testing.T) {
			th := newTheft(t)
			alice := th.alice
			th.rollBack(func() { alice.ok(alice.SetRule(alice.ctx, rule)) })
			carol := as(t, th.Cluster, "carol")
			carol.apply(carol.file("/vault/junk", "x"))
			if err := alice.resume(); !errors.Is(err, client.ErrLostRule) || !strings.Contains(err.Error(), `"/vault"`) {
				t.Fatalf("resuming gave %v", err)
			}
			alice.ctx = client.AcceptLostRules(alice.ctx)
			alice.ok(alice.resume())
			alice = reopen(t, th.Cluster, "alice", client.Options{})
			alice.is(alice.try(alice.file("/vault/key", "secret")), client.ErrPermission)
			carol.is(carol.try(carol.file("/vault/key", "forged")), client.ErrPermission)
		})
		faketime.Run(t, name+"/removed", func(t *testing.T) {
			th := newTheft(t)
			th.rollBack(func() { th.alice.ok(th.alice.SetRule(th.alice.ctx, rule)) })
			as(t, th.Cluster, "carol").apply(client.Remove("/vault"))
			th.alice.is(th.alice.resume(), client.ErrLostRule)
		})
	}
}
