package blockrpc

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// groups bounds the number of copysets. Three lost disks lose something only if they are one, and 40 disks
// make 9,880 sets of three. More groups would spread the load more finely. See journal/few-copysets.md.
const groups = 192

// assignCopysets is rendezvous hashing with bounded loads. It takes the pairs of a group and an active node
// in the order of their scores, and passes over one if the group, the node, or its zone in that group has its share.
func assignCopysets(nodes []format.Node) (copysets [groups][]*format.Node) {
	var active []*format.Node
	zoneSizes := map[format.FailureZone]int{}
	for i := range nodes {
		if n := &nodes[i]; n.State == format.NodeActive {
			active = append(active, n)
			zoneSizes[n.FailureZone]++
		}
	}
	if len(active) == 0 {
		return copysets
	}
	size, perZone := copysetShape(zoneSizes)
	vacancies := size * groups
	shares := Shares(zoneSizes)
	room := make([]int, len(active))
	for i, n := range active {
		room[i] = shares[n.FailureZone]
	}
	pairs := sortedPairs(active)
	for excess := 0; vacancies > 0; excess++ { // the last groups may fit on no node that has room
		for _, pair := range pairs {
			i, set := pair.node(), &copysets[pair.group()]
			if len(*set) < size && room[i]+excess > 0 && mayJoin(*set, active[i], perZone) {
				*set = append(*set, active[i])
				room[i]--
				vacancies--
			}
		}
	}
	return copysets
}

func mayJoin(set []*format.Node, n *format.Node, perZone int) bool {
	inZone := 0
	for _, owner := range set {
		if owner.FailureZone == n.FailureZone {
			inZone++
		}
	}
	return inZone < perZone && !slices.Contains(set, n)
}

// copysetShape returns how many owners a group has, and how many of them may be in one zone.
func copysetShape(zoneSizes map[format.FailureZone]int) (size, perZone int) {
	for _, nodes := range zoneSizes {
		size = min(size+nodes, Replicas)
	}
	return size, max(1, size+1-len(zoneSizes)) // which leaves one for each other zone
}

// Shares returns how many groups a node of each zone takes, given the zones' numbers of active nodes. That is
// the same everywhere, except in zones so large that they would get too many copies of a group.
func Shares(zoneSizes map[format.FailureZone]int) map[format.FailureZone]int {
	copies, perZone := copysetShape(zoneSizes)
	shares := map[format.FailureZone]int{}
	for filled := 0; filled < copies*groups; {
		for zone, size := range zoneSizes {
			if room := perZone*groups - size*shares[zone]; room > 0 && shares[zone] < groups {
				shares[zone]++
				filled += min(room, size)
			}
		}
	}
	return shares
}

// A pair has a score in its high bits, and then a group and a node's index, so that pairs sort as integers.
type pair uint64

const pairGroupBits, pairNodeBits = 8, 12

func (p pair) group() int { return int(p >> pairNodeBits & (1<<pairGroupBits - 1)) }
func (p pair) node() int  { return int(p & (1<<pairNodeBits - 1)) }

// sortedPairs returns all pairs, that with the highest score first.
func sortedPairs(nodes []*format.Node) []pair {
	const lowBits = 1<<(pairGroupBits+pairNodeBits) - 1
	pairs := make([]pair, 0, groups*len(nodes))
	for group := range groups {
		for i, n := range nodes {
			pairs = append(pairs, pair(^groupScore(group, n.ID)&^lowBits)|pair(group<<pairNodeBits|i))
		}
	}
	slices.Sort(pairs)
	return pairs
}
