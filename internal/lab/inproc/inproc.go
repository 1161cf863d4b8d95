// Package inproc runs a real cluster inside a test's process: real nodes, with
// real disks and loopback sockets, and a home for each user. Inside
// faketime.Test the sockets are in memory.
package inproc

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/lab/netcut"
	"forkguard.dev/forkguard/internal/server/blocks"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/frontend"
	"forkguard.dev/forkguard/internal/server/node"
)

// patience is how long setting up or shutting down may take on a busy machine.
const patience = 2 * time.Minute

func init() { cold.PrepareCodecs() }

// A Cluster lasts until its test ends. Its methods fail the test on an error.
type Cluster struct {
	// Genesis is what the nodes were started from.
	Genesis []byte
	// TreeMemory is that of node.Config, for the nodes that are started from now on.
	TreeMemory int
	// WarmFor and S3 are the same.
	WarmFor time.Duration
	S3      *blocks.S3Config

	t     testing.TB
	dir   string
	admin string

	mu      sync.Mutex
	infos   []client.NodeInfo
	nodes   []*node.Node // nil while stopped
	clients map[string]*client.Client
	links   []netcut.Network // by node, of the connections that it dials; nil unless StartCuttable made the cluster
	skews   sync.Map         // how far a node's or a user's clock is off, or where it stands, by number or name
}

// Start returns a cluster that is ready, with the users enrolled. The first is
// the administrator. With none given, there are alice, bob and carol.
func Start(t testing.TB, nodes int, users ...string) *Cluster {
	t.Helper()
	return start(t, nodes, users, func(*Cluster) {})
}

// StartCooling is Start for a cluster whose history becomes cold within seconds. s3 may be nil.
func StartCooling(t testing.TB, nodes int, s3 *blocks.S3Config) *Cluster {
	t.Helper()
	return start(t, nodes, nil, func(c *Cluster) {
		c.WarmFor = 200 * time.Millisecond
		c.S3 = s3
	})
}

// start calls founded before any node runs.
func start(t testing.TB, nodes int, users []string, founded func(*Cluster)) *Cluster {
	t.Helper()
	if len(users) == 0 {
		users = []string{"alice", "bob", "carol"}
	}
	c := &Cluster{t: t, dir: t.TempDir(), admin: users[0], clients: map[string]*client.Client{}}
	t.Cleanup(c.close)
	var listeners []net.Listener
	for range nodes {
		listeners = append(listeners, c.prepareNode())
	}
	_, err := client.NewDevice(c.Home(c.admin), c.admin, "test", nil)
	c.must(err)
	first := client.FirstRootKeys{File: c.RootKey(), RecoveryFile: c.RecoveryKey()}
	c.Genesis, err = client.Found(t.Context(), client.Options{Home: c.Home(c.admin), RootKeys: client.RootKeys{First: first}}, c.infos)
	c.must(err)
	founded(c)
	for i, l := range listeners {
		c.start(i, l)
	}
	c.Enrol(users[1:]...)
	c.CloseClient(c.admin) // so that the test may open the home in its own way
	return c
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// prepareNode gives the next node a key and a port.
func (c *Cluster) prepareNode() net.Listener {
	key, err := node.Init(c.NodeDir(len(c.infos)))
	c.must(err)
	l, err := loopback.Listen()
	c.must(err)
	c.infos, c.nodes = append(c.infos, client.NodeInfo{Key: key, Addr: l.Addr().String()}), append(c.nodes, nil)
	return l
}

func (c *Cluster) start(i int, l net.Listener) {
	var all []format.Node
	for id, info := range c.infos {
		all = append(all, format.Node{ID: format.NodeID(id), Key: info.Key, Addr: info.Addr})
	}
	n, err := node.Start(node.Config{
		KeyFile: filepath.Join(c.NodeDir(i), "key"), DataDir: filepath.Join(c.NodeDir(i), "data"),
		Genesis: c.Genesis, Listener: l, Join: all, Clock: c.clock(i), TreeMemory: c.TreeMemory, WarmFor: c.WarmFor, S3: c.S3,
		Dial: c.dialer(i),
	})
	c.must(err)
	c.nodes[i] = n
}

// AddNode admits one more node, starts it, and returns its number.
func (c *Cluster) AddNode() int {
	c.t.Helper()
	admin := c.Client(c.admin)
	c.mu.Lock()
	defer c.mu.Unlock()
	i := len(c.infos)
	l := c.prepareNode()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_, err := admin.AddNode(ctx, c.infos[i])
	c.must(err)
	c.start(i, l)
	return i
}

// Stats returns the figures of node i, which must be running.
func (c *Cluster) Stats(i int) node.Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i].Stats()
}

