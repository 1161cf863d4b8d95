//go:build linux

package main

import (
	"slices"
	"strconv"
	"sync"
	"time"
)

// A scenario harms the cluster, and then mends all that it did. Unless its comment
// says otherwise it stays within what the documents say a cluster rides out.
type scenario func(*conductor)

var scenarios = map[string]scenario{
	"calm":             func(c *conductor) { c.wait(5, 10) },
	"kill":             (*conductor).killSome,
	"pause":            (*conductor).pauseSome,
	"cut":              (*conductor).cutSome,
	"one-way":          (*conductor).cutOneWay,
	"broken-link":      (*conductor).breakLink,
	"overlap":          (*conductor).overlap,
	"no-majority":      (*conductor).loseMajority,
	"kill-all":         (*conductor).killAll,
	"rolling-restart":  (*conductor).rollingRestart,
	"empty-disk":       (*conductor).emptyDisk,
	"old-disk":         (*conductor).oldDisk,
	"move":             (*conductor).moveDuringFault,
	"lose-membership":  (*conductor).loseMembership,
	"wiped-leader":     (*conductor).electWipedNode,
	"idle-holder":      (*conductor).cutIdleHolder,
	"lease-restart":    (*conductor).restartUnderLease,
	"rekey":            (*conductor).rekey,
	"resize":           (*conductor).resize,
	"resize-kill":      (*conductor).resizeWhileKilling,
	"resize-lose-disk": (*conductor).resizeWhileLosingDisk,
	"flood":            (*conductor).flood,
	"flood-slow-link":  (*conductor).floodSlowLink,
	"stutter":          (*conductor).stutterSome,
	"stutter-all":      (*conductor).stutterAll,
	"surge":            (*conductor).surge,
	"overload":         (*conductor).overload,
	"absence":          (*conductor).absence,
	"one-down":         (*conductor).crashWithOneDown,
	"cut-owners":       (*conductor).cutOwners,
	"kill-zone":        (*conductor).killZone,
	"cut-zone":         (*conductor).cutZone,
	"destroy-zone":     (*conductor).destroyZone,
	"add-silent":       (*conductor).addSilentNodes,
	"wipe-founder":     (*conductor).growAndWipeFounder,
	"replace-disks":    (*conductor).replaceFilledDisks,
	"replace-busy":     (*conductor).replaceBusyDisks,
	"fill-disks":       (*conductor).fillDisks,
	"power-loss":       (*conductor).losePower,
	"power-and-disk":   (*conductor).losePowerAndDisk,
	"hung-disk":        (*conductor).hangDisk,
	"failing-disk":     (*conductor).failDisk,
	"further-disk":     (*conductor).loseFurtherDisk,
	"lost-pack":        (*conductor).losePack,
	"damage-pages":     (*conductor).damagePages,
	"damage":           (*conductor).damageDisk,
	"put-trees":        (*conductor).publishTrees,
	"sync-folders":     (*conductor).syncFolders,
	"edit-image":       (*conductor).editImage,
	"look-at-deferred": (*conductor).lookAtDeferred,
	"use-gateways":     (*conductor).useGateways,
	"restore":          (*conductor).restoreCarefully,
	"trick":            (*conductor).trickColleague,
	"take-over":        (*conductor).takeOverLock,
	"late-save":        (*conductor).delaySaveUnderLease,
	"revoke-token":     (*conductor).revokeBusyToken,
	"revoke":           (*conductor).revokeBusyUser,
}

// wait sleeps for between low and high seconds.
func (c *conductor) wait(low, high float64) {
	time.Sleep(between(c.rng, time.Duration(low*1e9), time.Duration(high*1e9)))
}

// faultTime lets a fault last. One in five outlasts the ten seconds after which a
// voter is replaced.
func (c *conductor) faultTime() {
	if c.rng.IntN(5) == 0 {
		c.wait(11, 14)
	} else {
		c.wait(0.2, 4)
	}
}

