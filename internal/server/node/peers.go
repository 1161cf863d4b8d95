package node

import (
	"fmt"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// isMember reports whether a key is that of a node which has not been removed.
func (n *Node) isMember(key format.PublicKey) bool {
	return slices.ContainsFunc(*n.members.Load(), func(m format.Node) bool {
		return m.Key == key && m.State != format.NodeRemoved
	})
}

// servePeer serves another node's connection for news, blocks or a backup, until it ends
// or that node is removed. The log sees to its own, as it needs a removed voter for a while.
func (n *Node) servePeer(conn *wire.Conn, serve func(*wire.Conn)) {
	n.peerConns.Store(conn, nil)
	defer n.peerConns.Delete(conn)
	if n.isMember(conn.Peer) { // it may have been removed before it could be found there
		serve(conn)
	}
}

// shutOutRemoved closes the connections of nodes that are members no more.
func (n *Node) shutOutRemoved(before []format.Node) {
	wasRemoved := func(m format.Node) bool { return m.State != format.NodeRemoved && !n.isMember(m.Key) }
	if !slices.ContainsFunc(before, wasRemoved) {
		return
	}
	for key := range n.peerConns.Range {
		if conn := key.(*wire.Conn); !n.isMember(conn.Peer) {
			conn.Close()
		}
	}
}

// zoneTrouble tells of a zone that saves wait for, or of a node that is not where the policy has it.
// Votes and copies go by the policy, on which all nodes and clients agree.
func (n *Node) zoneTrouble() string {
	if zone, silentFor := n.replica.Load().current.Load().zones.Silent(); silentFor > 2*time.Second {
		return fmt.Sprintf("no save is confirmed, since it must be in two zones and zone %s is silent; "+
			"start a node there, or have an administrator drop the zones with 'forkguard node zone =ID,ID...'", zone)
	}
	members, set := *n.members.Load(), n.config.FailureZone
	if set == "" || int(n.self) >= len(members) || members[n.self].FailureZone == set {
		return ""
	}
	return fmt.Sprintf("its settings put it in zone %s, but the policy does not; if they are right, an administrator runs 'forkguard node zone %s=%d'", set, set, n.self)
}
