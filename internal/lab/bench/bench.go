// Package bench sets up what a replay needs (a cluster, room for homes, the
// other shares), and runs a trace on Forkguard and on its peers.
package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/load"
	"forkguard.dev/forkguard/internal/lab/load/report"
	"forkguard.dev/forkguard/internal/lab/load/target"
	"forkguard.dev/forkguard/internal/lab/load/team"
	"forkguard.dev/forkguard/internal/lab/trace"
)

// A Config says what to run on. With none of Cluster, Admin and Meet, each run
// starts a cluster of its own.
type Config struct {
	load.Options // less the system, which is filled in

	Nodes   int
	Binary  string // the forkguard program; default the running one
	Work    string // where the nodes keep their data; default a temporary folder on disk
	Cluster string // the folder of a running local cluster
	Admin   string // or the home of an administrator of any cluster

	// Keep is a folder through which a run hands its tree and users to the next. That then started in 5 s, where
	// loading 12 million files had taken 213 (before sealing first was the default). It is off because the runs
	// then depend on each other, and need a running cluster. Set it for repeated runs on a large tree. See
	// journal/load-open-loop.md.
	Keep string

	Share, Shares int
	Meet          string // where share 0 listens

	PeerFaults string        // a program that carries out fault lines on a peer
	Delay      time.Duration // added to each round trip of a client that is far away
	// NoLeases has the clients take none, which shows what leases gain and cost; client.Options has the figures.
	// It is off so that a run measures the default. Turn it on for that comparison. See
	// journal/when-to-list-ahead.md.
	NoLeases bool
	Profiles string // a folder for CPU profiles of the replay
}

// A Peer is another system to run the same trace on.
type Peer struct {
	Name   string
	System target.System
	Note   string
}

// ParsePeer understands "etcd=HOST:PORT,..." and "NAME=DIRECTORY".
func (c Config) ParsePeer(text string) (Peer, error) {
	name, where, ok := strings.Cut(text, "=")
	if !ok || name == "" || where == "" {
		return Peer{}, fmt.Errorf("a peer is etcd=HOST:PORT,... or NAME=DIRECTORY, not %q", text)
	}
	if name == "etcd" {
		return Peer{name, target.Etcd{Addrs: strings.Split(where, ","), Dial: Delayed(c.Delay)}, "It verifies nothing, and cannot rename a directory."}, nil
	}
	_, err := os.ReadDir(where)
	return Peer{name, target.NewDirectory(where), "It verifies nothing. All users share one mount and its caches, and only writes are synced."}, err
}

// newName keeps one run's users and files apart from another's.
func newName() string { return "load-" + strings.ToLower(rand.Text()[:5]) }

// RunPeer replays src on a peer, in a new directory that it leaves behind.
func (c Config) RunPeer(ctx context.Context, src trace.Source, p Peer) (*report.Report, error) {
	plan, err := load.NewPlan(src, team.Alone(), "")
	if err != nil {
		return nil, err
	}
	c.System, c.Root = p.System, "/"+newName()
	if c.PeerFaults != "" {
		c.Servers = script(c.PeerFaults)
	}
	r, err := plan.Run(ctx, c.Options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", p.Name, err)
	}
	r.System = p.Name
	r.Note("%s", p.Note)
	return r, nil
}

// Run replays src on Forkguard.
func (c Config) Run(ctx context.Context, src trace.Source) (*report.Report, error) {
	t, err := c.meet(ctx)
	if err != nil {
		return nil, err
	}
	defer t.Close()
	homes, name, treeFile, err := c.belongings()
	if err != nil {
		return nil, err
	}
	if c.Keep == "" {
		defer os.RemoveAll(homes)
	}
	planned := c.Progress("planning", 0, new(atomic.Int64))
	plan, err := load.NewPlan(src, t, treeFile)
	if planned(); err != nil {
		return nil, err
	}
	if err := checkFileLimit(plan.Users()); err != nil {
		return nil, err
	}
	s, err := c.site(ctx, homes, plan)
	if err != nil {
		return nil, err
	}
	defer s.close()
	roots, err := team.Exchange(ctx, t, "/"+newName())
	if err != nil {
		return nil, err
	}
	if s.work == "" {
		c.Root = roots[0]
	}
	c.System = &target.Forkguard{Admin: s.admin, Homes: homes, Name: name + "-", Team: t, Dial: Delayed(c.Delay), NoLeases: c.NoLeases}
	if s.cluster != nil {
		c.Servers = s.cluster
		c.NodeStages = func() report.Stages { return nodeStages(s.cluster) }
	}
	profiles := profiler{dir: c.Profiles, cluster: s.cluster}
	if c.Profiles != "" {
		c.Profile = profiles.start
	}
	r, err := plan.Run(ctx, c.Options)
	if err != nil {
		return nil, errors.Join(append([]error{err}, s.crashes()...)...)
	}
	r.System, r.Nodes = "Forkguard", s.nodes
	for _, err := range append(s.crashes(), profiles.err) {
		if err != nil {
			r.Note("%v", err)
		}
	}
	c.describe(r, s, inMemory(homes))
	return r, nil
}

