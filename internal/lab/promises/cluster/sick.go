//go:build linux

package main

import (
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/lab/harm"
)

// stutter lets some nodes run for only so long in each harm.StutterPeriod.
func (c *conductor) stutter(running time.Duration, nodes []*node) (end func()) {
	c.say("let %v run for %v in %v", nodes, running, harm.StutterPeriod)
	c.mark(true, nodes...)
	stop := harm.Stutter(running, nodes, func(n *node, s syscall.Signal) { n.process.signal(s) })
	return func() {
		stop()
		c.say("let %v run", nodes)
		c.mark(false, nodes...)
	}
}

func (c *conductor) stutterSome() {
	defer c.stutter(pick(c.rng, []time.Duration{4 * ms, 20 * ms, 100 * ms}), c.minority())()
	c.wait(2, 5)
}

func (c *conductor) stutterAll() {
	defer c.stutter(harm.StutterPeriod/4, c.members())()
	c.wait(2, 5)
}

// overload floods nodes that have a quarter of their time.
func (c *conductor) overload() {
	c.startWorker(c.flooder)
	c.stutterAll()
	c.flooder.process.kill()
}

// surge has the flooder's device offer more than starved nodes can take, for long enough that it must shed some.
func (c *conductor) surge() {
	c.flooder.job.Role = Surge
	c.startWorker(c.flooder)
	c.flooder.job.Role = Flood
	end := c.stutter(harm.StutterPeriod/10, c.members())
	c.wait(12, 15)
	end()
	c.flooder.process.kill()
}

// surging marks the only calls that may be refused as overloaded.
const surging = "surge"

func (t *thread) surge() {
	for range 8 {
		write := Change{Action: Write, Path: t.newKeptPath(), Size: smallSize(t.rng), IfAbsent: true}
		go t.save(Op{What: surging, Changes: []Change{write}})
	}
}
