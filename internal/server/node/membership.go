package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/raftlog"
	"forkguard.dev/forkguard/internal/server/rebuild"
	"forkguard.dev/forkguard/internal/sys/durable"
)

const (
	membershipName    = "membership"
	membershipVersion = 4
)

// A membership is what a node must know of its cluster even if its data is lost or
// goes back. It is kept in a file beside the key, outside the data folder.
type membership struct {
	path string
	// mayBeACopy says that the file neverRanName is so old that a cluster could have begun and grown since.
	mayBeACopy bool

	mu    sync.Mutex
	saved membershipRecord
	dirty bool // the file is older than saved
	// join is the operator's list, until the node has caught up. It adds the nodes that
	// are not known, and if it has been edited since the node last caught up, its addresses win.
	join      []format.Node
	firstRun  bool // there was no file, and no policy has been seen yet
	confirmed bool // saved has the nodes of a ledger that had caught up
	neverRan  bool // the file neverRanName exists, and counts
	// heard is a peer's list. Its addresses win for as long as its policy is newer than that of saved.
	heard raftlog.Roster
}

type membershipRecord struct {
	fs     format.Hash
	policy uint64 // the number of the policy that nodes are from
	nodes  []format.Node
	voters []format.NodeID // see raftlog.Config.LastVoters
	join   []format.Node   // the operator's list when the node last caught up
	// listed are the nodes that a rebuild's plan has at other addresses, as the policy has them.
	// The plan's address, which is in nodes, holds until the policy gives that node another.
	listed []format.Node
	// lastWorking is the newest cluster that is known to have had a leader.
	lastWorking rebuild.Cluster
	// committed are voters in the log of the cluster committedIn: see raftlog.Config.CommittedVoters.
	committed   raftlog.CommittedVoters
	committedIn rebuild.ID
	mustHear    []format.NodeID // see raftlog.Config.MustHear
	leftOut     []format.NodeID // by the last rebuild, and have not called since
	// retired had been removed before a restore, which makes them active again. They may be gone at the next one.
	retired []format.NodeID
}

func (r *membershipRecord) Code(c *codec.Coder) {
	version := uint8(membershipVersion)
	codec.Uint(c, &version)
	if version < 1 || version > membershipVersion {
		c.Fail("an unknown version")
	}
	r.fs.Code(c)
	codec.Uint(c, &r.policy)
	codec.List(c, &r.nodes, format.MaxNodes)
	codec.Each(c, &r.voters, format.MaxNodes, codec.Uint)
	codec.List(c, &r.join, format.MaxNodes)
	if version > 1 {
		codec.List(c, &r.listed, format.MaxNodes)
	}
	if version > 2 {
		r.lastWorking.Code(c)
	}
	if version > 3 {
		r.committed.Code(c)
		codec.Uint(c, &r.committedIn)
		codec.Each(c, &r.mustHear, format.MaxNodes, codec.Uint)
		codec.Each(c, &r.leftOut, format.MaxNodes, codec.Uint)
	}
	if version > 1 && c.More(len(r.retired) > 0) {
		codec.Each(c, &r.retired, format.MaxNodes, codec.Uint)
	}
}

// seal returns a small file's contents: a checksum, and the value.
func seal(v codec.Value) []byte {
	body := codec.Encode(v)
	sum := format.BlockHash(body)
	return append(sum[:], body...)
}

func unseal(data []byte, v codec.Value) error {
	const sumSize = len(format.Hash{})
	if len(data) < sumSize || format.Hash(data[:sumSize]) != format.BlockHash(data[sumSize:]) {
		return errors.New("its checksum is wrong")
	}
	return codec.Decode(data[sumSize:], v)
}

func openMembership(dir string, genesis *format.Genesis, join []format.Node) (*membership, error) {
	m := &membership{path: filepath.Join(dir, membershipName), join: join}
	founding := membershipRecord{fs: genesis.Amendment.Hash(), nodes: genesis.Amendment.Nodes}
	proof, err := os.Stat(filepath.Join(dir, neverRanName))
	m.neverRan = err == nil
	m.mayBeACopy = m.neverRan && time.Since(proof.ModTime()).Abs() > 2*time.Second
	data, err := os.ReadFile(m.path)
	if errors.Is(err, fs.ErrNotExist) {
		m.saved = founding
		m.firstRun = true
		return m, nil
	}
	if err != nil {
		return nil, err
	}
	if err := unseal(data, &m.saved); err != nil {
		return nil, fmt.Errorf("%s cannot be read: %w; remove it, and give the node a join line that lists every node", m.path, err)
	}
	if m.saved.fs != founding.fs {
		return nil, fmt.Errorf("this node has served another file system than that of its genesis; copy the genesis again from another node, or remove %s to start a new file system", m.path)
	}
	return m, nil
}

