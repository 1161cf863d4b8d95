package rebuild

import (
	"errors"
	"slices"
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

func TestAClusterKeepsItsOriginOnTheWire(t *testing.T) {
	rebuilt := NewCluster(NewCluster())
	for _, c := range []Cluster{{}, rebuilt, rebuilt.FromBackup(), RestoredCluster(format.Head{Size: 1}, Cluster{})} {
		var got Cluster
		if err := codec.Decode(codec.Encode(&c), &got); err != nil || got.Origin != c.Origin || !slices.Equal(got.Former, c.Former) {
			t.Errorf("%+v comes back as %+v: %v", c, got, err)
		}
	}
}

func TestOnlyAPlanFromABackupHasANewOrigin(t *testing.T) {
	node := format.Node{State: format.NodeActive}
	restored := NewCluster().FromBackup()
	has := Report{Cluster: restored, LastWorking: NewCluster(restored).FromBackup(), Listed: []format.Node{node}}
	survivors, backup := &Survey{Source: new(Site)}, new(Survey)
	if err := errors.Join(survivors.makePlan(node, has), backup.PlanFromBackup(node, has)); err != nil {
		t.Fatal(err)
	}
	if kept, drawn := survivors.Plan.Cluster.Origin, backup.Plan.Cluster.Origin; kept != restored.Origin || drawn == kept || drawn == 0 {
		t.Errorf("from the origin %v, survivors come to %v, and a backup to %v", restored.Origin, kept, drawn)
	}
}