// Header returns that of the newest epoch at node i, which must be running.
func (c *Cluster) Header(i int) format.Header {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i].Frontend().Ledger.History.Tip().Header
}

// ReportLag has node i hear of a device that replays next to nothing. That counts for a few seconds.
func (c *Cluster) ReportLag(i int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[i].Frontend().HearLag(frontend.Lag{BytesPerSecond: 1})
}

// SetNodeClock puts node i's calendar ahead of the true one, or behind it.
func (c *Cluster) SetNodeClock(i int, ahead time.Duration) { c.skews.Store(i, ahead) }

// HoldNodeClock has node i's calendar stand still at a time.
func (c *Cluster) HoldNodeClock(i int, at time.Time) { c.skews.Store(i, at) }

// SetUserClock is SetNodeClock for the client that Client returns.
func (c *Cluster) SetUserClock(user string, ahead time.Duration) { c.skews.Store(user, ahead) }

func (c *Cluster) clock(owner any) func() time.Time {
	return func() time.Time {
		stored, _ := c.skews.Load(owner)
		if held, ok := stored.(time.Time); ok {
			return held
		}
		ahead, _ := stored.(time.Duration)
		return time.Now().Add(ahead)
	}
}

// NodeDir returns the folder of node i, which holds "key" and "data".
func (c *Cluster) NodeDir(i int) string { return filepath.Join(c.dir, "nodes", fmt.Sprint(i)) }

// Home returns a user's home.
func (c *Cluster) Home(user string) string { return filepath.Join(c.dir, "users", user) }

// RootKey returns the file of the root key. The first administrator's home remembers it, and
// every client that Client returns has it at hand.
func (c *Cluster) RootKey() string { return filepath.Join(c.dir, "root-key") }

// RecoveryKey returns the file of the other root key.
func (c *Cluster) RecoveryKey() string { return filepath.Join(c.dir, "recovery-key") }

// Enrol adds users, each with one device named "test".
func (c *Cluster) Enrol(users ...string) {
	c.t.Helper()
	admin := c.Client(c.admin)
	requests := make([]client.Request, len(users))
	for i, user := range users {
		var err error
		requests[i], err = client.NewDevice(c.Home(user), user, "test", nil)
		c.must(err)
		c.must(client.Accept(c.Home(user), admin.Invitation()))
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	c.must(admin.Enrol(ctx, requests...))
}

// Client returns the user's client, and opens it if need be.
func (c *Cluster) Client(user string) *client.Client {
	c.t.Helper()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.clients[user] == nil {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		opened, err := client.Open(ctx, client.Options{Home: c.Home(user), Clock: c.clock(user), RootKeys: client.RootKeys{Files: []string{c.RootKey()}}})
		c.must(err)
		c.clients[user] = opened
	}
	return c.clients[user]
}

// CloseClient seals the user's work and frees its home.
func (c *Cluster) CloseClient(user string) {
	c.t.Helper()
	c.mu.Lock()
	open := c.clients[user]
	delete(c.clients, user)
	c.mu.Unlock()
	if open != nil {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		c.must(open.Close(ctx))
	}
}

// Stop stops node i, unless it is stopped.
func (c *Cluster) Stop(i int) {
	c.t.Helper()
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := c.nodes[i]; n != nil {
		c.nodes[i] = nil
		c.must(n.Close())
	}
}

// Restart starts node i again on its port and its disk, and does not wait for
// it to be ready.
func (c *Cluster) Restart(i int) {
	c.t.Helper()
	c.Stop(i)
	c.mu.Lock()
	defer c.mu.Unlock()
	l, err := loopback.ListenAgain(c.infos[i].Addr)
	c.must(err)
	c.start(i, l)
}

// close seals nothing: the test may have left the servers down, or an alarm.
func (c *Cluster) close() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	for _, open := range c.clients {
		open.Close(ctx)
	}
	for i := range c.nodes {
		c.Stop(i)
	}
}
