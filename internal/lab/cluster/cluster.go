// Package cluster runs a cluster on one machine, each node a process of its
// own, and breaks it on request. Everything is in one folder, which may be
// moved or copied while the nodes are stopped:
//
//	cluster.json     the nodes' addresses and the users
//	genesis          what the nodes start from
//	root-key         the root key, which every user's home remembers
//	recovery-key     the other one
//	cuts.json        the cuts in force, if any
//	users/NAME       a user's home
//	nodes/N/data     all that node N stores
//	nodes/N/key      its identity, which outlives a wipe
//	nodes/N/pid, log, lock
//	nodes/N/pprof    the address of its profiles, metrics and health checks
//	adversary/       the pid, log and lock of a hostile cluster's adversary
package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/server/blocks"
)

// Options describe a cluster. For one that exists, only Dir is needed.
type Options struct {
	Dir      string
	Nodes    int      // default 3
	Zones    int      // if not 0, node N is in failure zone N mod Zones
	Users    []string // default alice, bob and carol; the first administers
	UsersDir string   // default Dir/users
	Binary   string   // the forkguard program; default the running one
	// Hostile puts an adversary in front of the nodes, so that attacks can be tried; no gain was measured. It is
	// off because all clients' traffic then takes a detour through a proxy with the nodes' keys. Turn it on to
	// test or show attacks. See journal/hostile-server.md.
	Hostile bool
	Only    []int // start just these, and do not wait for them
	// Temporary nodes end when this process does, however it ends.
	// So a killed test leaves none behind; no gain was measured. It is off because the nodes of "dev up" must
	// outlive that command. Turn it on in tests and tools. No journal entry is about it; lab/README.md describes
	// the lab.
	Temporary bool
	// S3, if set, holds the blocks. campaign.Options says when to set it.
	S3 *blocks.S3Config
}

// A spec is what cluster.json holds.
type spec struct {
	Addrs    []string `json:"addrs"`
	Zones    int      `json:"zones,omitempty"`
	Users    []string `json:"users"`
	UsersDir string   `json:"users_dir,omitempty"`
	Hostile  *hideout `json:"hostile,omitempty"`
	Grown    bool     `json:"grown,omitempty"`
	Removed  []int    `json:"removed,omitempty"`

	S3 *blocks.S3Config `json:"s3,omitempty"`
}

// A Cluster is a handle on a cluster's folder. It is safe for concurrent use.
type Cluster struct {
	dir       string
	spec      spec
	binary    string
	temporary bool
	cutting   sync.Mutex
	skew      atomic.Int64 // in a node's process, how far its calendar is ahead
}

// Up creates a cluster, or starts those of its nodes that are not running, and
// returns when it is ready and every user is enrolled.
func Up(ctx context.Context, o Options) (*Cluster, error) {
	c, err := Attach(o.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return create(ctx, o)
	}
	if err != nil {
		return nil, err
	}
	if err := c.adopt(o); err != nil {
		return nil, err
	}
	if len(o.Only) > 0 {
		return c, each(c.withAdversary(o.Only), c.Start)
	}
	if err := each(c.withAdversary(c.all()), c.Start); err != nil {
		return nil, err
	}
	if err := c.Wait(ctx); err != nil {
		return nil, err
	}
	if err := c.enrol(ctx, o.Users); err != nil {
		return c, err
	}
	return c, c.rezone(ctx, o.Zones)
}

// Attach returns the cluster in dir, and starts nothing.
func Attach(dir string) (*Cluster, error) {
	c, err := at(dir)
	if err != nil {
		return nil, err
	}
	if err := c.load("cluster.json", &c.spec); err != nil {
		return nil, fmt.Errorf("%s holds no cluster: %w", dir, err)
	}
	return c, nil
}

func at(dir string) (c *Cluster, err error) {
	c = new(Cluster)
	if c.dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	c.binary, err = os.Executable()
	return c, err
}

// adopt takes from o what may differ from one start to the next.
func (c *Cluster) adopt(o Options) error {
	if o.Nodes != 0 && o.Nodes != c.Nodes() {
		return fmt.Errorf("the cluster in %s has %d nodes, not %d", o.Dir, c.Nodes(), o.Nodes)
	}
	if o.Zones < 0 || o.Zones > c.Nodes() {
		return fmt.Errorf("%d nodes cannot be in %d zones", c.Nodes(), o.Zones)
	}
	if o.Hostile && c.spec.Hostile == nil {
		return fmt.Errorf("the cluster in %s was not created hostile", o.Dir)
	}
	for _, n := range o.Only {
		if err := c.check(n); err != nil {
			return err
		}
	}
	if o.Binary != "" {
		c.binary = o.Binary
	}
	c.temporary = o.Temporary
	return checkUsers(o.Users)
}

func (c *Cluster) check(n int) error {
	if n < 0 || n >= c.Nodes() {
		return fmt.Errorf("there is no node %d: they count from 0 to %d", n, c.Nodes()-1)
	}
	return nil
}

// Down stops every node and ends every fault. The data stays.
func (c *Cluster) Down() error {
	return errors.Join(each(c.withAdversary(c.all()), c.Stop), c.reconnect())
}

// Dir returns the cluster's folder.
func (c *Cluster) Dir() string { return c.dir }

// Nodes returns the number of nodes.
func (c *Cluster) Nodes() int { return len(c.spec.Addrs) }

// Addr returns where clients find node n.
func (c *Cluster) Addr(n int) string { return c.spec.Addrs[n] }

// Users returns the enrolled users, the administrator first.
func (c *Cluster) Users() []string { return slices.Clone(c.spec.Users) }

// Home returns the folder of a user's device.
func (c *Cluster) Home(user string) string {
	if c.spec.UsersDir != "" {
		return filepath.Join(c.spec.UsersDir, user)
	}
	return filepath.Join(c.dir, "users", user)
}

const rootKeyFile = "root-key"

// RootKey returns the file of the root key.
func (c *Cluster) RootKey() string { return filepath.Join(c.dir, rootKeyFile) }

// NodePath returns the path of a file in node n's folder.
func (c *Cluster) NodePath(n int, name string) string {
	if n == adversary {
		return filepath.Join(c.dir, "adversary", name)
	}
	return filepath.Join(c.dir, "nodes", strconv.Itoa(n), name)
}

func (c *Cluster) all() []int {
	nodes := make([]int, c.Nodes())
	for n := range nodes {
		nodes[n] = n
	}
	return slices.DeleteFunc(nodes, func(n int) bool { return slices.Contains(c.spec.Removed, n) })
}

// each calls do for all the nodes at once.
func each(nodes []int, do func(n int) error) error {
	var g errgroup.Group
	for _, n := range nodes {
		g.Go(func() error { return do(n) })
	}
	return g.Wait()
}

func (c *Cluster) load(name string, v any) error {
	data, err := os.ReadFile(filepath.Join(c.dir, name))
	if err != nil {
		return err
	}
	return json.Unmarshal(data, v)
}

func (c *Cluster) store(name string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(c.dir, name), string(data))
}

// replaceFile writes a line of text so that no reader sees half of it.
func replaceFile(path, text string) error {
	temp := fmt.Sprintf("%s.%d", path, os.Getpid())
	if err := os.WriteFile(temp, []byte(text+"\n"), 0o644); err != nil {
		return err
	}
	return os.Rename(temp, path)
}
