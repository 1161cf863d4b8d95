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
// A sibling that has worked and has no leader may be from an earlier restore, so it is joined only if nearly all other voters are in it.

func (n *Node) hasOnlyItsSeed() bool {
	r := n.replica.Load()
	return r.log.Load().Tail(raftlog.SeedIndex-1, 0).LastIndex == raftlog.SeedIndex && r.Durable() <= raftlog.SeedIndex
}

// A proposal is the cluster that a member was last heard to be in.
type proposal struct {
	id        rebuild.ID
	hasWorked bool
}

// hearKin is given what a member has announced.
func (n *Node) hearKin(from format.PublicKey, other rebuild.Cluster, kind wire.Kind) {
	hasWorked := kind == kindHasWorked || kind == kindWorks
	isFree := n.hasOnlyItsSeed() && !n.hasWorked()
	mayJoin := isFree && n.cluster.IsSibling(other.ID)
	rebuiltFrom := slices.IndexFunc(other.Former, n.cluster.IsSibling)
	switch {
	case mayJoin && (kind == kindWorks || kind == kindBegun):
		n.takeID(other.ID)
	case mayJoin:
		n.proposals.Store(from, proposal{other.ID, hasWorked})
		id := n.agreedID(proposal{other.ID, hasWorked})
		if hasWorked && id != other.ID {
			n.noteRival(from)
		}
		n.takeID(id)
	case isFree && kind == kindWorks && rebuiltFrom >= 0: // under that id it hears that it was left behind
		n.takeID(other.Former[rebuiltFrom])
	case hasWorked && n.cluster.IsKin(other.ID):
		n.noteRival(from)
	}
}

func (n *Node) noteRival(key format.PublicKey) {
	for _, m := range *n.members.Load() {
		if m.Key == key {
			n.noteForeigner(&foreigner{id: m.ID, seen: time.Now(), sameFS: true, isRival: true})
		}
	}
}

// agreedID returns the node's own id while too few voters are there to start. A restart would only disturb their rebuild.
func (n *Node) agreedID(latest proposal) rebuild.ID {
	ids, voters := []rebuild.ID{n.cluster.ID}, n.voters()
	for _, m := range *n.members.Load() {
		heard, _ := n.proposals.Load(m.Key)
		p, isHeard := heard.(proposal)
		isAlike := p == latest || !p.hasWorked && !latest.hasWorked
		if isHeard && isAlike && m.ID != n.self && slices.Contains(voters, m.ID) {
			ids = append(ids, p.id)
		}
	}
	switch {
	case !slices.Contains(voters, n.self) || len(ids) < raftlog.VotersToStart(len(voters)):
		return n.cluster.ID
	case latest.hasWorked:
		return latest.id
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
		err = n.enterSibling(id)
	}
	n.fail(cmp.Or(err, ErrRestart))
}

func (n *Node) enterSibling(id rebuild.ID) error {
	if err := takeOverDisks(n.config.DataDir, n.cluster); err != nil {
		return err
	}
	sibling := rebuild.Cluster{ID: id, Former: n.cluster.Former}
	if n.cluster.Origin != 0 { // the restore of an earlier release has none
		sibling = sibling.FromBackup()
	}
	return durable.WriteFile(n.path(clusterFile), seal(&sibling))
}
