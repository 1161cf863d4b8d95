// Package hostile is an adversary that holds every node's key. It stands
// between the clients and an honest cluster, and passes everything on until it
// is told to attack. Then it rewrites or withholds what its victims are sent,
// or serves them from a branch of its own. spec/attacks.md lists the attacks.
package hostile

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/backup"
)

// A Node is a real one, and the place where the adversary poses as it.
type Node struct {
	Key        format.PrivateKey
	Public     net.Listener // where clients look for it
	Addr, Door string       // where it really listens, and where ServeDoor does
}

// Config is what the adversary has in its hands.
type Config struct {
	Genesis []byte
	Nodes   []Node
	// Accomplice returns the key of a user's device, if that user is to help.
	Accomplice func(user string) (format.PrivateKey, error)
	// Crash kills a real node and starts it again.
	Crash func(context.Context) error
}

// A Server is a running adversary.
type Server struct {
	config Config
	nodes  []*node
	blocks *blockrpc.Client
	ctx    context.Context

	copying sync.Mutex
	mirror  *branch.Branch
	source  int // the node to copy from

	starting sync.Mutex // one attack is set up at a time

	mu      sync.Mutex
	targets map[format.PublicKey]target
	links   map[*link]struct{}
	plots   []*plot
}

// A target is how one device is treated. The zero value is honestly.
type target struct {
	branch *branch.Branch // nil for the real cluster
	forker *plot          // that put it there
	plots  []*plot
	held   chan struct{} // if not nil, it is kept waiting until this is closed
}

type node struct {
	Node
	endpoint *wire.Endpoint
}

func (n *node) dial(ctx context.Context, addr string, s wire.Service) (*wire.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return n.endpoint.Dial(ctx, addr, n.Key.Public(), s)
}

// Serve starts an adversary, which runs until ctx ends.
func Serve(ctx context.Context, c Config) (*Server, error) {
	s := &Server{config: c, ctx: ctx, targets: map[format.PublicKey]target{}, links: map[*link]struct{}{}}
	var genesis format.Genesis
	err := codec.Decode(c.Genesis, &genesis)
	if err == nil {
		s.mirror, err = branch.New(&genesis.Amendment, c.Nodes[0].Key)
	}
	if err != nil {
		return nil, fmt.Errorf("the genesis: %w", err)
	}
	var inner []format.Node
	for i, n := range c.Nodes {
		s.nodes = append(s.nodes, &node{n, wire.NewEndpoint(n.Key, nil)})
		inner = append(inner, format.Node{ID: format.NodeID(i), Key: n.Key.Public(), Addr: n.Addr})
	}
	s.blocks = blockrpc.NewClient(s.nodes[0].endpoint, func() []format.Node { return inner })
	context.AfterFunc(ctx, func() { s.blocks.Close() })
	for _, n := range s.nodes {
		context.AfterFunc(ctx, func() { n.Public.Close() })
		go n.endpoint.Serve(ctx, n.Public, []wire.Service{wire.Session, wire.Archive, blockrpc.Service, backup.Service}, func(conn *wire.Conn) { s.serve(n, conn) })
	}
	return s, nil
}

// serve connects a client to the node that it asked for. Even a client on a
// branch gets that far, so that it feels what befalls the node.
func (s *Server) serve(n *node, conn *wire.Conn) {
	l := &link{server: s, client: conn, device: s.deviceOf(conn), asked: map[uint64]*wire.Request{}, updates: map[uint32]bool{}}
	s.enter(l)
	defer s.leave(l)
	addr := n.Door
	if conn.Service == blockrpc.Service || conn.Service == backup.Service {
		addr = n.Addr
	}
	var err error
	if l.real, err = n.dial(s.ctx, addr, conn.Service); err != nil {
		return
	}
	defer l.real.Close()
	switch {
	case conn.Service == blockrpc.Service:
		l.relay(l.real.Send, l.passBlock)
	case conn.Service == backup.Service:
		l.relay(l.real.Send, conn.Send)
	case l.real.Send(0, identityOf(conn)) != nil:
	case conn.Service == wire.Session:
		l.serveSession()
	case l.branch != nil:
		l.serveArchive()
	default:
		l.relay(l.real.Send, conn.Send)
	}
}

// enter gives a link its device's treatment, which is fixed while it lasts.
func (s *Server) enter(l *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for l.target = s.targets[l.device]; l.held != nil; l.target = s.targets[l.device] {
		s.mu.Unlock()
		<-l.held
		s.mu.Lock()
	}
	s.links[l] = struct{}{}
}

func (s *Server) leave(l *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.links, l)
}

// treat changes how devices are treated, and hangs up on them.
func (s *Server) treat(change func(format.PublicKey, *target), devices ...format.PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	changed := make(map[format.PublicKey]bool, len(devices))
	for _, key := range devices {
		t := s.targets[key]
		change(key, &t)
		s.targets[key], changed[key] = t, true
	}
	for l := range s.links {
		if changed[l.device] {
			l.client.Close()
		}
	}
}

// reroute has a device's next connections go to a branch, or to the real cluster
// if b is nil, as the last act of a plot against it. It reports false if that
// plot is over already.
func (s *Server) reroute(p *plot, device format.PublicKey, b *branch.Branch) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.targets[device]
	i := slices.Index(t.plots, p)
	if i >= 0 {
		t.branch, t.forker, t.plots = b, p, slices.Delete(slices.Clone(t.plots), i, i+1)
		s.targets[device] = t
	}
	return i >= 0
}

// move reroutes a device, and hangs up on it.
func (s *Server) move(p *plot, device format.PublicKey, b *branch.Branch) {
	if s.reroute(p, device, b) {
		s.treat(func(format.PublicKey, *target) {}, device)
	}
}

func (s *Server) target(device format.PublicKey) target {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.targets[device]
}

// Stop ends all attacks. Victims who were on a branch will find out.
func (s *Server) Stop() {
	s.starting.Lock()
	defer s.starting.Unlock()
	s.mu.Lock()
	var victims []format.PublicKey
	for key, t := range s.targets {
		if t.branch != nil || len(t.plots) > 0 {
			victims = append(victims, key)
		}
	}
	s.mu.Unlock()
	s.treat(func(_ format.PublicKey, t *target) { *t = target{} }, victims...)
}
