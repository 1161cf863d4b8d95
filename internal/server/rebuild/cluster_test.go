package rebuild

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

func TestAClusterReplacesAllThatCameBeforeItAndNoOther(t *testing.T) {
	var first Cluster
	second := NewCluster(first)
	third := NewCluster(second)
	rival := NewCluster(second)
	for _, c := range []struct {
		later, earlier Cluster
		want           bool
	}{
		{second, first, true}, {third, first, true}, {third, second, true},
		{first, first, false}, {first, second, false}, {second, second, false}, {second, third, false}, {third, rival, false},
	} {
		if got := c.later.Replaces(c.earlier.ID); got != c.want {
			t.Errorf("%v replaces %v: %v", c.later, c.earlier, got)
		}
	}
}

func TestNodesAgreeOnTheIDOfARestoreAndNeverUseItAgain(t *testing.T) {
	heads := []format.Head{{Size: 5}, {Size: 6}}
	seen := map[ID]bool{0: true}
	var last Cluster
	for i := range 6 {
		next := RestoredCluster(heads[i%2], last)
		if seen[next.ID] || !next.Replaces(last.ID) || next.ID != RestoredCluster(heads[i%2], last).ID {
			t.Fatalf("restore %d makes %v of %v", i, next, last)
		}
		seen[next.ID] = true
		last = next
	}
	if RestoredCluster(heads[0], NewCluster()).ID != RestoredCluster(heads[0], Cluster{}).ID {
		t.Error("a node that has lost its membership comes to another id")
	}
}

func TestAClusterCanBeStoredHoweverOftenItWasRebuilt(t *testing.T) {
	var c, read Cluster
	for range 2 * maxFormer {
		c = NewCluster(c)
	}
	if err := codec.Decode(codec.Encode(&c), &read); err != nil || read.ID != c.ID {
		t.Errorf("it is read as %v: %v", read.ID, err)
	}
}
