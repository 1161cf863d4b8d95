//go:build linux

package main

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/lab/harm"
)

const (
	maxVoters = 5
	// recoveryLimit is how long a node may take to become ready once all is mended.
	recoveryLimit = time.Minute
)

// A node is one server. It is set up and run as docs/operating.md says.
type node struct {
	id        int
	name      string // KEY@HOST:PORT
	port      int
	dir       string
	namespace string   // the id of the process that keeps it
	join      []string // all nodes at the time when it was added
	process   *process
	disk      *harm.Disk // if the profile has loopDisks
	impaired  bool
	leaving   bool // it may have lost its vote, or not have one yet
	removed   bool
}

func (n *node) String() string { return fmt.Sprintf("node%d", n.id) }

// A cluster is used by one goroutine at a time.
type cluster struct {
	*run
	network   *network
	nodes     []*node
	disksFull bool
}

func (c *cluster) newNode() *node {
	n := &node{id: len(c.nodes), port: nodePort}
	n.dir = c.path("nodes", n.String())
	n.namespace = c.network.addNode(n.id)
	n.name = mustRun(c.program, "node", "init", n.dir, "--addr", fmt.Sprintf("%s:%d", nodeAddress(n.id), nodePort))
	if zone := c.zoneOf(n); zone != "" {
		n.name += "/" + zone
	}
	if c.profile.treeCache > 0 {
		n.limitTree(c.profile.treeCache)
	}
	if c.profile.ownDisks {
		n.mountOwnDisk()
	}
	if c.profile.loopDisks {
		n.disk = must(harm.NewDisk(n.dir+"/disk", n.dir+"/data", roomyDisk))
	}
	if c.profile.furtherDisks {
		for _, folder := range n.furtherDisks() {
			c.mountNewDisk(n, folder)
		}
	}
	c.nodes = append(c.nodes, n)
	go c.watch(n)
	return n
}

func (c *cluster) names() (names []string) {
	for _, n := range c.nodes {
		names = append(names, n.name)
	}
	return names
}

// found makes a file system on new nodes, and starts them.
func (c *cluster) found(size int) {
	for range size {
		c.newNode()
	}
	check(c.admin(append([]string{"found", "--user", "admin", "-o", c.path("genesis")}, c.names()...)...).err())
	c.start(c.nodes...)
	check(c.awaitReady(c.nodes...))
}

func (c *cluster) members() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.removed })
}

// except returns the members that are not among some nodes.
func (c *cluster) except(nodes ...*node) []*node {
	return slices.DeleteFunc(c.members(), func(n *node) bool { return slices.Contains(nodes, n) })
}

// tolerance is how many nodes can fail, whichever they are, with a majority of the voters left.
func (c *cluster) tolerance() int {
	voters := slices.DeleteFunc(c.members(), func(n *node) bool { return n.leaving })
	return (min(len(voters), maxVoters) - 1) / 2
}

// mark records that some nodes are impaired from now on, or no longer are.
func (c *cluster) mark(impaired bool, nodes ...*node) {
	for _, n := range nodes {
		n.impaired = impaired
	}
	count := len(slices.DeleteFunc(c.members(), func(n *node) bool { return !n.impaired }))
	hasMajority := count <= c.tolerance() || c.onlyOneZoneIsImpaired()
	standing := &Standing{Impaired: count, Majority: hasMajority, Full: c.disksFull, Retention: c.profile.retention}
	c.record.finish(c.record.begin(Op{Kind: Condition, Standing: standing}), OK, nil)
}

func (c *cluster) start(nodes ...*node) {
	c.say("start %v", nodes)
	for _, n := range nodes {
		args := []string{"-t", n.namespace, "-n", c.program, "node", "run", n.dir, "--listen", fmt.Sprintf(":%d", n.port),
			"--genesis", c.path("genesis"), "--monitor", fmt.Sprintf(":%d", monitorPort)}
		if c.profile.warmHistory > 0 {
			args = append(args, "--warm-history", c.profile.warmHistory.String())
		}
		if c.profile.furtherDisks {
			args = append(args, "--disks", strings.Join(n.furtherDisks(), ","))
		}
		if c.profile.fullJoin {
			n.join = c.names()
		}
		if n.join != nil {
			args = append(args, "--join", strings.Join(n.join, ","))
		}
		n.process = c.spawn(n.String(), child("nsenter", args...))
	}
	c.mark(false, nodes...)
}

func (c *cluster) kill(nodes ...*node) {
	c.say("kill %v", nodes)
	c.mark(true, nodes...)
	for _, n := range nodes { // so that none outlives another
		n.process.signal(syscall.SIGSTOP)
	}
	for _, n := range nodes {
		n.process.kill()
	}
}

