//go:build linux

package main

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const stutterPeriod = 200 * ms

// stutter lets some nodes run for only so long in each stutterPeriod.
func (c *conductor) stutter(running time.Duration, nodes []*node) (end func()) {
	c.say("let %v run for %v in %v", nodes, running, stutterPeriod)
	c.mark(true, nodes...)
	var over atomic.Bool
	var stuttering sync.WaitGroup
	for _, n := range nodes {
		stuttering.Go(func() {
			for !over.Load() {
				n.process.signal(syscall.SIGSTOP)
				time.Sleep(stutterPeriod - running)
				n.process.signal(syscall.SIGCONT)
				time.Sleep(running)
			}
		})
	}
	return func() {
		over.Store(true)
		stuttering.Wait()
		c.say("let %v run", nodes)
		c.mark(false, nodes...)
	}
}

func (c *conductor) stutterSome() {
	defer c.stutter(pick(c.rng, []time.Duration{4 * ms, 20 * ms, 100 * ms}), c.minority())()
	c.wait(2, 5)
}

func (c *conductor) stutterAll() {
	defer c.stutter(stutterPeriod/4, c.members())()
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
	end := c.stutter(stutterPeriod/10, c.members())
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
