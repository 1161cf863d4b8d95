package client_test

import (
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// A count takes minutes in a large cluster, and holds only while the node drains.
func TestANodeThatIsUndrainedDuringItsCountIsNotRemoved(t *testing.T) {
	faketime.Test(t, testANodeThatIsUndrainedDuringItsCountIsNotRemoved)
}

func testANodeThatIsUndrainedDuringItsCountIsNotRemoved(t *testing.T) {
	faketime.Parallel(t)
	alice := inproc.Start(t, 4, "alice").Client("alice")
	err := alice.RemoveNode(t.Context(), client.Removal{Node: 3, Counted: func(count *client.BlockCount) {
		if err := alice.SetNodeState(t.Context(), 3, client.Active); err != nil {
			t.Error(err)
		}
	}})
	if state := fixture.Must(alice.Policy(t.Context())).Nodes[3].State; err == nil || state != client.Active {
		t.Errorf("the node is %v: %v", state, err)
	}
}

func TestNodesSayThatTheyAreRefilledAndWhomTheyHaveMadeUpFor(t *testing.T) {
	faketime.Test(t, testNodesSayThatTheyAreRefilledAndWhomTheyHaveMadeUpFor)
}

func testNodesSayThatTheyAreRefilledAndWhomTheyHaveMadeUpFor(t *testing.T) {
	faketime.Parallel(t)
	alice := inproc.Start(t, 4, "alice").Client("alice")
	if n := alice.Nodes(t.Context())[0]; len(n.MadeUpFor) > 0 {
		t.Errorf("nothing drains, and %v are made up for", n.MadeUpFor)
	}
	if err := alice.SetNodeState(t.Context(), 3, client.Draining); err != nil {
		t.Fatal(err)
	}
	for end := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		n := alice.Nodes(t.Context())[0]
		if n.Refilled && slices.Contains(n.MadeUpFor, 3) {
			return
		}
		if time.Now().After(end) {
			t.Fatalf("%+v", n)
		}
	}
}
