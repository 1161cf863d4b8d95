package blockrpc

import (
	"fmt"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

// inZones returns nodes in zones of the given sizes, dealt out in turn.
func inZones(sizes ...int) (nodes []format.Node) {
	for round := range slices.Max(sizes) {
		for zone, size := range sizes {
			if round < size {
				nodes = append(nodes, format.Node{ID: format.NodeID(len(nodes)), FailureZone: format.FailureZone(fmt.Sprint(zone))})
			}
		}
	}
	return nodes
}

// fortyNodes has clusters of one size with no zones, and with three to five.
var fortyNodes = map[string][]format.Node{
	"no zones": numbered(40), "three zones": inZones(14, 13, 13), "four zones": inZones(10, 10, 10, 10), "five zones": inZones(8, 8, 8, 8, 8),
}

// sampleOwners returns the owners of so many blocks that each group has some, the best first.
func sampleOwners(nodes []format.Node, blocks int) (owners [][]format.NodeID) {
	placement := NewPlacement(nodes)
	for i := range blocks {
		var ids []format.NodeID
		ranked := placement.Rank(format.BlockHash(fmt.Append(nil, i)))
		for _, n := range ranked[:min(Replicas, len(ranked))] {
			ids = append(ids, n.ID)
		}
		owners = append(owners, ids)
	}
	return owners
}

func TestThreeLostDisksOfFortySeldomLoseAnything(t *testing.T) {
	for name, nodes := range fortyNodes {
		copysets := map[string]bool{}
		for _, owners := range sampleOwners(nodes, 10_000) {
			copysets[fmt.Sprint(slices.Sorted(slices.Values(owners)))] = true
		}
		chance := float64(len(copysets)) / (40 * 39 * 38 / 6)
		t.Logf("%s: %d copysets, a chance of %.2f%%", name, len(copysets), 100*chance)
		if chance >= 0.02 {
			t.Errorf("%s: the chance is not under 2%%", name)
		}
	}
}

func TestNoNodeHasMuchMoreThanItsShareOfCopiesOrOfReads(t *testing.T) {
	const blocks = 60_000
	for name, nodes := range fortyNodes {
		copies, reads := make([]int, 40), make([]int, 40)
		for _, owners := range sampleOwners(nodes, blocks) {
			reads[owners[0]]++
			for _, id := range owners {
				copies[id]++
			}
		}
		if slices.Max(copies) > blocks*Replicas/40*11/10 || slices.Max(reads) > blocks/40*115/100 {
			t.Errorf("%s: a node has %d copies, and one is the best owner of %d", name, slices.Max(copies), slices.Max(reads))
		}
	}
}

// Forty nodes have room for 600 places, and there are 576. The 24 that stay empty may gather on a few nodes.
func TestFewNodesHaveMuchLessThanTheirShare(t *testing.T) {
	const mean = groups * Replicas / 40.0
	for name, nodes := range fortyNodes {
		loads := groupsOfEach(nodes)
		slices.Sort(loads)
		if float64(loads[0]) < 0.6*mean || float64(loads[4]) < 0.9*mean {
			t.Errorf("%s: the nodes own %v groups", name, loads)
		}
	}
}

func TestNoNodeOfAnyClusterOwnsTwoGroupsOverItsShare(t *testing.T) {
	for size := Replicas; size <= 100; size++ {
		share := (groups*Replicas + size - 1) / size
		if most := slices.Max(groupsOfEach(numbered(size))); most > share+1 {
			t.Errorf("one of %d nodes owns %d groups, and its share is %d", size, most, share)
		}
	}
}

func groupsOfEach(nodes []format.Node) []int {
	loads := make([]int, len(nodes))
	for _, owners := range assignCopysets(nodes) {
		for _, n := range owners {
			loads[n.ID]++
		}
	}
	return loads
}

// newOwners returns those that each group gains when one node goes. It loses them when that node comes.
func newOwners(nodes []format.Node, gone int) [groups][]*format.Node {
	before := assignCopysets(nodes)
	after := assignCopysets(slices.Delete(slices.Clone(nodes), gone, gone+1))
	for group := range after {
		after[group] = slices.DeleteFunc(after[group], func(n *format.Node) bool {
			return slices.Contains(before[group], &nodes[n.ID])
		})
	}
	return after
}

func TestLittleMovesWhenANodeComesOrGoes(t *testing.T) {
	const share = groups * Replicas / 40.0
	for name, nodes := range fortyNodes {
		var mean, worst float64
		for gone := range nodes {
			gained := newOwners(nodes, gone)
			moved := float64(len(slices.Concat(gained[:]...))) / share
			mean += moved / 40
			worst = max(worst, moved)
		}
		t.Logf("%s: %.2f times a node's share, and %.2f at worst", name, mean, worst)
		if mean > 1.75 || worst > 2.25 {
			t.Errorf("%s: that is too much", name)
		}
	}
}

// So every block keeps two of its owners.
func TestWithThreeZonesCopiesMoveOnlyInTheZoneThatChanges(t *testing.T) {
	for _, nodes := range [][]format.Node{inZones(2, 2, 2), inZones(9, 2, 4), inZones(14, 13, 13), inZones(16, 16, 16)} {
		for gone := range nodes {
			for group, gained := range newOwners(nodes, gone) {
				if len(gained) > 1 || len(gained) == 1 && gained[0].FailureZone != nodes[gone].FailureZone {
					t.Fatalf("without node %d of %d, group %d moves to %v", gone, len(nodes), group, gained)
				}
			}
		}
	}
}

func TestOwnersAreInAsManyZonesAsThereAre(t *testing.T) {
	for _, sizes := range [][]int{{1}, {5}, {1, 1}, {1, 5}, {4, 4}, {1, 1, 1}, {20, 1, 1}, {14, 13, 13}, {30, 2, 1, 1}, {1, 1, 1, 1, 1, 1}, {300, 300, 424}} {
		nodes := inZones(sizes...)
		placement := NewPlacement(nodes)
		for i := range 1000 {
			ranked := placement.Rank(format.BlockHash(fmt.Append(nil, i)))
			owners, zones := Owners(ranked), map[format.FailureZone]bool{}
			for _, n := range owners {
				zones[n.FailureZone] = true
			}
			if len(ranked) != len(nodes) || !slices.Equal(owners, ranked[:min(Replicas, len(nodes))]) || len(zones) != min(Replicas, len(sizes)) {
				t.Fatalf("zones of %v: of %d nodes, the owners are %v", sizes, len(ranked), owners)
			}
		}
	}
}

// Clients leave the removed nodes out of their lists.
func TestOnlyActiveNodesDecideTheOwners(t *testing.T) {
	nodes := inZones(5, 5, 5)
	nodes[2].State = format.NodeRemoved
	nodes[7].State = format.NodeDraining
	active := slices.DeleteFunc(slices.Clone(nodes), func(n format.Node) bool { return n.State != format.NodeActive })
	if !slices.EqualFunc(sampleOwners(nodes, 2000), sampleOwners(active, 2000), slices.Equal) {
		t.Error("the owners differ")
	}
}

func TestThePlacementNeverChanges(t *testing.T) {
	got := format.BlockHash(fmt.Append(nil, sampleOwners(numbered(40), 2000), sampleOwners(inZones(14, 13, 13), 2000)))
	if want := "3a4027782824d255"; fmt.Sprintf("%.16s", got) != want {
		t.Errorf("its digest is %.16s, not %s: stored blocks would move", got, want)
	}
}

func TestABlockFromBeforeTheGroupsIsSoughtAtItsOldOwnerEarly(t *testing.T) {
	placement := NewPlacement(numbered(40))
	// By the ranking of those releases.
	for i, oldOwner := range []format.NodeID{37, 18, 36, 3, 16, 19, 32, 32, 26, 6, 10, 13} {
		order := placement.searchOrder(format.BlockHash(fmt.Append(nil, i)))
		if at := slices.IndexFunc(order, func(n *format.Node) bool { return n.ID == oldOwner }); at > Replicas || len(order) != 40 {
			t.Errorf("block %d: node %d has place %d of %d", i, oldOwner, at, len(order))
		}
	}
}

func BenchmarkNewPlacement(b *testing.B) {
	for b.Loop() {
		NewPlacement(fortyNodes["three zones"])
	}
}

func BenchmarkRank(b *testing.B) {
	placement := NewPlacement(fortyNodes["three zones"])
	for b.Loop() {
		placement.Rank(name)
	}
}
