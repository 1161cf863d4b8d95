package raftlog

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/dial"
)

// patience is how long a test waits for what must happen in the end.
const patience = 30 * time.Second

// These tests mostly wait, so many can share few cores.
func TestMain(m *testing.M) {
	flag.Set("test.parallel", "12")
	electionRand.install()
	m.Run()
}

// A state sums up all that a machine has applied.
type state struct {
	Index uint64
	Chain [32]byte
}

// An oracle holds the one history that all machines must follow, through every
// restart: whatever any of them applied after a state is what all must apply.
type oracle struct {
	t    testing.TB
	mu   sync.Mutex
	next map[state]state
	tip  state
	seen map[uint64]bool // the items' serial numbers
}

func (o *oracle) check(node format.NodeID, from, to state, items [][]byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if known, ok := o.next[from]; ok {
		if known != to {
			o.t.Errorf("after entry %d node %d applied %d (%.4x), but another applied %d (%.4x)",
				from.Index, node, to.Index, to.Chain, known.Index, known.Chain)
		}
		return
	}
	o.next[from], o.tip = to, to
	for _, item := range items {
		serial := binary.BigEndian.Uint64(item)
		if o.seen[serial] {
			o.t.Errorf("item %d was proposed once and ordered twice", serial)
		}
		o.seen[serial] = true
	}
}

func (o *oracle) newest() state {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.tip
}

// A testMachine makes its state durable now and then, as a real one does.
type testMachine struct {
	node *testNode

	jam sync.Mutex // while held, Apply waits

	mu           sync.Mutex
	now, durable state
	saved        time.Time
}

func (m *testMachine) Apply(index uint64, items [][]byte) {
	m.jam.Lock()
	defer m.jam.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	h := sha256.New()
	h.Write(m.now.Chain[:])
	for _, item := range items {
		h.Write(item)
	}
	next := state{index, [32]byte(h.Sum(nil))}
	if !m.node.foreign {
		m.node.c.oracle.check(m.node.ID, m.now, next, items)
	}
	m.now = next
	for _, item := range items {
		if done, ok := m.node.waiting.LoadAndDelete(binary.BigEndian.Uint64(item)); ok {
			done.(signal).raise()
		}
	}
}

func (m *testMachine) Durable() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.saved) > 300*time.Millisecond {
		m.durable, m.saved = m.now, time.Now()
	}
	return m.durable.Index
}

func (m *testMachine) states() (now, durable state) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.now, m.durable
}

func (m *testMachine) Snapshot(w io.Writer) error {
	_, durable := m.states()
	_, err := w.Write(make([]byte, 3*wire.StreamChunk+1))
	if m.node.c.badSnapshots.Add(-1) >= 0 {
		return errors.New("broken off")
	}
	return errors.Join(err, binary.Write(w, binary.BigEndian, durable))
}

func (m *testMachine) Restore(r io.Reader) error {
	var s state
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	if _, err := binary.Decode(data[3*wire.StreamChunk+1:], binary.BigEndian, &s); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now, m.durable = s, s
	return nil
}

type testNode struct {
	format.Node
	c       *cluster
	key     format.PrivateKey
	dir     string
	durable state // the machine's part of the disk, while the node is down
	foreign bool  // that state is from another history, which the oracle does not follow
	machine *testMachine
	log     atomic.Pointer[Log] // nil while down
	waiting sync.Map
}

type cluster struct {
	t        testing.TB
	config   Config
	oracle   *oracle
	founders []format.Node
	serial   atomic.Uint64
	// badSnapshots is how many more snapshots will break off half way.
	badSnapshots atomic.Int64
	// slowHandshakes has each new connection take longer than dialTimeout over its first answer.
	slowHandshakes atomic.Bool

	mu    sync.Mutex
	nodes []*testNode
	cuts  map[[2]format.NodeID]bool // from, to
}

func newCluster(t testing.TB, size int, config Config) *cluster {
	c := &cluster{t: t, config: config, cuts: map[[2]format.NodeID]bool{}}
	c.oracle = &oracle{t: t, next: map[state]state{}, seen: map[uint64]bool{}}
	for range size {
		c.founders = append(c.founders, c.add().Node)
	}
	c.start(c.nodes...)
	c.settle(c.nodes...)
	return c
}

// add enrols a node. Its port stays open while it is down, so that no other
// test takes it.
func (c *cluster) add() *testNode {
	listener, err := faketime.Listen()
	if err != nil {
		c.t.Fatal(err)
	}
	id := format.NodeID(len(c.nodes))
	n := &testNode{c: c, key: format.NewPrivateKey([32]byte{byte(id), 1}), dir: filepath.Join(c.t.TempDir(), "log")}
	n.Node = format.Node{ID: id, Key: n.key.Public(), Addr: listener.Addr().String()}
	go wire.NewEndpoint(n.key, nil).Serve(context.Background(), listener, Services, func(conn *wire.Conn) {
		if l := n.log.Load(); l != nil {
			l.Serve(conn)
		}
	})
	c.t.Cleanup(func() {
		c.kill(n)
		listener.Close()
	})
	c.mu.Lock()
	c.nodes = append(c.nodes, n)
	c.mu.Unlock()
	c.announce()
	return n
}

