// Package blockrpc is what clients and nodes share about blocks: where each one
// belongs, the messages of the block service, and the calling side of it.
package blockrpc

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	// Replicas is how many nodes own each block.
	Replicas = 3
	// Durable is how many copies must be on disk before a block counts as saved.
	Durable = 2
)

// A Placement says where each block belongs, given a list of nodes. It is immutable.
//
// A block's name puts it in a placement group, and each group has one copyset: its owners.
// Who owns what depends only on the ids and the failure zones of the active nodes.
// Changing how that is worked out moves every block, and needs a new version of Service.
type Placement struct {
	nodes    []format.Node
	copysets [groups][]*format.Node
}

// NewPlacement keeps nodes, which must not change afterwards.
func NewPlacement(nodes []format.Node) *Placement {
	return &Placement{nodes, assignCopysets(nodes)}
}

// Copyset returns a block's owners, in no particular order. The caller must not change it.
func (p *Placement) Copyset(h format.Hash) []*format.Node { return p.copysets[groupOf(h)] }

func groupOf(h format.Hash) uint64 {
	group, _ := bits.Mul64(seedOf(h), groups)
	return group
}

// Rank orders the nodes for one block. The first Replicas active ones own it, and the other active
// ones stand in for them, in order. Draining nodes come last, and removed ones are left out.
func (p *Placement) Rank(h format.Hash) []*format.Node {
	type scored struct {
		score uint64
		node  *format.Node
	}
	const ownerTier, activeTier = 2 << 62, 1 << 62
	group := groupOf(h)
	scores := make([]scored, 0, 64)
	for i := range p.nodes {
		switch n := &p.nodes[i]; {
		case slices.Contains(p.copysets[group], n): // by the block, so that they share the reads
			scores = append(scores, scored{score(seedOf(h), n.ID)>>2 | ownerTier, n})
		case n.State == format.NodeActive: // by the group, so that stand-ins make few further copysets
			scores = append(scores, scored{groupScore(int(group), n.ID)>>2 | activeTier, n})
		case n.State == format.NodeDraining:
			scores = append(scores, scored{groupScore(int(group), n.ID) >> 2, n})
		}
	}
	slices.SortFunc(scores, func(a, b scored) int { return cmp.Compare(b.score, a.score) })
	ranked := make([]*format.Node, len(scores))
	for i, s := range scores {
		ranked[i] = s.node
	}
	return ranked
}

// searchOrder is Rank for a reader. Releases without groups kept each block on the node with the
// best score for that block, where it stays until repair has moved it. So that one follows the owners.
func (p *Placement) searchOrder(h format.Hash) []*format.Node {
	ranked := p.Rank(h)
	if len(ranked) <= Replicas {
		return ranked
	}
	former := slices.MaxFunc(ranked, func(a, b *format.Node) int { return cmp.Compare(score(seedOf(h), a.ID), score(seedOf(h), b.ID)) })
	Prefer(ranked[Replicas:], func(n *format.Node) bool { return n != former })
	return ranked
}

// Owners picks a block's homes from some of its ranked nodes: the best Replicas
// in as many failure zones as they have. Given all of them, it picks the first.
func Owners(ranked []*format.Node) []*format.Node {
	owners := make([]*format.Node, 0, Replicas)
	for len(owners) < min(Replicas, len(ranked)) {
		owners = append(owners, ranked[NextHome(ranked, owners)])
	}
	slices.SortFunc(owners, func(a, b *format.Node) int { return slices.Index(ranked, a) - slices.Index(ranked, b) })
	return owners
}

// NextHome returns the index of the best node for one more copy beside those on homes:
// the first in a failure zone that has none, or else the first. It returns -1 if there is none.
func NextHome(ranked, homes []*format.Node) int {
	first := -1
	for i, n := range ranked {
		if slices.Contains(homes, n) {
			continue
		}
		if !slices.ContainsFunc(homes, n.SharesZone) {
			return i
		}
		if first < 0 {
			first = i
		}
	}
	return first
}

func seedOf(h format.Hash) uint64 { return binary.BigEndian.Uint64(h[:]) }

func groupScore(group int, id format.NodeID) uint64 { return score(score(0, format.NodeID(group)), id) }

// score is output number id+1 of SplitMix64.
func score(seed uint64, id format.NodeID) uint64 {
	z := seed + (uint64(id)+1)*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}
