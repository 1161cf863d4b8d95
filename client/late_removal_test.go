package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestARemovalThatWasGivenUpOnIsNotSentMuchLater(t *testing.T) {
	for name, protected := range map[string]bool{"in a plain directory": false, "in a protected one": true} {
		faketime.Run(t, name, func(t *testing.T) {
			cluster, alice, bob := start(t, 1)
			alice.apply(client.Mkdir("/d", none))
			alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/d", Writers: who("alice", "bob"), Protected: protected}))
			bob.apply(client.Mkdir("/d/builds", none))
			cluster.Stop(0)
			var err error
			for patience := 200 * time.Millisecond; !errors.Is(err, client.ErrMayApply) && patience < time.Minute; patience *= 2 {
				ctx, cancel := context.WithTimeout(bob.ctx, patience)
				_, err = bob.Apply(ctx, client.RemoveAll("/d/builds"))
				cancel()
			}
			bob.is(err, client.ErrMayApply)
			behind, err := bob.Submit(bob.ctx, client.Mkdir("/d/later", none))
			bob.ok(err)

			cluster.SetUserClock("bob", 11*time.Second)
			cluster.Restart(0)
			_, err = behind.Wait(bob.ctx)
			bob.ok(err)
			alice.lists("/d", "builds", "later")
		})
	}
}
