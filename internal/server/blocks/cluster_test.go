package blocks

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A cluster is some stores on loopback, with disks that can lose power.
type cluster struct {
	testing.TB
	ctx         context.Context
	nodes       []*testNode
	members     atomic.Pointer[[]format.Node]
	placement   atomic.Pointer[blockrpc.Placement]
	timing      timing
	s3          *S3Config
	voters      func() []format.NodeID
	indexMemory int
	zones       int // if not 0, node N is in failure zone N mod zones
	newDisk     func() (vfs.FS, string)
}

type testNode struct {
	format.Node
	*Store
	endpoint  *wire.Endpoint
	fs        vfs.FS
	dir       string
	disks     []string
	ranBefore bool
	added     bool
	serving   atomic.Pointer[Store]
	cutOff    func() bool
	catchUp   func() error
	paused    sync.RWMutex // while held, the node reads nothing from its peers
}

func newKey() format.PrivateKey { return format.NewPrivateKey([32]byte(random(32))) }

func random(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	return b
}

func someBlocks(n, size int) (blocks [][]byte, names []format.Hash) {
	for range n {
		b := random(size)
		blocks, names = append(blocks, b), append(names, format.BlockHash(b))
	}
	return blocks, names
}

func newCluster(t testing.TB, size int, options ...func(*cluster)) *cluster {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	c := &cluster{TB: t, ctx: ctx, newDisk: func() (vfs.FS, string) { return vfs.NewCrashableMem(), "/blocks" }}
	c.timing = timing{ping: 250 * time.Millisecond, dead: time.Hour, repairGap: 20 * time.Millisecond, scrub: time.Hour, review: time.Hour, behind: time.Hour}
	for _, option := range options {
		option(c)
	}
	for range size {
		c.add()
	}
	return c
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) add() *testNode {
	l, err := faketime.Listen()
	c.must(err)
	key := newKey()
	n := &testNode{endpoint: wire.NewEndpoint(key, nil)}
	n.Node = format.Node{ID: format.NodeID(len(c.nodes)), Key: key.Public(), Addr: l.Addr().String()}
	n.FailureZone = c.zoneOf(n)
	n.fs, n.dir = c.newDisk()
	c.nodes = append(c.nodes, n)
	go n.endpoint.Serve(c.ctx, pausable{l, n}, Services, func(conn *wire.Conn) {
		if s := n.serving.Load(); s != nil {
			s.Serve(conn)
		}
	})
	c.start(n)
	c.Cleanup(func() { l.Close(); c.stop(n) })
	return n
}

func (c *cluster) start(n *testNode) {
	var err error
	n.Store, err = open(Config{Dir: n.dir, Disks: n.disks, Key: n.Node.Key, Self: n.ID, RanBefore: n.ranBefore, Added: n.added, Endpoint: n.endpoint, S3: c.s3, CutOff: n.cutOff, CatchUp: n.catchUp, Voters: c.voters, IndexMemory: c.indexMemory}, n.fs, c.timing)
	c.must(err)
	n.serving.Store(n.Store)
	c.announce()
}

func (c *cluster) announce() {
	var members []format.Node
	for _, n := range c.nodes {
		members = append(members, n.Node)
	}
	c.members.Store(&members)
	c.placement.Store(blockrpc.NewPlacement(members))
	for _, n := range c.nodes {
		n.SetMembers(members)
	}
}

func (c *cluster) stop(n *testNode) {
	if s := n.serving.Swap(nil); s != nil {
		s.Close()
	}
}

// cutPower stops the nodes at one instant, and drops what they had not synced.
func (c *cluster) cutPower(nodes ...*testNode) {
	for _, n := range nodes {
		n.fs = n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	}
	for _, n := range nodes {
		c.stop(n)
	}
}

func (c *cluster) client() *blockrpc.Client {
	client := blockrpc.NewClient(wire.NewEndpoint(newKey(), nil), func() []format.Node { return *c.members.Load() })
	c.Cleanup(func() { client.Close() })
	return client
}

// holders returns the running nodes that have h on disk.
func (c *cluster) holders(h format.Hash) (ids []format.NodeID) {
	for _, n := range c.nodes {
		if s := n.serving.Load(); s != nil && s.disk.Claim(h, time.Time{}) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// placed reports whether every block is on its three best running nodes alone.
func (c *cluster) placed(names []format.Hash) bool {
	for _, h := range names {
		var want []format.NodeID
		isAway := func(n *format.Node) bool { return n.State != format.NodeActive || c.nodes[n.ID].serving.Load() == nil }
		for _, n := range blockrpc.Owners(slices.DeleteFunc(c.placement.Load().Rank(h), isAway)) {
			want = append(want, n.ID)
		}
		if slices.Sort(want); !slices.Equal(want, c.holders(h)) {
			return false
		}
	}
	return true
}

func (c *cluster) eventually(what string, done func() bool) {
	c.Helper()
	for !done() {
		if c.ctx.Err() != nil {
			c.Fatalf("never happened: %s", what)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// A service is what a node's Store and a bulk.Client have in common.
type service interface {
	Put(context.Context, [][]byte) error
	Get(context.Context, format.Hash) ([]byte, error)
	Missing(context.Context, []format.Hash) ([]format.Hash, error)
}

func (c *cluster) wantBlocks(s service, blocks [][]byte) {
	c.Helper()
	for _, want := range blocks {
		if got, err := s.Get(c.ctx, format.BlockHash(want)); err != nil || !bytes.Equal(got, want) {
			c.Fatalf("got %d bytes, %v; want the block of %d", len(got), err, len(want))
		}
	}
}

func (c *cluster) wantMissing(s service, names, want []format.Hash) {
	c.Helper()
	if got, err := s.Missing(c.ctx, names); err != nil || !slices.Equal(got, want) {
		c.Fatalf("%d blocks are missing, %v; want %d", len(got), err, len(want))
	}
}

type pausable struct {
	net.Listener
	node *testNode
}

func (l pausable) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return pausableConn{conn, l.node}, err
}

type pausableConn struct {
	net.Conn
	node *testNode
}

func (c pausableConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.node.paused.RLock()
	defer c.node.paused.RUnlock()
	return n, err
}