func (c *cluster) stop(n *node) {
	c.say("stop %v", n)
	c.mark(true, n)
	n.process.stop(recoveryLimit)
}

func (c *cluster) pause(nodes ...*node) (resume func()) {
	c.say("pause %v", nodes)
	c.mark(true, nodes...)
	for _, n := range nodes {
		n.process.signal(syscall.SIGSTOP)
	}
	return func() {
		c.say("resume %v", nodes)
		for _, n := range nodes {
			n.process.signal(syscall.SIGCONT)
		}
		c.mark(false, nodes...)
	}
}

// cut drops packets, which impairs some nodes.
func (c *cluster) cut(how string, nodes []*node, rules ...string) (mend func()) {
	c.say("cut %v: %s", nodes, how)
	c.mark(true, nodes...)
	undo := c.network.drop(rules...)
	return func() {
		c.say("mend %v", nodes)
		undo()
		c.mark(false, nodes...)
	}
}

func addresses(nodes []*node) (all []string) {
	for _, n := range nodes {
		all = append(all, nodeAddress(n.id))
	}
	return all
}

// copyDisk keeps a copy of a node's disk as it is at one moment.
func (c *cluster) copyDisk(n *node) {
	resume := c.pause(n)
	time.Sleep(100 * ms) // for the writes that are under way
	check(os.RemoveAll(n.dir + "/old"))
	mustRun("cp", "-a", "--reflink=auto", n.dir+"/data", n.dir+"/old")
	resume()
}

// spoilDisk kills a node, and gives it the copy of its disk, or an empty one if there is none.
func (c *cluster) spoilDisk(n *node) {
	c.kill(n)
	check(os.RemoveAll(n.dir + "/data"))
	if os.Rename(n.dir+"/old", n.dir+"/data") == nil {
		c.say("%v has an old disk", n)
	} else {
		c.say("%v has an empty disk", n)
	}
}

// metrics returns a node's own figures, or nothing if it does not answer.
func (n *node) metrics() map[string]float64 {
	figures := map[string]float64{}
	monitor := http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := monitor.Get(fmt.Sprintf("http://%s:%d/metrics", nodeAddress(n.id), monitorPort))
	if err != nil {
		return figures
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	for line := range strings.Lines(string(text)) {
		if rest, ok := strings.CutPrefix(line, "forkguard_node_"); ok {
			name, value, _ := strings.Cut(strings.TrimSpace(rest), " ")
			figures[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return figures
}

// those returns the unimpaired members that give a figure as 1.
func (c *cluster) those(figure string) []*node {
	return slices.DeleteFunc(c.members(), func(n *node) bool { return n.impaired || n.metrics()[figure] != 1 })
}

// leader waits a little for one. Failing that it returns any unimpaired node.
func (c *cluster) leader() *node {
	var leaders []*node
	if await(3*time.Second, func() bool { leaders = c.those("leader"); return len(leaders) > 0 }) {
		return leaders[0]
	}
	return pick(c.rng, slices.DeleteFunc(c.members(), func(n *node) bool { return n.impaired }))
}

// awaitReady gives nodes a minute to become ready. One that replays a long log has
// another for as long as it gains on the others, up to five in all.
func (c *cluster) awaitReady(nodes ...*node) error {
	for _, n := range nodes {
		ready := func() bool { return n.metrics()["ready"] == 1 }
		backlog := math.Inf(1)
		for minutes := 1; !await(recoveryLimit, func() bool { return ready() || !n.process.running() }); minutes++ {
			unapplied := n.metrics()["unapplied_entries"]
			if unapplied == 0 || unapplied >= backlog || minutes == 5 {
				return fmt.Errorf("%v is not ready after %d min:\n%s", n, minutes, c.admin("--timeout", "3s", "cluster", "status").out)
			}
			backlog = unapplied
		}
		if !n.process.running() {
			return fmt.Errorf("%v has ended", n)
		}
	}
	return nil
}

// awaitRepair returns once no block has been copied for three seconds, and no node
// says that any is short of copies. Only then may another disk be lost.
func (c *cluster) awaitRepair() error {
	var copied float64
	quietSince := time.Now()
	repaired := await(recoveryLimit, func() bool {
		var sum, unsettled float64
		for _, n := range c.members() {
			figures := n.metrics()
			sum += figures["blocks_copied_total"]
			unsettled += figures["blocks_unsettled"]
		}
		if sum != copied || unsettled > 0 {
			copied, quietSince = sum, time.Now()
		}
		return time.Since(quietSince) > 3*time.Second
	})
	if !repaired {
		return fmt.Errorf("blocks are still being repaired after %v", recoveryLimit)
	}
	return nil
}

// await reports whether a condition came true within a time.
func await(limit time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(100 * ms) {
		if condition() {
			return true
		}
	}
	return false
}
