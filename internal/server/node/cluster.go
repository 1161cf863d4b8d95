package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/raftlog"
	"forkguard.dev/forkguard/internal/server/rebuild"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A node's data belongs to one cluster, whose id is in the data folder and in every handshake. Its membership
// has the newest cluster that it knows to have worked. If that has replaced the data's, the node is left behind.
//
// Only a cluster that has worked leaves others behind, so a restore that never got a quorum stops nobody.
// Two that work, and of which neither has replaced the other, are rivals. No node can choose between their
// histories, so both serve nobody for as long as they hear each other.

// clusterFile is absent from the data of a file system's first cluster.
const clusterFile = "cluster"

// announceService carries a rebuild.Cluster to a node that may be in another.
const announceService wire.Service = "forkguard1/cluster"

// The kind of its frame says how far that cluster has come.
const (
	kindHasWorked wire.Kind = iota
	kindWorks               // it still has a leader
	kindSeeded              // the sender is a voter whose log has only its seed
	kindBegun               // its log has more, but knows of no commit
)

const (
	announceEvery   = time.Second
	announceTimeout = 2 * time.Second
	// foreignerTime is how long after its last call a foreigner is reported.
	foreignerTime = 5 * time.Second
)

// ErrRestart is what Failed gives if the node has changed its cluster, its log was stopped for a rebuild, or it was told to Begin.
var ErrRestart = errors.New("the node must be started again, as its cluster is being founded or rebuilt, or has been")

// readCluster finds out which cluster the data is from. Empty data is of the last that worked.
func (n *Node) readCluster() error {
	path := n.path(clusterFile)
	data, err := os.ReadFile(path)
	switch {
	case err == nil:
		if err := unseal(data, &n.cluster); err != nil {
			return fmt.Errorf("%s cannot be read: %w; if the other nodes work, run 'forkguard node rejoin' on this node's folder", path, err)
		}
		return nil
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case n.has("log") || n.has("ledger"):
		return nil
	}
	n.cluster = n.membership.lastWorking()
	if n.cluster.ID == 0 {
		return nil
	}
	if err := durable.MkdirAll(n.config.DataDir, 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, seal(&n.cluster))
}

func (n *Node) isLeftBehind() bool { return n.membership.lastWorking().Replaces(n.cluster.ID) }

// refusal says why the node takes no part in its log, or nothing.
func (n *Node) refusal() string {
	switch {
	case n.isLeftBehind():
		return fmt.Sprintf("it was left behind when the cluster was rebuilt: its data is from cluster %v, and the others are in %v; "+
			"run 'forkguard node rejoin' on its folder, and restart it", n.cluster.ID, n.membership.lastWorking().ID)
	case n.frozen.Load():
		return frozenTrouble
	}
	return ""
}

func (n *Node) hasWorkingRival() bool {
	heard := n.rivalHeard.Load()
	return heard != nil && time.Since(*heard) < foreignerTime
}

// announceAll tells the strays which cluster this node is in.
func (n *Node) announceAll(ctx context.Context) {
	told := map[format.NodeID]time.Time{}
	for {
		select {
		case <-ctx.Done():
			return
		case id := <-n.strays:
			members := *n.members.Load()
			kind, isDue := n.announcement()
			if isDue && int(id) < len(members) && time.Since(told[id]) > announceEvery {
				told[id] = time.Now()
				n.running.Go(func() { n.announce(ctx, members[id], kind) })
			}
		}
	}
}

func (n *Node) hasWorked() bool { return n.membership.lastWorking().ID == n.cluster.ID }

func (n *Node) announcement() (_ wire.Kind, isDue bool) {
	status := n.replica.Load().log.Load().Status()
	isVoter := slices.Contains(status.Voters, n.self)
	switch {
	case n.hasWorked() && status.HasLeader:
		return kindWorks, true
	case n.hasWorked():
		return kindHasWorked, true
	case n.hasOnlyItsSeed():
		return kindSeeded, isVoter
	}
	return kindBegun, isVoter && status.Commit == raftlog.SeedIndex
}

// announce gives up at any error. It is called again for as long as the peer calls, or hangs up.
func (n *Node) announce(ctx context.Context, to format.Node, kind wire.Kind) {
	ctx, hangUp := context.WithTimeout(ctx, announceTimeout)
	defer hangUp()
	conn, err := n.endpoint.Dial(ctx, to.Addr, to.Key, announceService)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if conn.Send(kind, &n.cluster) == nil {
		conn.Recv() // until the peer has read it
	}
}

