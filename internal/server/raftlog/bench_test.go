//go:build unix

package raftlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

func reportWaits(b *testing.B, waits []time.Duration) {
	slices.Sort(waits)
	for name, at := range map[string]int{"p50-ms": len(waits) / 2, "p99-ms": len(waits) * 99 / 100, "max-ms": len(waits) - 1} {
		b.ReportMetric(waits[at].Seconds()*1000, name)
	}
}

// BenchmarkAlone times one item after another from Propose to Apply, on a node
// that does not lead if there is one.
func BenchmarkAlone(b *testing.B) {
	for _, size := range []int{1, 3, 5} {
		b.Run(fmt.Sprint("nodes=", size), func(b *testing.B) {
			c := newCluster(b, size, Config{Pace: time.Millisecond})
			n := c.nodes[(int(c.leader().ID)+1)%size]
			var waits []time.Duration
			for b.Loop() {
				start := time.Now()
				n.save(1, 500)
				waits = append(waits, time.Since(start))
			}
			reportWaits(b, waits)
		})
	}
}

// BenchmarkLoad has all nodes propose at a fixed rate, whatever the waits.
func BenchmarkLoad(b *testing.B) {
	for _, size := range []int{5, 40} {
		for _, rate := range []int{5000, 20000} {
			for _, pace := range []time.Duration{0, time.Millisecond, 2 * time.Millisecond} {
				b.Run(fmt.Sprintf("nodes=%d/rate=%d/pace=%v", size, rate, pace), func(b *testing.B) {
					newCluster(b, size, Config{Pace: pace}).offer(b, rate)
				})
			}
		}
	}
}

func (c *cluster) offer(b *testing.B, rate int) {
	var mu sync.Mutex
	var waits []time.Duration
	var running sync.WaitGroup
	first, start, cpu := c.nodes[0].status(), time.Now(), cpuTime()
	for i := 0; b.Loop(); i++ {
		time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(rate))))
		running.Go(func() {
			start := time.Now()
			if !c.nodes[rand.IntN(len(c.nodes))].try(500, 5*time.Second) {
				b.Error("an item was lost")
			}
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(start))
		})
	}
	running.Wait()
	last, seconds := c.nodes[0].status(), time.Since(start).Seconds()
	reportWaits(b, waits)
	b.ReportMetric(float64(last.Commit-first.Commit)/seconds, "entries/s")
	b.ReportMetric(float64(last.Term-first.Term), "elections")
	b.ReportMetric((cpuTime()-cpu).Seconds()/seconds, "cores")
}

// BenchmarkFailover times the first save on a learner after the leader fails.
func BenchmarkFailover(b *testing.B) {
	for name, strike := range leaderFaults {
		b.Run(name, func(b *testing.B) {
			c := newCluster(b, 6, Config{})
			var waits []time.Duration
			for b.Loop() {
				leader, start := c.leader(), time.Now()
				undo := strike(c, leader)
				for !c.nodes[5].try(100, 10*time.Millisecond) {
				}
				waits = append(waits, time.Since(start))
				undo()
				time.Sleep(500 * time.Millisecond)
				c.settle(c.nodes...)
			}
			reportWaits(b, waits)
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
