package client_test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// More listings than one reply takes are answered over several, so later ones
// refer to tickets that an earlier reply has already led past.
func TestManyListingsAtOnce(t *testing.T) { faketime.Test(t, testManyListingsAtOnce) }

func testManyListingsAtOnce(t *testing.T) {
	cluster := inproc.Start(t, 1, "alice", "bob", "carol", "dave", "erin")
	if _, err := cluster.Client("alice").WriteFile(t.Context(), "/file", nil); err != nil {
		t.Fatal(err)
	}
	var g errgroup.Group
	for _, user := range []string{"alice", "bob", "carol", "dave", "erin"} {
		c := cluster.Client(user)
		for range 100 {
			g.Go(func() error {
				for range 10 {
					if _, entries, err := c.ReadDir(t.Context(), "/"); err != nil || len(entries) != 1 {
						return fmt.Errorf("%s: %d entries: %w", user, len(entries), err)
					}
				}
				if bad := c.Status().BadAnswers; bad > 0 {
					return fmt.Errorf("%s was given %d bad answers", user, bad)
				}
				return nil
			})
		}
	}
	if err := g.Wait(); err != nil {
		t.Fatal(err)
	}
}