// victims returns count nodes: voters before others, and half of the time the leader first.
func (c *conductor) victims(count int) []*node {
	voters := c.those("voter")
	others := c.except(voters...)
	c.rng.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	nodes := slices.Concat(voters, others)
	switch c.rng.IntN(4) {
	case 0, 1:
		i := slices.Index(nodes, c.leader())
		nodes[0], nodes[i] = nodes[i], nodes[0]
	case 2:
		c.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	return nodes[:count]
}

func (c *conductor) minority() []*node { return c.victims(1 + c.rng.IntN(max(c.tolerance(), 1))) }

func (c *conductor) killSome() {
	nodes := c.minority()
	c.kill(nodes...)
	c.faultTime()
	c.start(nodes...)
}

func (c *conductor) pauseSome() {
	defer c.pause(c.minority()...)()
	c.faultTime()
}

// isolate cuts some nodes from the others, and half of the time from the workers too.
func (c *conductor) isolate(nodes []*node) (mend func()) {
	how, others := "from the other nodes", addresses(c.except(nodes...))
	if c.rng.IntN(2) == 0 {
		how, others = "from everybody", append(others, workerAddresses, conductorAddress)
	}
	return c.cut(how, nodes, bothWays(addresses(nodes), others)...)
}

func (c *conductor) cutSome() {
	defer c.isolate(c.minority())()
	c.faultTime()
}

func (c *conductor) cutOneWay() {
	nodes := c.minority()
	inside, outside := addresses(nodes), addresses(c.except(nodes...))
	switch c.rng.IntN(4) {
	case 0:
		defer c.cut("their packets reach no other node", nodes, packets(inside, outside))()
	case 1:
		defer c.cut("no other node's packets reach them", nodes, packets(outside, inside))()
	case 2:
		defer c.cut("they can be called, but can call no other node", nodes, calls(inside, outside)...)()
	default:
		defer c.cut("they can call, but no other node can call them", nodes, calls(outside, inside)...)()
	}
	c.faultTime()
}

// breakLink parts two nodes, which both still reach all the others.
func (c *conductor) breakLink() {
	pair := c.victims(2)
	defer c.cut("from "+pair[1].String(), pair[:1], bothWays(addresses(pair[:1]), addresses(pair[1:]))...)()
	c.faultTime()
}

// overlap has one node fail while another is still coming back.
func (c *conductor) overlap() {
	pair := c.victims(2)
	c.kill(pair[0])
	c.wait(0.2, 2)
	c.start(pair[0])
	c.wait(0, 0.5)
	if c.tolerance() < 2 { // the restarted node may not vote yet
		c.mark(true, pair[0])
		defer c.mark(false, pair[0])
	}
	if c.rng.IntN(2) == 0 {
		defer c.pause(pair[1])()
	} else {
		defer c.isolate(pair[1:])()
	}
	c.wait(0.5, 4)
}

func (c *conductor) loseMajority() {
	nodes := c.victims(min(len(c.members()), maxVoters)/2 + 1)
	switch c.rng.IntN(3) {
	case 0:
		c.kill(nodes...)
		defer c.start(nodes...)
	case 1:
		defer c.pause(nodes...)()
	default:
		var rules []string
		for _, n := range nodes {
			rules = append(rules, bothWays(addresses([]*node{n}), addresses(c.except(n)))...)
		}
		defer c.cut("each from all other nodes", nodes, rules...)()
	}
	c.wait(1, 5)
}

func (c *conductor) killAll() {
	c.kill(c.members()...)
	c.wait(0, 2)
	c.start(c.members()...)
}

func (c *conductor) rollingRestart() {
	for _, n := range c.members() {
		c.stop(n)
		c.start(n)
		c.demand(ruleRecovery, "rolling restart", c.awaitReady(n))
	}
}

// loseDisk has a node come back with the copy of its disk, or else an empty one.
func (c *conductor) loseDisk(n *node) {
	c.spoilDisk(n)
	c.wait(0, 1)
	c.start(n)
	c.needsRepair = true
}

func (c *conductor) emptyDisk() { c.loseDisk(c.victims(1)[0]) }

// oldDisk sometimes has the other nodes crash too, so that no leader can help.
func (c *conductor) oldDisk() {
	n := c.victims(1)[0]
	c.copyDisk(n)
	c.wait(1, 5)
	if c.rng.IntN(3) == 0 {
		c.kill(c.except(n)...)
		defer c.start(c.except(n)...)
	}
	c.loseDisk(n)
}

// electWipedNode wipes a voter, and soon afterwards kills one leader after another,
// on a network that loses packets. The node with the lowest id is the first to campaign.
func (c *conductor) electWipedNode() {
	defer c.network.drop(lossy)()
	c.loseDisk(pick(c.rng, []*node{c.members()[0], c.members()[0], c.victims(1)[0]}))
	c.wait(0.5, 6)
	for range 2 + c.rng.IntN(3) {
		n := c.leader()
		c.kill(n)
		c.wait(0.3, 2)
		c.start(n)
		c.wait(0.3, 1.5)
	}
}

// awaitBurst returns some time before the next writes to the leased board.
func (c *conductor) awaitBurst(early time.Duration) {
	time.Sleep((2*burstPeriod - early - c.record.now()%burstPeriod) % burstPeriod)
}

// cutIdleHolder has others write under the lease of a device that cannot hear of it.
func (c *conductor) cutIdleHolder() {
	c.awaitBurst(200 * ms)
	c.cutWorker(c.idleHolder, 4*time.Second)
}

// restartUnderLease has writes meet the lease of a holder that cannot give it up,
// at nodes that have only just started.
func (c *conductor) restartUnderLease() {
	c.awaitBurst(between(c.rng, 100*ms, 1500*ms))
	defer c.pauseWorker(c.busyHolder)()
	nodes := c.members()
	if c.rng.IntN(2) == 0 {
		nodes = c.victims(len(nodes) - 1)
	}
	c.kill(nodes...)
	c.wait(0, 0.5)
	c.start(nodes...)
	c.wait(4, 6)
}

// rekey gives /private new keys while updates are in flight, and the leader dies.
func (c *conductor) rekey() {
	c.administer("group", "add", insiders, spareUser)
	done := c.administerMeanwhile("group", "remove", insiders, spareUser)
	c.wait(0, 0.1)
	c.killSome()
	done()
}

// resize adds or removes a node.
func (c *conductor) resize() { c.beginResize()() }

// beginResize starts to add or to remove a node, and returns what ends that.
func (c *conductor) beginResize() (finish func()) {
	size := len(c.members())
	c.needsRepair = true
	if size == c.profile.minNodes || size < c.profile.maxNodes && c.rng.IntN(2) == 0 {
		return c.addNode()
	}
	n := c.victims(1)[0]
	n.leaving = true
	c.administer("node", "drain", strconv.Itoa(n.id))
	return func() {
		c.demand(ruleRecovery, "drain "+n.String(), c.awaitReady(n))
		if c.administer("node", "remove", strconv.Itoa(n.id)) {
			n.removed = true
			c.stop(n)
		}
	}
}

// addNode starts to add a node, and returns what ends that.
func (c *conductor) addNode() (finish func()) {
	n := c.newNode()
	n.join, n.leaving = c.names(), true
	c.administer("node", "add", n.name)
	c.start(n)
	return func() {
		c.demand(ruleRecovery, "add "+n.String(), c.awaitReady(n))
		n.leaving = false
	}
}

func (c *conductor) resizeWhileKilling() {
	nodes := c.victims(1 + c.rng.IntN(len(c.members())))
	defer c.beginResize()()
	c.wait(0, 0.5)
	c.kill(nodes...)
	c.wait(0, 1)
	c.start(nodes...)
}

// resizeWhileLosingDisk loses one disk as the voters change. Other nodes may crash too.
func (c *conductor) resizeWhileLosingDisk() {
	nodes := c.victims(1 + c.rng.IntN(len(c.members())))
	if c.rng.IntN(3) == 0 {
		c.copyDisk(nodes[0])
	}
	defer c.beginResize()()
	c.wait(0, 0.6)
	if len(nodes) > 1 {
		c.kill(nodes[1:]...)
		defer c.start(nodes[1:]...)
	}
	c.loseDisk(nodes[0])
}

func (c *conductor) flood() {
	c.say("start the flood")
	c.startWorker(c.flooder)
	c.wait(35, 45)
	c.say("end the flood")
	c.flooder.process.kill()
}

// floodSlowLink gives the device that accepts no vouches a link of 40 Mbit/s, and
// shows that this does for the ordinary load before the flood begins.
func (c *conductor) floodSlowLink() {
	c.say("slow the link of %s", c.sceptic.name)
	defer c.network.drop(faster(c.sceptic.job.Address, 5))()
	c.wait(10, 11)
	c.flood()
}

// absence keeps some workers away for longer than a short retention period, while
// the nodes have troubles of their own.
func (c *conductor) absence() {
	var away sync.WaitGroup
	defer away.Wait()
	for _, i := range c.rng.Perm(len(c.workers))[:3] {
		w, length := c.workers[i], between(c.rng, 18*time.Second, 28*time.Second)
		switch n := c.rng.IntN(3); {
		case n == 0:
			away.Go(func() { c.killWorker(w, length, false) })
		case n == 1 && w.job.Role != Commands:
			away.Go(func() { c.cutWorker(w, length) })
		default:
			away.Go(func() {
				defer c.pauseWorker(w)()
				time.Sleep(length)
			})
		}
	}
	c.wait(0, 10)
	c.killSome()
}

// crashWithOneDown leaves a bare majority up, one of which has just crashed. The
// documents admit that the cluster then waits.
func (c *conductor) crashWithOneDown() {
	nodes := c.victims(c.tolerance() + 1)
	c.kill(nodes[1:]...)
	c.wait(2, 3)
	c.kill(nodes[0])
	c.start(nodes[0])
	c.wait(15, 16)
	c.start(nodes[1:]...)
}
