package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/hostile"
	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/lab/netcut"
	"forkguard.dev/forkguard/internal/ops/serve"
	"forkguard.dev/forkguard/internal/server/node"
)

// In a hostile cluster one more process listens on the addresses that clients
// know. It is started and stopped like a node, under this number.
const (
	adversary = -1
	// AdversaryArg stands for that number on the command line.
	AdversaryArg = "adversary"
)

// A hideout holds the addresses that clients do not know.
type hideout struct {
	Nodes  []string `json:"nodes"`
	Doors  []string `json:"doors"`
	Orders string   `json:"orders"`
}

func (c *Cluster) makeHideout() error {
	n := c.Nodes()
	addrs, err := freeAddrs(2*n + 1)
	if err != nil {
		return err
	}
	c.spec.Hostile = &hideout{addrs[:n], addrs[n : 2*n], addrs[2*n]}
	return os.MkdirAll(c.NodePath(adversary, ""), 0o700)
}

func (c *Cluster) withAdversary(nodes []int) []int {
	if c.spec.Hostile == nil {
		return nodes
	}
	return append(slices.Clip(nodes), adversary)
}

// realAddr returns where node n listens.
func (c *Cluster) realAddr(n int) string {
	if c.spec.Hostile == nil {
		return c.Addr(n)
	}
	return c.spec.Hostile.Nodes[n]
}

// Adversary returns what takes orders to attack. Unless the cluster is hostile,
// they all fail.
func (c *Cluster) Adversary() hostile.Remote {
	if c.spec.Hostile == nil {
		return ""
	}
	return hostile.Remote(c.spec.Hostile.Orders)
}

// runBetrayed runs an ordinary node with a door for the adversary beside it.
// It reaches the other nodes directly.
func (c *Cluster) runBetrayed(ctx context.Context, n int, config node.Config, network *netcut.Network, mux *http.ServeMux, started io.Writer) error {
	config.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		if peer := slices.Index(c.spec.Addrs, addr); peer >= 0 {
			addr = c.realAddr(peer)
		}
		return network.Dial(ctx, addr)
	}
	key, err := node.ReadKey(config.KeyFile)
	if err != nil {
		return err
	}
	door, err := loopback.ListenAgain(c.spec.Hostile.Doors[n])
	if err != nil {
		return err
	}
	defer door.Close()
	fmt.Fprintln(started, "listening")
	running, err := node.Start(config)
	if err != nil {
		return err
	}
	go hostile.ServeDoor(ctx, network.Listener(door), key, running.Frontend)
	return serve.Started(ctx, running, config, mux)
}

// RunAdversary makes this process the cluster's adversary, until ctx ends or
// the cluster's folder is gone. It writes a line to started once it listens.
// If it is temporary, so is any node that it restarts.
func (c *Cluster) RunAdversary(ctx context.Context, temporary bool, started io.Writer) error {
	c.temporary = temporary
	if c.spec.Hostile == nil {
		return errors.New("the cluster is not hostile")
	}
	if err := c.claim(adversary); err != nil {
		return err
	}
	config, err := c.loot()
	if err != nil {
		return err
	}
	server, err := hostile.Serve(ctx, config)
	if err != nil {
		return err
	}
	orders, err := loopback.ListenAgain(c.spec.Hostile.Orders)
	if err != nil {
		return err
	}
	go http.Serve(orders, server.Handler())
	fmt.Fprintln(started, "listening")
	// Scripts know only of the nodes' pids, and may leave this process behind.
	for ; err == nil && ctx.Err() == nil; _, err = os.Stat(c.NodePath(adversary, "lock")) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
	return err
}

// loot gathers the nodes' keys and addresses.
func (c *Cluster) loot() (config hostile.Config, err error) {
	config.Accomplice = func(user string) (format.PrivateKey, error) { return home.Dir(c.Home(user)).Key(nil) }
	config.Crash = func(ctx context.Context) error {
		n, err := c.Fault(ctx, "kill", "leader")
		if err != nil {
			return err
		}
		return c.Start(n)
	}
	if config.Genesis, err = os.ReadFile(filepath.Join(c.dir, "genesis")); err != nil {
		return config, err
	}
	for n := range c.Nodes() {
		stolen := hostile.Node{Addr: c.realAddr(n), Door: c.spec.Hostile.Doors[n]}
		if stolen.Key, err = node.ReadKey(c.NodePath(n, "key")); err != nil {
			return config, err
		}
		if stolen.Public, err = loopback.ListenAgain(c.Addr(n)); err != nil {
			return config, err
		}
		config.Nodes = append(config.Nodes, stolen)
	}
	return config, nil
}