// nodes returns the newest list that is known.
func (m *membership) nodes() []format.Node {
	nodes, _ := m.roster()
	return nodes
}

// roster returns those nodes, and the number of the policy that their addresses are from.
func (m *membership) roster() (nodes []format.Node, policy uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.known(m.heard), max(m.saved.policy, m.heard.Policy)
}

// hear takes a peer's list, and reports whether that is another than before.
func (m *membership) hear(heard raftlog.Roster) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	isNews := heard.Policy != m.heard.Policy || heard.Current != m.heard.Current
	m.heard = heard
	return isNews
}

func (m *membership) known(heard raftlog.Roster) []format.Node {
	nodes := slices.Clone(m.saved.nodes)
	for _, n := range heard.Nodes {
		isKnown := int(n.ID) < len(nodes) && nodes[n.ID].Key == n.Key
		planHasMovedIt := slices.ContainsFunc(m.saved.listed, func(old format.Node) bool { return samePlace(old, n) })
		if isKnown && heard.Policy > m.saved.policy && !planHasMovedIt {
			nodes[n.ID].Addr = n.Addr
		}
	}
	edited := !slices.Equal(m.join, m.saved.join)
	for i, n := range m.join {
		hasItsKey := func(other format.Node) bool { return other.Key == n.Key }
		told := slices.IndexFunc(heard.Nodes, hasItsKey)
		// A peer that is ready has the addresses which would replace the line's on catching up.
		isOutdated := told >= 0 && heard.Current && !slices.ContainsFunc(m.saved.listed, hasItsKey)
		switch {
		case i >= len(nodes):
			if isOutdated {
				n.Addr = heard.Nodes[told].Addr
			}
			nodes = append(nodes, n)
		case edited && nodes[i].Key == n.Key && !isOutdated:
			nodes[i].Addr = n.Addr
		}
	}
	return nodes
}

// checkJoin returns an error if the operator's list has been edited to give this node another id than the file does.
func (m *membership) checkJoin(self format.Node) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	i := slices.IndexFunc(m.join, func(n format.Node) bool { return n.Key == self.Key })
	if i < 0 || m.join[i].ID == self.ID || slices.Equal(m.join, m.saved.join) {
		return nil
	}
	return fmt.Errorf("the join line has this node as node %d, but it has run as node %d; correct that line, or if the node "+
		"was added again after a restore, move its data folder and %s aside", m.join[i].ID, self.ID, m.path)
}

// update takes the nodes of a policy, unless it is an old one that the node is replaying.
// Once the node has caught up any policy is the present one, even after a rollback.
func (m *membership) update(policy *state.Policy, caughtUp bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	next := m.saved
	if caughtUp || policy.Number > next.policy {
		next.policy = policy.Number
		next.nodes, next.listed = m.withPlannedAddresses(policy.Nodes, caughtUp)
	}
	if m.firstRun && policy.Number > 0 { // the ledger is from before there was such a file
		next.join = m.join
	}
	m.firstRun = false
	if caughtUp && !m.confirmed {
		next.join = m.join
		m.join = nil
		m.confirmed = true
	}
	// The policy's number alone is not worth a write: every policy between has the same nodes.
	m.dirty = m.dirty || !slices.Equal(next.nodes, m.saved.nodes) || !slices.Equal(next.join, m.saved.join) || next.policy < m.saved.policy
	m.dirty = m.dirty || len(next.listed) != len(m.saved.listed)
	m.saved = next
	return m.flush()
}

// withPlannedAddresses returns a policy's nodes at the addresses of the last plan, and what is left of listed.
func (m *membership) withPlannedAddresses(policy []format.Node, caughtUp bool) (nodes, listed []format.Node) {
	nodes = slices.Clone(policy)
	known := m.known(raftlog.Roster{})
	for _, old := range m.saved.listed {
		i := int(old.ID)
		if i >= min(len(nodes), len(known)) || !samePlace(nodes[i], old) || known[i].Key != old.Key {
			continue
		}
		if nodes[i].State == format.NodeRemoved {
			continue
		}
		nodes[i].Addr = known[i].Addr
		if !caughtUp || known[i].Addr != old.Addr {
			listed = append(listed, old)
		}
	}
	return nodes, listed
}

