// Package blockrpc is what clients and nodes share about blocks: where each one
// belongs, the messages of the block service, and the calling side of it.
package blockrpc

import (
	"cmp"
	"encoding/binary"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	// Replicas is how many nodes own each block.
	Replicas = 3
	// Durable is how many copies must be on disk before a block counts as saved.
	Durable = 2
)

// Rank orders the nodes for one block by rendezvous hashing. The first
// Replicas active ones own it, and the other active ones stand in for them, in
// order. Draining nodes come last, and removed ones are left out.
func Rank(h format.Hash, nodes []format.Node) []*format.Node {
	type scored struct {
		score uint64
		index int
	}
	scores := make([]scored, 0, 64)
	for i := range nodes {
		switch n := &nodes[i]; n.State {
		case format.NodeActive:
			scores = append(scores, scored{score(h, n.ID)>>1 | 1<<63, i})
		case format.NodeDraining:
			scores = append(scores, scored{score(h, n.ID) >> 1, i})
		}
	}
	slices.SortFunc(scores, func(a, b scored) int { return cmp.Compare(b.score, a.score) })
	ranked := make([]*format.Node, len(scores))
	for i, s := range scores {
		ranked[i] = &nodes[s.index]
	}
	return ranked
}

// score is output number id+1 of SplitMix64, seeded with the block's name.
// Changing it would move every block.
func score(h format.Hash, id format.NodeID) uint64 {
	z := binary.BigEndian.Uint64(h[:]) + (uint64(id)+1)*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}
