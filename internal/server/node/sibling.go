package node

import (
	"cmp"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/raftlog"
	"forkguard.dev/forkguard/internal/server/rebuild"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// Nodes that each restore one backup draw ids of their own, and are siblings. Their seeds are the same, so a node
// whose log has nothing else may take a sibling's id. The voters settle on the lowest, and the rest join once that has a leader.
// A sibling that has worked and has no leader may be from an earlier restore, so nobody joins it.

func (n *Node) hasOnlyItsSeed() bool {
	r := n.replica.Load()
	return r.log.Load().Tail(raftlog.SeedIndex-1, 0).LastIndex == raftlog.SeedIndex && r.Durable() <= raftlog.SeedIndex
}

// hearSibling is given what a member has announced.
func (n *Node) hearSibling(from format.PublicKey, id rebuild.ID, kind wire.Kind) {
	isFree := n.hasOnlyItsSeed() && !n.hasWorked()
	switch {
	case isFree && kind == kindSeeded:
		n.proposals.Store(from, id)
		n.takeID(n.lowestProposal())
	case isFree && kind != kindHasWorked:
		n.takeID(id)
	case kind == kindHasWorked || kind == kindWorks:
		for _, m := range *n.members.Load() {
			if m.Key == from {
				n.noteForeigner(&foreigner{id: m.ID, seen: time.Now(), sameFS: true, isRival: true})
			}
		}
	}
}

// lowestProposal returns the node's own id while too few voters are there to start. A restart would only disturb their rebuild.
func (n *Node) lowestProposal() rebuild.ID {
	ids, voters := []rebuild.ID{n.cluster.ID}, n.voters()
	for _, m := range *n.members.Load() {
		if id, isHeard := n.proposals.Load(m.Key); isHeard && m.ID != n.self && slices.Contains(voters, m.ID) {
			ids = append(ids, id.(rebuild.ID))
		}
	}
	if !slices.Contains(voters, n.self) || len(ids) < raftlog.VotersToStart(len(voters)) {
		return n.cluster.ID
	}
	return slices.Min(ids)
}

// takeID restarts the node in a sibling's cluster.
func (n *Node) takeID(id rebuild.ID) {
	if id == n.cluster.ID || !n.freeze() {
		return
	}
	var err error
	if n.hasOnlyItsSeed() { // which can no longer change
		n.config.Logger.Info("joining the nodes that have restored the same backup", "cluster", id)
		err = durable.WriteFile(n.path(clusterFile), seal(&rebuild.Cluster{ID: id, Former: n.cluster.Former}))
	}
	n.fail(cmp.Or(err, ErrRestart))
}