// belongings returns where the users' homes are, what they are called, and the
// file in which the tree is kept, if it is. Users are kept only with a tree, as
// a run that left none may have left them half enrolled.
func (c Config) belongings() (homes, name, treeFile string, err error) {
	if c.Keep == "" {
		homes, err = makeHomes()
		return homes, newName(), "", err
	}
	treeFile, link := filepath.Join(c.Keep, "tree"), filepath.Join(c.Keep, "homes")
	if _, err := os.Stat(treeFile); err == nil {
		name, err = os.Readlink(link)
		return filepath.Join(c.Keep, name), name, treeFile, err
	}
	name = newName()
	homes = filepath.Join(c.Keep, name)
	os.Remove(link)
	return homes, name, treeFile, cmp.Or(os.MkdirAll(homes, 0o700), os.Symlink(name, link))
}

func (c Config) describe(r *report.Report, s *site, homesInMemory bool) {
	if homesInMemory {
		r.Note("The users' homes were on a RAM disk, since real users do not share one disk.")
	}
	if s.work != "" && inMemory(s.work) {
		r.Note("The nodes' data was on a RAM disk, so their syncs were free. Choose a real disk with --work.")
	}
	if s.cluster == nil {
		r.Note("The nodes run elsewhere, so their CPU and memory were not measured.")
	}
	if c.Delay > 0 {
		r.Note("For %g%% of the users, %v was added to every round trip to a node.", 100*c.FarShare, c.Delay)
	}
}

func (c Config) meet(ctx context.Context) (*team.Team, error) {
	if c.Shares <= 1 {
		return team.Alone(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	if c.Share > 0 {
		return team.Join(ctx, c.Meet, c.Share, c.Shares)
	}
	l, err := net.Listen("tcp", c.Meet)
	if err != nil {
		return nil, err
	}
	return team.Host(ctx, l, c.Shares)
}

// A site is the cluster, as far as this share can reach it.
type site struct {
	cluster *cluster.Cluster // if it is on this machine
	work    string           // its folder, if it is this run's own
	admin   string
	nodes   int
}

func (c Config) site(ctx context.Context, homes string, plan *load.Plan) (s *site, err error) {
	s = &site{admin: c.Admin}
	switch {
	case c.Share > 0:
		return s, nil
	case c.Admin != "":
		s.nodes, err = countNodes(ctx, c.Admin)
		return s, err
	case c.Cluster != "":
		if s.cluster, err = cluster.Attach(c.Cluster); err == nil {
			err = plan.Fits(s.cluster.Nodes())
		}
	default:
		if err = plan.Fits(c.Nodes); err == nil {
			err = s.start(ctx, c, homes)
		}
	}
	if err != nil {
		s.close()
		return nil, err
	}
	s.admin, s.nodes = s.cluster.Home(s.cluster.Users()[0]), s.cluster.Nodes()
	return s, nil
}

func (s *site) start(ctx context.Context, c Config, homes string) (err error) {
	if s.work, err = os.MkdirTemp(cmp.Or(c.Work, diskDir()), "forkguard-load-"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	s.cluster, err = cluster.Up(ctx, cluster.Options{
		Dir: filepath.Join(s.work, "cluster"), Nodes: c.Nodes, Users: []string{"admin"}, UsersDir: homes, Binary: c.Binary, Temporary: true,
	})
	return err
}

func (s *site) close() {
	if s.work == "" {
		return
	}
	if s.cluster != nil {
		s.cluster.Down()
	}
	os.RemoveAll(s.work)
}

// crashes tells of nodes that are not running although every fault is healed.
func (s *site) crashes() (errs []error) {
	if s.cluster == nil {
		return nil
	}
	for n, pid := range s.cluster.Pids() {
		if pid == 0 {
			log, _ := os.ReadFile(s.cluster.NodePath(n, "log"))
			text := string(log)
			from := max(0, strings.LastIndex(text, "panic: "), strings.LastIndex(text, "fatal error: "))
			if from == 0 {
				from = max(0, len(text)-1000)
			}
			errs = append(errs, fmt.Errorf("node %d stopped by itself: %.2000s", n, text[from:]))
		}
	}
	return errs
}

func countNodes(ctx context.Context, home string) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	admin, err := client.Open(ctx, client.Options{Home: home})
	if err != nil {
		return 0, err
	}
	defer admin.Close(ctx)
	if _, err := admin.Stat(ctx, "/"); err != nil {
		return 0, err
	}
	return len(admin.Nodes(ctx)), nil
}
