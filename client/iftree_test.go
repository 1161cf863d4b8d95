package client_test

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestARemovalOnConditionOfATreeSparesLaterSaves(t *testing.T) {
	faketime.Test(t, testARemovalOnConditionOfATreeSparesLaterSaves)
}

func testARemovalOnConditionOfATreeSparesLaterSaves(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", none), client.Mkdir("/d/e", none), alice.file("/d/e/f", "old"))
	removal := func(at string) client.Change {
		return client.RemoveAll(at).IfTree(must(alice.Stat(alice.ctx, at)).Tree)
	}
	outdated := removal("/d")
	bob.apply(bob.file("/d/e/f", "new"))
	for _, refused := range []client.Change{outdated, removal("/d/e/f")} {
		if err := alice.try(refused); !errors.Is(err, client.ErrConflict) {
			t.Errorf("the removal has ended with %v", err)
		}
	}
	alice.apply(removal("/d"))
	if _, err := bob.Stat(bob.ctx, "/d"); !errors.Is(err, client.ErrNotExist) {
		t.Errorf("the directory gives %v", err)
	}
}
