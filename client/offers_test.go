package client_test

import (
	"context"
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// Alice's amendment loses to Bob's, and she then gives up. The servers have had Carol's grant all the same.
func TestAFailedAttemptToAddAReaderOutdatesTheKeyThatItSent(t *testing.T) {
	faketime.Test(t, testAFailedAttemptToAddAReaderOutdatesTheKeyThatItSent)
}

func testAFailedAttemptToAddAReaderOutdatesTheKeyThatItSent(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	as(t, cluster, "carol")
	alice.ok(alice.SetAdmin(alice.ctx, "bob", true))
	alice.apply(client.Mkdir("/deals", none))
	alice.ok(alice.rule("/deals", who("alice"), who("alice"), false))
	newestKey := func() int {
		p := must(alice.FreshPolicy(alice.ctx))
		return int(p.NewestKey(p.Rules[len(p.Rules)-1].ID).ID)
	}
	failToAddCarol := func(rival string, isInterrupted bool) {
		ctx, interrupt := context.WithCancel(alice.ctx)
		defer interrupt()
		errGaveUp := errors.New("she gave up")
		hasTried := false
		err := alice.ChangeRule(ctx, "/deals", func(rule *client.Rule, _ bool) error {
			if !hasTried {
				hasTried = true
				rule.Readers = who("alice", "carol")
				return bob.rule("/deals", who("alice", "bob"), who(rival), false)
			}
			if isInterrupted {
				interrupt()
			}
			return errGaveUp
		})
		// The second try runs beside the caller's wait, which may notice the interruption first.
		if !isInterrupted || !errors.Is(err, context.Canceled) {
			alice.is(err, errGaveUp)
		}
	}

	sent := newestKey()
	failToAddCarol("bob", false)
	if newestKey() == sent {
		t.Error("the zone still uses a key that was wrapped to Carol")
	}

	sent = newestKey()
	failToAddCarol("alice", true)
	alice.ok(alice.FinishKeyChange(alice.ctx))
	if newestKey() == sent {
		t.Error("after an interruption, the zone still uses a key that was wrapped to Carol")
	}

	sent = newestKey()
	alice.ok(alice.rule("/deals", who("alice", "carol"), who("alice"), false))
	alice.ok(alice.FinishKeyChange(alice.ctx))
	if newestKey() != sent {
		t.Error("an attempt that succeeded has replaced the key")
	}
}
