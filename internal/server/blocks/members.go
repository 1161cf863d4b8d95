package blocks

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// membership is one version of the list of nodes.
type membership struct {
	nodes, others []format.Node
	placement     *blockrpc.Placement
	digest        format.Hash
	active        int
	leaving       bool // this node is draining or removed
	zoned         bool // a block needs copies in two failure zones
}

func newMembership(nodes []format.Node, self format.NodeID) *membership {
	v := &membership{nodes: slices.Clone(nodes), digest: ownersDigest(nodes)}
	v.placement = blockrpc.NewPlacement(v.nodes)
	v.zoned = format.SavesSpanFailureZones(nodes)
	for _, n := range nodes {
		if n.State == format.NodeActive {
			v.active++
		}
		if n.ID == self {
			v.leaving = n.State != format.NodeActive
		} else if n.State != format.NodeRemoved {
			v.others = append(v.others, n)
		}
	}
	return v
}

// ownersDigest is the same for two lists that give each block the same owners. It leaves
// out the addresses, about which nodes can differ for good after a restore.
func ownersDigest(nodes []format.Node) format.Hash {
	nodes = slices.Clone(nodes)
	for i := range nodes {
		nodes[i].Addr = ""
	}
	return format.BlockHash(codec.Encode(codec.Func(func(c *codec.Coder) { codec.List(c, &nodes, len(nodes)) })))
}

// SetMembers tells the store who the nodes are. It waits for no other node.
func (s *Store) SetMembers(nodes []format.Node) {
	old := s.members.Load()
	if slices.Equal(old.nodes, nodes) {
		return
	}
	v := newMembership(nodes, s.Self)
	if old.leaving && !v.leaving {
		s.refillAsEmptied()
	}
	s.members.Store(v)
	s.watcher.upsets.Add(1)
	s.wantRepair()
}

// Members returns the list from SetMembers, which the caller must not change.
func (s *Store) Members() []format.Node { return s.members.Load().nodes }

// ranked returns the nodes that may take the block h, best first.
func (v *membership) ranked(h format.Hash) []*format.Node { return v.placement.Rank(h)[:v.active] }

func (s *Store) isSelf(n *format.Node) bool { return n.ID == s.Self }

// A spread sums up some nodes, such as those that hold a block.
type spread struct {
	nodes, active int
	zone          format.FailureZone // of the first
	manyZones     bool
}

// with returns the spread with one more node.
func (s spread) with(n *format.Node) spread {
	one := spread{nodes: 1, zone: n.FailureZone}
	if n.State == format.NodeActive {
		one.active = 1
	}
	if s.nodes == 0 {
		return one
	}
	return spread{s.nodes + 1, s.active + one.active, s.zone, s.manyZones || s.zone != one.zone}
}

func (s spread) withAll(nodes []*format.Node) spread {
	for _, n := range nodes {
		s = s.with(n)
	}
	return s
}

// need is the least number of copies that make a block durable.
func (v *membership) need() int { return max(1, min(blockrpc.Durable, v.active)) }

// isDurable is the one rule for when a block counts as saved: its copies outlast the loss of any node, and of any
// failure zone. One must be on an active node, since draining ones may be removed on a count that is older than the update.
func (v *membership) isDurable(copies spread) bool {
	return v.outlastsOneLoss(copies) && copies.active > 0
}

func (v *membership) outlastsOneLoss(s spread) bool { return s.nodes >= v.need() && !v.isInOneZone(s) }

// isInOneZone reports whether the cluster must be able to do without all of some nodes at once.
func (v *membership) isInOneZone(s spread) bool { return v.zoned && !s.manyZones }