func (c *cluster) all() []*testNode {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

func (c *cluster) members() (members []format.Node) {
	for _, n := range c.all() {
		members = append(members, n.Node)
	}
	return members
}

func (c *cluster) announce() {
	for _, n := range c.all() {
		if l := n.log.Load(); l != nil {
			l.SetMembers(c.members(), 0)
		}
	}
}

func (c *cluster) start(nodes ...*testNode) {
	for _, n := range nodes {
		n.open(c.config).SetMembers(c.members(), 0)
	}
}

func (n *testNode) open(config Config) *Log {
	n.machine = &testMachine{node: n, now: n.durable, durable: n.durable}
	config.Dir, config.Self, config.Founders, config.Machine = n.dir, n.ID, n.c.founders, n.machine
	machine := n.machine
	config.Digest = func() []byte {
		now, _ := machine.states()
		return now.Chain[:]
	}
	config.Endpoint = wire.NewEndpoint(n.key, n.dial)
	config.Logger = slog.New(slog.NewTextHandler(logWriter{n.c.t}, nil)).With("node", n.ID)
	l, err := Open(config)
	if err != nil {
		n.c.t.Fatal(err)
	}
	n.log.Store(l)
	return l
}

type logWriter struct{ t testing.TB }

func (w logWriter) Write(line []byte) (int, error) {
	if _, isTest := w.t.(*testing.T); isTest {
		w.t.Logf("%s", line[len("time=2006-01-02T"):])
	}
	return len(line), nil
}

// kill stops nodes without a word to the others.
func (c *cluster) kill(nodes ...*testNode) {
	for _, n := range nodes {
		if l := n.log.Swap(nil); l != nil {
			if l.ctx.Err() != nil {
				c.t.Errorf("node %d had stopped by itself", n.ID)
			}
			l.halt()
			_, n.durable = n.machine.states()
		}
	}
}

// An image is a copy of a node's disk. The zero image is an empty disk.
type image struct {
	dir     string
	durable state
}

func (n *testNode) backUp() image {
	dir := filepath.Join(n.c.t.TempDir(), "copy")
	if err := os.CopyFS(dir, os.DirFS(n.dir)); err != nil {
		n.c.t.Fatal(err)
	}
	return image{dir, n.durable}
}

func (n *testNode) putBack(old image) {
	err := os.RemoveAll(n.dir)
	if old.dir != "" {
		err = errors.Join(err, os.CopyFS(n.dir, os.DirFS(old.dir)))
	}
	if n.durable = old.durable; err != nil {
		n.c.t.Fatal(err)
	}
}

// cut holds back all that the nodes in from send to those in to.
func (c *cluster) cut(from, to []*testNode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range from {
		for _, b := range to {
			c.cuts[[2]format.NodeID{a.ID, b.ID}] = true
		}
	}
}

// isolate parts the nodes from the rest.
func (c *cluster) isolate(nodes ...*testNode) {
	c.cut(nodes, c.except(nodes...))
	c.cut(c.except(nodes...), nodes)
}

func (c *cluster) heal() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.cuts)
}

func (c *cluster) except(nodes ...*testNode) []*testNode {
	return slices.DeleteFunc(c.all(), func(n *testNode) bool { return slices.Contains(nodes, n) })
}

// A cuttable connection stalls during a cut and then delivers, as TCP does.
type cuttable struct {
	net.Conn
	c        *cluster
	from, to format.NodeID
	closed   atomic.Bool
	answered atomic.Bool
}

func (n *testNode) dial(ctx context.Context, addr string) (net.Conn, error) {
	nodes := n.c.all()
	to := nodes[slices.IndexFunc(nodes, func(n *testNode) bool { return n.Addr == addr })]
	conn, err := dial.TCP(ctx, addr)
	return &cuttable{Conn: conn, c: n.c, from: n.ID, to: to.ID}, err
}

