package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/lab/netcut"
)

// Faults are the things that Fault can do to a node.
var Faults = []string{"kill", "pause", "cut", "slow", "wipe"}

// Fault does one of Faults to a node, and returns which node that was. who is
// a number, "leader", or "any" of the nodes that have no fault yet. A node that
// is cut can reach neither the other nodes nor clients.
func (c *Cluster) Fault(ctx context.Context, op, who string) (int, error) {
	n, err := c.pick(ctx, who)
	if err != nil {
		return 0, err
	}
	switch op {
	case "kill":
		return n, c.kill(n)
	case "pause":
		c.pause(n)
		return n, nil
	case "cut":
		return n, c.cut(cuts{Isolated: []int{n}})
	case "slow":
		return n, c.cut(cuts{Slow: []int{n}})
	case "wipe":
		if err := c.kill(n); err != nil {
			return n, err
		}
		data := c.NodePath(n, "data")
		return n, errors.Join(os.RemoveAll(data), os.Mkdir(data, 0o700))
	}
	return n, fmt.Errorf("unknown fault %q", op)
}

func (c *Cluster) pick(ctx context.Context, who string) (int, error) {
	switch who {
	case "leader":
		return c.Leader(ctx)
	case "any":
		if sound := c.sound(); len(sound) > 0 {
			return sound[rand.N(len(sound))], nil
		}
		return 0, errors.New("every node has a fault already")
	}
	n, err := strconv.Atoi(who)
	if err != nil {
		return 0, fmt.Errorf("%q is not a node's number, leader or any", who)
	}
	return n, c.check(n)
}

// Silence holds up all that the nodes in from send to those in to. Traffic the
// other way, and with clients, goes on.
func (c *Cluster) Silence(from, to []int) error {
	var more cuts
	for _, a := range from {
		for _, b := range to {
			if err := errors.Join(c.check(a), c.check(b)); err != nil {
				return err
			}
			more.Silent = append(more.Silent, [2]int{a, b})
		}
	}
	return c.cut(more)
}

// Partition parts two sets of nodes from each other. Clients still reach all.
func (c *Cluster) Partition(a, b []int) error { return errors.Join(c.Silence(a, b), c.Silence(b, a)) }

// Repartition is Partition in place of all the cuts in force, with no moment
// between the two in which traffic could slip through.
func (c *Cluster) Repartition(a, b []int) error {
	only := cuts{replace: true}
	for _, x := range a {
		for _, y := range b {
			only.Silent = append(only.Silent, [2]int{x, y}, [2]int{y, x})
		}
	}
	return c.cut(only)
}

// SetClocks makes the calendars of some nodes jump ahead of the true one, or
// behind it, and sets the others right. Heal sets them all right.
func (c *Cluster) SetClocks(ahead map[int]time.Duration) error { return c.cut(cuts{Clocks: ahead}) }

// Heal reconnects, resumes and restarts every node. It does not Wait.
func (c *Cluster) Heal(context.Context) error {
	if err := c.reconnect(); err != nil {
		return err
	}
	return each(c.withAdversary(c.all()), func(n int) error {
		c.Signal(n, syscall.SIGCONT)
		return c.Start(n)
	})
}

// cuts is what cuts.json holds. Nodes read it at the start and on cutSignal.
type cuts struct {
	Isolated []int    `json:"isolated"`
	Slow     []int    `json:"slow,omitempty"`
	Silent   [][2]int `json:"silent"` // from, to
	// Clocks says how far nodes' calendars are ahead of the true one.
	Clocks  map[int]time.Duration `json:"clocks,omitempty"`
	replace bool
}

const (
	cutsFile  = "cuts.json"
	cutSignal = syscall.SIGUSR1
)

func (c *Cluster) cuts() (all cuts) {
	c.load(cutsFile, &all) // no file, no cuts
	return all
}

func (c *Cluster) cut(more cuts) error {
	c.cutting.Lock()
	defer c.cutting.Unlock()
	var all cuts
	if !more.replace {
		all = c.cuts()
	}
	all.Isolated, all.Silent = append(all.Isolated, more.Isolated...), append(all.Silent, more.Silent...)
	all.Slow = append(all.Slow, more.Slow...)
	if more.Clocks != nil {
		all.Clocks = more.Clocks
	}
	if err := c.store(cutsFile, all); err != nil {
		return err
	}
	c.announceCuts()
	return nil
}

func (c *Cluster) reconnect() error {
	c.cutting.Lock()
	defer c.cutting.Unlock()
	err := os.Remove(filepath.Join(c.dir, cutsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	c.announceCuts()
	return err
}

// announceCuts returns when every node that can has put the cuts in force. A
// node says so by removing a file.
func (c *Cluster) announceCuts() {
	each(c.all(), func(n int) error {
		unread := c.NodePath(n, "cuts-unread")
		os.WriteFile(unread, nil, 0o644)
		defer os.Remove(unread)
		c.Signal(n, cutSignal)
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
			pid := c.pid(n)
			if _, err := os.Stat(unread); err != nil || pid == 0 || paused(pid) {
				break
			}
		}
		return nil
	})
}

// applyCuts is node n's side of announceCuts.
func (c *Cluster) applyCuts(n int, network *netcut.Network) {
	all := c.cuts()
	var now Cluster // nodes may have been added
	c.load("cluster.json", &now.spec)
	own := netcut.Cuts{All: slices.Contains(all.Isolated, n), Slow: slices.Contains(all.Slow, n)}
	for _, link := range all.Silent {
		switch n {
		case link[0]:
			own.To = append(own.To, now.realAddr(link[1]))
		case link[1]:
			own.From = append(own.From, now.realAddr(link[0]))
		}
	}
	network.Set(own)
	c.skew.Store(int64(all.Clocks[n]))
	os.Remove(c.NodePath(n, "cuts-unread"))
}