func samePlace(a, b format.Node) bool { return a.Key == b.Key && a.Addr == b.Addr }

// adopt takes the nodes and the voters of a plan, which has taken the operator's list into account.
func (m *membership) adopt(plan rebuild.Plan) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.saved.nodes {
		if n.State == format.NodeRemoved && !slices.Contains(m.saved.retired, n.ID) {
			m.saved.retired = append(m.saved.retired, n.ID)
		}
	}
	m.saved.policy = plan.Policy
	m.saved.nodes = plan.Nodes
	m.saved.listed = plan.Listed
	m.saved.voters = plan.Voters
	m.saved.leftOut = plan.LeftOut
	m.saved.committed = raftlog.CommittedVoters{}
	m.saved.mustHear = nil
	m.saved.join = m.join
	m.dirty = true
	return m.flush()
}

func (m *membership) fs() format.Hash {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.saved.fs
}

func (m *membership) lastWorking() rebuild.Cluster {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.saved.lastWorking
}

// noteWorking records that a cluster has a leader, unless one is known that has replaced it.
func (m *membership) noteWorking(c rebuild.Cluster) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if last := m.saved.lastWorking; last.ID == c.ID || last.Replaces(c.ID) {
		return nil
	}
	m.saved.lastWorking = c
	m.dirty = true
	return m.flush()
}

func (m *membership) unconfirmed() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.confirmed
}

func (m *membership) lastVoters() []format.NodeID {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.saved.voters
}

func (m *membership) saveVoters(voters []format.NodeID) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.saved.voters = voters
	m.dirty = true
	return m.flush()
}

// committedVoters returns the newest that are known of a cluster's log.
func (m *membership) committedVoters(cluster rebuild.ID) raftlog.CommittedVoters {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.saved.committedIn != cluster {
		return raftlog.CommittedVoters{}
	}
	return m.saved.committed
}

func (m *membership) saveVotersOf(cluster rebuild.ID, last []format.NodeID, committed raftlog.CommittedVoters) error {
	m.mu.Lock()
	m.saved.committed = committed
	m.saved.committedIn = cluster
	m.saved.mustHear = nil
	m.mu.Unlock()
	return m.saveVoters(last)
}

// saveIntroduction has self wait for caller as for a voter, until it next passes a fence.
func (m *membership) saveIntroduction(self, caller format.NodeID) error {
	m.mu.Lock()
	m.saved.mustHear = []format.NodeID{caller}
	m.mu.Unlock()
	return m.saveVoters([]format.NodeID{self, caller})
}

func (m *membership) mustHear() []format.NodeID {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.saved.mustHear
}

// leftOut returns the nodes that the last rebuild has done without, and that have neither come back nor been removed.
func (m *membership) leftOut() []format.NodeID {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(m.saved.leftOut), func(id format.NodeID) bool {
		return int(id) >= len(m.saved.nodes) || m.saved.nodes[id].State == format.NodeRemoved
	})
}

// noteCall is told of a caller from this cluster. It leaves the file to retry.
func (m *membership) noteCall(key format.PublicKey) {
	m.mu.Lock()
	defer m.mu.Unlock()
	isCaller := func(id format.NodeID) bool { return int(id) < len(m.saved.nodes) && m.saved.nodes[id].Key == key }
	if slices.ContainsFunc(m.saved.leftOut, isCaller) {
		m.saved.leftOut = slices.DeleteFunc(slices.Clone(m.saved.leftOut), isCaller)
		m.dirty = true
	}
}

// mayHaveRun reports whether the node may have had a part in some history.
func (m *membership) mayHaveRun() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.neverRan || len(m.saved.voters) > 0
}

// retry writes the file if that has failed before. The failure was reported then.
func (m *membership) retry() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.flush()
}

func (m *membership) flush() error {
	if !m.dirty {
		return nil
	}
	if len(m.saved.voters) > 0 { // the write below syncs the folder
		if err := removeNeverRan(filepath.Dir(m.path)); err != nil {
			return err
		}
		m.neverRan = false
	}
	err := durable.WriteFile(m.path, seal(&m.saved))
	m.dirty = err != nil
	return err
}
