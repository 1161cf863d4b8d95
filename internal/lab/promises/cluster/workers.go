//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
)

// A worker is the conductor's handle on a process of clients.
type worker struct {
	name    string
	job     Job
	process *process
	busy    sync.Mutex // held by the fault that it is under
	working *Op        // since when it has been running and connected
}

func (r *run) startWorker(w *worker) {
	job := w.job
	job.Process, job.Seed, job.Origin = r.lastProcess.Add(1), r.seed, r.record.origin
	job.Pace, job.Program, job.Dir = r.profile.pace, r.program, r.dir
	w.process = r.spawn(w.name, child(must(os.Executable()), "worker", string(must(json.Marshal(job)))))
	r.markWorking(w, true)
}

func (r *run) markWorking(w *worker, working bool) {
	if working {
		w.working = r.record.begin(Op{Kind: Working})
		return
	}
	if w.job.Role == Holder {
		return // it saves nothing
	}
	for _, d := range w.job.Devices {
		op := r.record.begin(Op{Kind: Working, Device: d.Name})
		op.Start = w.working.Start
		r.record.finish(op, OK, nil)
	}
}

// stopWorkers lets each finish the calls that it is in.
func (r *run) stopWorkers(workers []*worker) {
	var all sync.WaitGroup
	for _, w := range workers {
		r.markWorking(w, false)
		all.Go(func() { w.process.stop(2 * patience) })
	}
	all.Wait()
}

func (r *run) pauseWorker(w *worker) (resume func()) {
	w.busy.Lock()
	r.say("pause %s", w.name)
	r.markWorking(w, false)
	w.process.signal(syscall.SIGSTOP)
	return func() {
		r.say("resume %s", w.name)
		w.process.signal(syscall.SIGCONT)
		r.markWorking(w, true)
		w.busy.Unlock()
	}
}

// harassWorkers kills, pauses or cuts off one worker after another until ctx ends.
// It has its own random numbers, so that it does not disturb those of the scenarios.
func (c *conductor) harassWorkers(ctx context.Context, workers []*worker) {
	rng := rand.New(rand.NewPCG(c.seed, 1))
	for ctx.Err() == nil {
		time.Sleep(between(rng, 500*ms, 2500*ms))
		w, length := pick(rng, workers), between(rng, 100*ms, 4*time.Second)
		switch n := rng.IntN(4); {
		case n == 0:
			resume := c.pauseWorker(w)
			time.Sleep(length)
			resume()
		case n == 1 && w.job.Role != Commands:
			c.cutWorker(w, length)
		default:
			c.killWorker(w, length/4, w == c.twin && rng.IntN(2) == 0)
		}
	}
}

func (c *conductor) cutWorker(w *worker, length time.Duration) {
	w.busy.Lock()
	defer w.busy.Unlock()
	c.say("cut off %s", w.name)
	c.markWorking(w, false)
	undo := c.network.drop("ip saddr "+w.job.Address, "ip daddr "+w.job.Address)
	time.Sleep(length)
	c.say("reconnect %s", w.name)
	undo()
	c.markWorking(w, true)
}

// killWorker kills one and starts it again. With restore, its home is meanwhile
// exchanged for the backup that was made at the last such kill.
func (c *conductor) killWorker(w *worker, length time.Duration, restore bool) {
	w.busy.Lock()
	defer w.busy.Unlock()
	c.say("kill %s", w.name)
	c.markWorking(w, false)
	w.process.kill()
	if restore {
		home := w.job.Devices[0].Home
		c.say("restore the home of %s from a backup", w.name)
		mustRun("sh", "-c", fmt.Sprintf("mv %[1]q %[1]q.next && cp -a %[1]q.backup %[1]q && rm -r %[1]q.backup && mv %[1]q.next %[1]q.backup", home))
		if c.profile.maxNodes > 0 || slices.Contains(c.profile.scenarios, "move") { // all the nodes that the backup knows may be gone, or have moved
			c.demand(ruleAdmin, "a new invitation", client.Accept(home, strings.TrimSpace(c.admin("invite").out)))
		}
	}
	time.Sleep(length)
	c.startWorker(w)
}
