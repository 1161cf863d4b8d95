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

func TestTheNodesOfARestoreAreSiblingsAndNoIDIsUsedAgain(t *testing.T) {
	heads := []format.Head{{Size: 5}, {Size: 6}}
	seen := map[ID]bool{0: true}
	var last Cluster
	for i := range 6 {
		next, forgetful := RestoredCluster(heads[i%2], last), RestoredCluster(heads[i%2], Cluster{})
		if seen[next.ID] || seen[forgetful.ID] || !next.Replaces(last.ID) {
			t.Fatalf("restore %d makes %v and %v of %v", i, next, forgetful, last)
		}
		if !next.IsSibling(forgetful.ID) || !forgetful.IsSibling(next.ID) {
			t.Error("a node that has lost its membership is no sibling of the others")
		}
		for _, id := range append(next.Former, RestoredCluster(heads[1-i%2], last).ID) {
			if next.IsSibling(id) {
				t.Errorf("restore %d could join %v, which is earlier or of another backup", i, id)
			}
		}
		seen[next.ID], seen[forgetful.ID] = true, true
		last = next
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
