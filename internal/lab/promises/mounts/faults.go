//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	nodes = 3
	// extraFaults is how much longer faults go on if too little has succeeded. On a slow machine
	// a push or a commit outlasts every pause between two, so the rest is done without them.
	extraFaults = 40 * time.Second
)

// A tally counts faults, and writes each to a log.
type tally struct {
	mu     sync.Mutex
	log    *os.File
	counts map[string]int
}

func (t *tally) note(kind, victim string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[kind]++
	fmt.Fprintln(t.log, now(), time.Now().Format("15:04:05.000"), kind, victim)
}

// lacks returns the kinds of fault that were asked for and have yet to happen.
func (t *tally) lacks(faults string) (kinds []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	done := strings.Join(slices.Collect(maps.Keys(t.counts)), ",")
	for kind, askedBy := range map[string]string{"node ": "nodes", "mount pause": "mounts", "mount cut": "mounts"} {
		if strings.Contains(faults, askedBy) && !strings.Contains(done, kind) {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

func (t *tally) String() string {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(t.counts)) {
		parts = append(parts, fmt.Sprint(kind, " ", t.counts[kind]))
	}
	return strings.Join(parts, ", ")
}

// injectFaults breaks nodes and mounts for a while, and returns when all are healed.
func injectFaults(ctx context.Context, c *crew, o options) (t *tally, err error) {
	s := c.stage
	t = &tally{counts: map[string]int{}}
	if t.log, err = os.Create(s.log("faults.log")); err != nil {
		return t, err
	}
	defer t.log.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var running sync.WaitGroup
	if strings.Contains(o.faults, "nodes") {
		running.Go(func() {
			if err = breakNodes(ctx, s, t, rand.New(rand.NewPCG(o.seed, 1))); err != nil {
				cancel()
			}
		})
	}
	if strings.Contains(o.faults, "mounts") {
		running.Go(func() { breakMounts(ctx, s, t, rand.New(rand.NewPCG(o.seed, 2))) })
	}
	sleep(ctx, o.length)
	for len(t.lacks(o.faults)) > 0 && ctx.Err() == nil {
		sleep(ctx, time.Second)
	}
	longer, stop := context.WithTimeout(ctx, extraFaults)
	defer stop()
	c.awaitEnough(longer)
	os.WriteFile(s.calmFile(), nil, 0o644)
	cancel()
	running.Wait()
	return t, err
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

// breakNodes breaks one node at a time, or kills them all. Only one node is ever wiped:
// nothing says when its blocks have been copied back, and only one disk may be lost.
func breakNodes(ctx context.Context, s *stage, t *tally, random *rand.Rand) error {
	wiped := strconv.Itoa(random.IntN(nodes))
	for {
		if sleep(ctx, between(random, 3*time.Second, 8*time.Second)); ctx.Err() != nil {
			return nil
		}
		kind := []string{"kill", "kill", "pause", "pause", "cut", "cut", "wipe", "outage"}[random.IntN(8)]
		fault, victims := kind, []string{"leader"}
		switch {
		case kind == "outage":
			fault, victims = "kill", []string{"0", "1", "2"}
		case kind == "wipe":
			victims[0] = wiped
		case random.IntN(2) == 0:
			victims[0] = strconv.Itoa(random.IntN(nodes))
		}
		t.note("node "+kind, strings.Join(victims, ","))
		for _, victim := range victims {
			if _, err := s.dev("fault", s.cluster(), fault, victim); err != nil {
				return err
			}
		}
		sleep(ctx, between(random, 0, 4*time.Second))
		if _, err := s.dev("fault", s.cluster(), "heal", "--timeout", patience.String()); err != nil {
			return err
		}
		fmt.Fprintln(t.log, now(), "nodes healed")
	}
}

// breakMounts kills mounts, or pauses them for less or more than the term of a lease.
// With each pause, one of those that defer changes is cut off for as long.
func breakMounts(ctx context.Context, s *stage, t *tally, random *rand.Rand) {
	deferring := slices.DeleteFunc(slices.Clone(machines), func(m machine) bool { return !m.Writeback })
	for turn := 0; ; turn++ {
		if sleep(ctx, between(random, time.Second, 4*time.Second)); ctx.Err() != nil {
			return
		}
		m := machines[random.IntN(len(machines))]
		if random.IntN(3) == 0 {
			t.note("mount kill", m.Name)
			s.signalMount(m, syscall.SIGKILL)
			continue
		}
		length := between(random, time.Second, 5*time.Second)
		t.note("mount pause", fmt.Sprint(m.Name, " for ", length))
		s.signalMount(m, syscall.SIGSTOP)
		cut := deferring[turn%len(deferring)]
		t.note("mount cut", fmt.Sprint(cut.Name, " for ", length))
		heal := s.cutOff(cut)
		sleep(ctx, length)
		heal()
		s.signalMount(m, syscall.SIGCONT)
	}
}
