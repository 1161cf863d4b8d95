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
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/durable"
)

const (
	membershipName    = "membership"
	membershipVersion = 2
)

// A membership is what a node must know of its cluster even if its data is lost or
// goes back. It is kept in a file beside the key, outside the data folder.
type membership struct {
	path string

	mu    sync.Mutex
	saved membershipRecord
	dirty bool // the file is older than saved
	// join is the operator's list, until the node has caught up. It adds the nodes that
	// are not known, and if it has been edited since the node last caught up, its addresses win.
	join      []format.Node
	firstRun  bool // there was no file, and no policy has been seen yet
	confirmed bool // saved has the nodes of a ledger that had caught up
}

type membershipRecord struct {
	fs     format.Hash
	policy uint64 // the number of the policy that nodes are from
	nodes  []format.Node
	voters []format.NodeID // see order.Config.LastVoters
	join   []format.Node   // the operator's list when the node last caught up
	// outdated lists nodes as a restored backup has them. For as long as the policy
	// still gives one that address, the address in nodes wins.
	outdated []format.Node
	// retired lists the nodes that had been removed before a restore, which makes them active again.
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
		codec.List(c, &r.outdated, format.MaxNodes)
	}
	if version > 1 && c.More(len(r.retired) > 0) {
		codec.Each(c, &r.retired, format.MaxNodes, codec.Uint)
	}
}

// seal returns the file's contents: a checksum, and the record.
func (r *membershipRecord) seal() []byte {
	body := codec.Encode(r)
	sum := format.BlockHash(body)
	return append(sum[:], body...)
}

func (r *membershipRecord) unseal(data []byte) error {
	const sumSize = len(format.Hash{})
	if len(data) < sumSize || format.Hash(data[:sumSize]) != format.BlockHash(data[sumSize:]) {
		return errors.New("its checksum is wrong")
	}
	return codec.Decode(data[sumSize:], r)
}

func openMembership(dir string, genesis *format.Genesis, join []format.Node) (*membership, error) {
	m := &membership{path: filepath.Join(dir, membershipName), join: join}
	founding := membershipRecord{fs: genesis.Amendment.Hash(), nodes: genesis.Amendment.Nodes}
	data, err := os.ReadFile(m.path)
	if errors.Is(err, fs.ErrNotExist) {
		m.saved = founding
		m.firstRun = true
		return m, nil
	}
	if err != nil {
		return nil, err
	}
	if err := m.saved.unseal(data); err != nil {
		return nil, fmt.Errorf("%s cannot be read: %w; remove it, and give the node a join line that lists every node", m.path, err)
	}
	if m.saved.fs != founding.fs {
		return nil, fmt.Errorf("this node has served another file system than that of its genesis; copy the genesis again from another node, or remove %s to start a new file system", m.path)
	}
	return m, nil
}

// nodes returns the newest list that is known.
func (m *membership) nodes() []format.Node {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.known()
}

