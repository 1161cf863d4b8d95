package blocks

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// Keepers returns the nodes at which Keep would write a block, as far as this one can tell.
func (s *Store) Keepers(h format.Hash) (ids []format.NodeID) {
	for _, n := range s.keepers(s.members.Load().ranked(h)) {
		ids = append(ids, n.ID)
	}
	return ids
}

// keepers returns the owners, and those that stand in for one that is down or full.
func (s *Store) keepers(ranked []*format.Node) (unable []*format.Node) {
	isUnable := func(n *format.Node) bool { return s.pool.Down(n) || s.saidFull(n) }
	for {
		owners := blockrpc.Owners(ranked)
		i := slices.IndexFunc(owners, isUnable)
		if i < 0 {
			return append(slices.Clip(owners), unable...)
		}
		unable = append(unable, owners[i])
		ranked = without(ranked, owners[i])
	}
}

// Missed says that the log may not have brought some of this node's blocks, so that the others send them.
func (s *Store) Missed() { s.repairEverywhere() }