func (k *cuttable) stall(from, to format.NodeID) {
	for !k.closed.Load() {
		k.c.mu.Lock()
		cut := k.c.cuts[[2]format.NodeID{from, to}]
		k.c.mu.Unlock()
		if !cut {
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func (k *cuttable) Write(b []byte) (int, error) {
	k.stall(k.from, k.to)
	return k.Conn.Write(b)
}

func (k *cuttable) Read(b []byte) (int, error) {
	n, err := k.Conn.Read(b)
	if !k.answered.Swap(true) && k.c.slowHandshakes.Load() {
		time.Sleep(dialTimeout + dialTimeout/5)
	}
	if k.stall(k.to, k.from); k.closed.Load() {
		return 0, net.ErrClosed
	}
	return n, err
}

func (k *cuttable) Close() error {
	k.closed.Store(true)
	return k.Conn.Close()
}

// try proposes a new item, and reports whether n applied it in time.
func (n *testNode) try(size int, limit time.Duration) bool {
	applied := newSignal()
	defer n.waiting.Delete(n.propose(size, applied))
	return raisedWithin(applied, limit)
}

// propose returns the serial number of a new item. applied is raised when n applies it.
func (n *testNode) propose(size int, applied signal) uint64 {
	serial := n.c.serial.Add(1)
	item := make([]byte, size)
	binary.BigEndian.PutUint64(item, serial)
	n.waiting.Store(serial, applied)
	if l := n.log.Load(); l != nil {
		l.Propose(item)
	}
	return serial
}

func raisedWithin(s signal, limit time.Duration) bool {
	select {
	case <-s:
		return true
	case <-time.After(limit):
		return false
	}
}

// save has n get count items ordered, one after another. A proposal may be lost, so it makes
// another after a while. If one turns out to have been only slow, it gives the next more time.
func (n *testNode) save(count, size int) {
	n.c.t.Helper()
	limit := 200*time.Millisecond + transferTime(size)
	for range count {
		late := newSignal()
		n.c.eventually(fmt.Sprintf("node %d saves", n.ID), func() bool {
			if len(late) > 0 {
				<-late
				limit *= 2
			}
			applied := newSignal()
			serial := n.propose(size, applied)
			if raisedWithin(applied, limit) {
				return true
			}
			n.waiting.Store(serial, late)
			return false
		})
	}
}

func (n *testNode) status() Status {
	if l := n.log.Load(); l != nil {
		return l.Status()
	}
	return Status{}
}

// load has every node propose until the returned function is called.
func (c *cluster) load() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, n := range c.all() {
		running.Go(func() {
			for ctx.Err() == nil {
				n.try(500, 50*time.Millisecond)
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	stop = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.t.Helper()
	for start := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(start) > patience {
			for _, n := range c.all() {
				c.t.Logf("node %d: %+v", n.ID, n.status())
			}
			c.t.Fatalf("timed out before: %s", what)
		}
	}
}

// settle waits until the nodes are ready and have all that anyone has applied.
func (c *cluster) settle(nodes ...*testNode) {
	c.t.Helper()
	tip := c.oracle.newest()
	for _, n := range nodes {
		c.eventually(fmt.Sprintf("node %d catches up", n.ID), func() bool { return n.status().Ready && n.hasApplied(tip) })
	}
}

func (n *testNode) hasApplied(s state) bool {
	now, _ := n.machine.states()
	return now.Index >= s.Index
}

func (c *cluster) leader() (leader *testNode) {
	c.t.Helper()
	c.eventually("there is a leader", func() bool {
		for _, leader = range c.all() {
			if s := leader.status(); s.Ready && s.Leader == leader.ID {
				return true
			}
		}
		return false
	})
	return leader
}

func (c *cluster) awaitVoters(n *testNode, ids ...format.NodeID) {
	c.t.Helper()
	c.eventually(fmt.Sprint("the voters are ", ids), func() bool { return slices.Equal(n.status().Voters, ids) })
}

func (n *testNode) ticks() int {
	l := n.log.Load()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		n.c.t.Fatalf("node %d has stopped by itself", n.ID)
	}
	return l.ticks
}

// stuck checks, for longer than a survey waits for stragglers, that none of the
// nodes saves or becomes ready, and that any that was ready stops being so.
func (c *cluster) stuck(nodes ...*testNode) {
	c.t.Helper()
	wasReady := map[*testNode]bool{}
	for _, n := range nodes {
		wasReady[n] = n.status().Ready
	}
	saved := newSignal()
	end := time.Now().Add(time.Duration(graceTicks)*tickInterval + 2*time.Second)
	// The nodes' own clock stands while the process does.
	endTick := nodes[0].ticks() + graceTicks
	for time.Now().Before(end) || nodes[0].ticks() <= endTick {
		for _, n := range nodes {
			n.propose(100, saved)
			time.Sleep(20 * time.Millisecond)
			ready := n.status().Ready
			if len(saved) > 0 || ready && !wasReady[n] {
				c.t.Fatalf("node %d went on when it had to wait", n.ID)
			}
			wasReady[n] = ready
		}
	}
	for n, ready := range wasReady {
		if ready {
			c.t.Fatalf("node %d is still ready", n.ID)
		}
	}
}