// hearAnnouncement joins the caller's cluster if this node has nothing to lose, and otherwise notes if it is left behind.
func (n *Node) hearAnnouncement(conn *wire.Conn) {
	var working rebuild.Cluster
	kind, body, err := conn.Recv()
	if err != nil || codec.Decode(body, &working) != nil {
		return
	}
	last := n.membership.lastWorking()
	if working.ID == n.cluster.ID || last.Replaces(working.ID) {
		return
	}
	if !working.Replaces(n.cluster.ID) {
		n.hearKin(conn.Peer, working, kind)
	}
	if kind != kindHasWorked && kind != kindWorks {
		return
	}
	leavesBehind := working.Replaces(n.cluster.ID) && working.ID != last.ID
	if !n.isEmpty() && !leavesBehind {
		if kind == kindWorks && !working.Replaces(n.cluster.ID) && !n.cluster.Replaces(working.ID) {
			n.rivalHeard.Store(new(time.Now()))
		}
		return
	}
	if !n.freeze() {
		return
	}
	switch {
	case n.isEmpty(): // which can no longer change
		n.config.Logger.Info("joining the cluster that the other nodes are in", "cluster", working.ID)
		err = errors.Join(n.membership.noteWorking(working), durable.WriteFile(n.path(clusterFile), seal(&working)))
	case leavesBehind:
		err = n.membership.noteWorking(working)
	}
	n.fail(cmp.Or(err, ErrRestart))
}

// isEmpty reports whether the node has never had an entry of any log.
func (n *Node) isEmpty() bool {
	r := n.replica.Load()
	return r.log.Load().Tail(0, 0).LastIndex == 0 && r.Durable() == 0 && r.current.Load().ledger.History.Tip().Size() == 1
}

// realm is the name by which nodes tell each other their file system and their cluster. The first is
// a part of a hash of the file system's id, since the handshake shows it to anyone who listens.
func realm(fs format.Hash, cluster rebuild.ID) string {
	sum := format.BlockHash(fs[:])
	if cluster == 0 {
		return fmt.Sprintf("fs-%x", sum[:16])
	}
	return fmt.Sprintf("fs-%x-%v", sum[:16], cluster)
}

// clusterOf undoes realm.
func clusterOf(realm string) rebuild.ID {
	_, digits, _ := strings.Cut(strings.TrimPrefix(realm, "fs-"), "-")
	id, _ := strconv.ParseUint(digits, 16, 64)
	return rebuild.ID(id)
}

// A foreigner is a member that has been given another genesis, or is in another cluster.
type foreigner struct {
	id     format.NodeID
	seen   time.Time
	sameFS bool
	// isRival says that this node's cluster has not replaced the other, so nothing here will stop that.
	isRival bool
}

// isForeign reports whether conn is from a node of another file system or cluster, and so must not be served.
func (n *Node) isForeign(conn *wire.Conn) bool {
	sameFS := strings.HasPrefix(conn.Realm, realm(n.membership.fs(), 0))
	if conn.Realm == "" || conn.Realm == n.endpoint.Realm || sameFS && conn.Service == announceService {
		return false
	}
	members := *n.members.Load()
	i := slices.IndexFunc(members, func(m format.Node) bool { return m.Key == conn.Peer })
	if i < 0 {
		return true
	}
	if sameFS { // also if it has been removed: nobody calls it then, but it may be one of a quorum of the old cluster
		offer(n.strays, members[i].ID)
	}
	cluster := clusterOf(conn.Realm)
	if sameFS && n.cluster.IsKin(cluster) { // only its announcement tells whether anything is amiss
		return true
	}
	isRival := sameFS && !n.cluster.Replaces(cluster)
	if sameFS && !isRival {
		n.leftBehindCalled.Store(members[i].ID, time.Now())
	}
	if isRival || members[i].State != format.NodeRemoved {
		n.noteForeigner(&foreigner{members[i].ID, time.Now(), sameFS, isRival})
	}
	return true
}

// hasLeftBehind reports whether a member runs in a cluster that this one has replaced, and so has none of this one's saves.
func (n *Node) hasLeftBehind(id format.NodeID) bool {
	called, found := n.leftBehindCalled.Load(id)
	return found && time.Since(called.(time.Time)) < foreignerTime
}

// noteForeigner keeps the last, but a rival before any other.
func (n *Node) noteForeigner(f *foreigner) {
	before := n.foreigner.Load()
	if before != nil && before.isRival && !f.isRival && time.Since(before.seen) <= foreignerTime {
		return
	}
	n.foreigner.Store(f)
	trouble := n.foreignerTrouble()
	last, wasLogged := n.foreignersLogged.Swap(trouble, f.seen)
	isNews := !wasLogged || f.seen.Sub(last.(time.Time)) > foreignerTime
	if isNews && trouble != "" {
		n.config.Logger.Error(trouble)
	}
}

func (n *Node) foreignerTrouble() string {
	f := n.foreigner.Load()
	switch {
	case f == nil || time.Since(f.seen) > foreignerTime:
		return ""
	case !f.sameFS:
		return fmt.Sprintf("node %d has another genesis than this node; give all nodes the same one", f.id)
	}
	switch status := n.replica.Load().log.Load().Status(); {
	case status.Stopped: // it knows more
		return ""
	case status.HasLeader && f.isRival:
		return fmt.Sprintf("node %d is in another cluster that was not replaced by this one, so neither serves while both have a leader; "+
			"stop every node of the cluster that is to give way, and run 'forkguard node rejoin' on each", f.id)
	case status.HasLeader:
		return ""
	}
	return fmt.Sprintf("node %d is in another cluster than this node, since one of them has missed a restore or a rebuild; "+
		"if no cluster comes up, run 'forkguard node rebuild'", f.id)
}