func (m *membership) known() []format.Node {
	nodes := slices.Clone(m.saved.nodes)
	edited := !slices.Equal(m.join, m.saved.join)
	for i, n := range m.join {
		switch {
		case i >= len(nodes):
			nodes = append(nodes, n)
		case edited && nodes[i].Key == n.Key:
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
		next.nodes, next.outdated = m.keepMoves(policy.Nodes, caughtUp)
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
	m.dirty = m.dirty || len(next.outdated) != len(m.saved.outdated)
	m.saved = next
	return m.flush()
}

// keepMoves returns a policy's nodes with the addresses that a restore has lost, and what is still outdated.
func (m *membership) keepMoves(policy []format.Node, caughtUp bool) (nodes, outdated []format.Node) {
	nodes = slices.Clone(policy)
	known := m.known()
	for _, old := range m.saved.outdated {
		i := int(old.ID)
		if i >= min(len(nodes), len(known)) || !samePlace(nodes[i], old) || known[i].Key != old.Key {
			continue
		}
		if nodes[i].State == format.NodeRemoved {
			continue
		}
		nodes[i].Addr = known[i].Addr
		if !caughtUp || known[i].Addr != old.Addr {
			outdated = append(outdated, old)
		}
	}
	return nodes, outdated
}

// overruled returns the nodes of a restored backup that are taken to be elsewhere now, unless a join line
// says so. A restore that is rehearsed has such a line, and the live nodes answer at the backup's addresses.
func (m *membership) overruled() []format.Node {
	m.mu.Lock()
	defer m.mu.Unlock()
	known := m.known()
	return slices.DeleteFunc(slices.Clone(m.saved.outdated), func(old format.Node) bool {
		i := int(old.ID)
		if i >= len(known) || known[i].Key != old.Key || known[i].Addr == old.Addr {
			return true
		}
		isKnownPlace := func(n format.Node) bool { return samePlace(n, known[i]) }
		return slices.ContainsFunc(m.join, isKnownPlace) || slices.ContainsFunc(m.saved.join, isKnownPlace)
	})
}

// foundAt takes the address of a node from overruled, which has answered there.
func (m *membership) foundAt(old format.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if slices.Contains(m.saved.outdated, old) && int(old.ID) < len(m.saved.nodes) {
		m.saved.nodes = slices.Clone(m.saved.nodes)
		m.saved.nodes[old.ID].Addr = old.Addr
		m.dirty = true
	}
}

func samePlace(a, b format.Node) bool { return a.Key == b.Key && a.Addr == b.Addr }

// KnownNodes returns the nodes that the one whose key is in dir knows of, without those that were removed.
func KnownNodes(dir string, genesis *format.Genesis, join []format.Node) ([]format.Node, error) {
	m, err := openMembership(dir, genesis, join)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(m.nodes(), func(n format.Node) bool { return n.State == format.NodeRemoved }), nil
}

// NoteRestore tells the node whose key is in dir that its data now comes from a backup, with the given
// policy and the amendments that led to it. A restore takes back the policy, but moves no machine.
// It returns the newest nodes that are known, with those that were ever retired as removed.
// If the node has not run since it lost that file, it cannot tell who was retired, and returns none.
func NoteRestore(dir string, genesis *format.Genesis, join []format.Node, policy *state.Policy, amendments []format.Amendment) ([]format.Node, error) {
	m, err := openMembership(dir, genesis, join)
	if err != nil {
		return nil, err
	}
	for _, n := range m.saved.nodes {
		if n.State == format.NodeRemoved && !slices.Contains(m.saved.retired, n.ID) {
			m.saved.retired = append(m.saved.retired, n.ID)
		}
	}
	wasOnceAt := func(n format.Node) bool {
		return slices.ContainsFunc(amendments, func(a format.Amendment) bool {
			return slices.ContainsFunc(a.Nodes, func(then format.Node) bool { return samePlace(then, n) })
		})
	}
	if m.saved.policy <= policy.Number { // The file or the join line may be older than the backup.
		nodes := slices.Clone(policy.Nodes)
		for i, n := range m.known() {
			if i < len(nodes) && n.Key == nodes[i].Key && !wasOnceAt(n) {
				nodes[i].Addr = n.Addr
			}
		}
		m.saved.policy = policy.Number
		m.saved.nodes = nodes
	}
	if m.firstRun {
		m.saved.join = join
	}
	m.saved.outdated = policy.Nodes
	m.dirty = true
	if len(m.saved.voters) == 0 && len(m.saved.retired) == 0 {
		return nil, m.flush()
	}
	known := m.known()
	for i := range known {
		if slices.Contains(m.saved.retired, known[i].ID) {
			known[i].State = format.NodeRemoved
		}
	}
	return known, m.flush()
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
	err := durable.WriteFile(m.path, m.saved.seal())
	m.dirty = err != nil
	return err
}

// realm is the name by which nodes tell each other their file system. It is a part of
// a hash of the id, since the handshake shows it to anyone who listens.
func realm(fs format.Hash) string {
	sum := format.BlockHash(fs[:])
	return fmt.Sprintf("fs-%x", sum[:16])
}

// A foreigner is a member that has been given another genesis.
type foreigner struct {
	id   format.NodeID
	seen time.Time
}

// foreignerTime is how long after its last call a foreigner is reported.
const foreignerTime = 5 * time.Second

// isForeign reports whether conn is from a node of another file system.
func (n *Node) isForeign(conn *wire.Conn) bool {
	if conn.Realm == "" || conn.Realm == n.endpoint.Realm {
		return false
	}
	for _, m := range *n.members.Load() {
		if m.Key != conn.Peer || m.State == format.NodeRemoved {
			continue
		}
		isNews := n.foreignerTrouble() == ""
		n.foreigner.Store(&foreigner{m.ID, time.Now()})
		if isNews {
			n.config.Logger.Error(n.foreignerTrouble())
		}
	}
	return true
}

func (n *Node) foreignerTrouble() string {
	f := n.foreigner.Load()
	if f == nil || time.Since(f.seen) > foreignerTime {
		return ""
	}
	return fmt.Sprintf("node %d has another genesis than this node; give all nodes the same one", f.id)
}
