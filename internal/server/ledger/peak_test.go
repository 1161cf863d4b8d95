package ledger_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/sys/heap"
)

var (
	peakSeconds = flag.Int("seconds", 60, "of the peak that BenchmarkPeak plays")
	// -extras adds the times of those two steps; it has no gain to measure. It is off because it lengthens the
	// run, and prunes a ledger that -keep would hand on. Give it after a change to old states or pruning. See
	// journal/layers-on-disk.md.
	peakExtras = flag.Bool("extras", false, "BenchmarkPeak also reads an old state, and prunes half of its history")
)

// BenchmarkPeak plays the peak to a ledger as fast as it can, but lets Pebble
// finish after each checkpoint, as it would in real time. It needs Linux.
//
//	go test ./internal/server/ledger -run - -bench Peak -v -benchtime 1x -files 12000000 -seconds 600 -keep DIR
func BenchmarkPeak(b *testing.B) {
	heap.HugePages(context.Background(), 4<<30)
	defer heap.ForNode()()
	s := openEstate(b)
	s.Settle()
	var (
		made     []format.Path
		applying time.Duration
		storing  cost
		first    = s.History.Tip().Size()
		size     = s.Settle().DiskSpaceUsage()
	)
	for second := 2; second <= *peakSeconds; second += 2 {
		for range 900 {
			entries, start := s.peakEpoch(&made), time.Now()
			s.apply(entries...)
			applying += time.Since(start)
		}
		storing.add(func() { s.Saver.Checkpoint(nothing); s.Settle() })
		if second%120 == 0 {
			fmt.Printf("%4d s: %v, %s\n", second, storing, memory())
		}
	}
	seconds, m := float64(*peakSeconds), s.Settle()
	fmt.Println(m)
	b.ReportMetric(applying.Seconds()/seconds, "apply-cores")
	b.ReportMetric(storing.cpu.Seconds()/seconds, "store-cores")
	b.ReportMetric(storing.written/1e6/seconds, "written-MB/s")
	b.ReportMetric((float64(m.DiskSpaceUsage())-float64(size))/1e6/seconds, "kept-MB/s")
	if *peakExtras {
		s.extras((first + s.History.Tip().Size()) / 2)
	}
}

// peakEpoch returns a 450th of 3,000 updates and 1,600 seals. A quarter of the
// updates make a file, and some remove one.
func (s *estate) peakEpoch(made *[]format.Path) (entries []epoch.Entry) {
	for range 10 + rand.IntN(9)/7 {
		if rand.IntN(4600) < 1600 {
			entries = append(entries, s.entry())
		} else {
			entries = append(entries, s.peakUpdate(made))
		}
	}
	return entries
}

func (s *estate) peakUpdate(made *[]format.Path) epoch.Entry {
	path := s.some()
	switch n := rand.IntN(3000); {
	case n < 750:
		path[len(path)-1] = tagOf(rand.Int())
		*made = append((*made)[max(len(*made)-50_000, 0):], path)
	case n < 950 && len(*made) > 0:
		path = (*made)[0]
		*made = (*made)[1:]
		return s.entry(format.Change{Action: format.Remove, Path: path})
	}
	return s.entry(write(path))
}

func (s *estate) extras(middle uint64) {
	var reading, pruning cost
	middle += 450
	reading.add(func() {
		fx.Must(s.Archive().OldState(middle, s.History.Tip().Size(), []format.Query{{Path: s.some()}}))
	})
	runtime.GC()
	fmt.Printf("an old state: %v, %s\n", reading, memory())
	s.index++
	s.Writer.Apply(s.index, []epoch.Item{{Limits: &epoch.Limits{Horizon: middle}}})
	s.Saver.Checkpoint(nothing)
	pruning.add(func() { fx.Must(s.Pruner.Prune(nothing)); time.Sleep(10 * time.Second); s.Settle() }) // Pebble first weighs what was deleted
	fmt.Printf("pruning: %v, %d MB are left\n", pruning, s.Settle().DiskSpaceUsage()/1e6)
}

type cost struct {
	cpu     time.Duration
	written float64
}

func (c cost) String() string {
	return fmt.Sprintf("%.1f s of CPU, %.0f MB written", c.cpu.Seconds(), c.written/1e6)
}

func (c *cost) add(work func()) {
	spent := func() (time.Duration, float64) {
		var u syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &u)
		return time.Duration(u.Utime.Nano() + u.Stime.Nano()), proc("io", "wchar:")
	}
	cpu, written := spent()
	work()
	cpuAfter, writtenAfter := spent()
	c.cpu, c.written = c.cpu+cpuAfter-cpu, c.written+writtenAfter-written
}

func memory() string {
	return fmt.Sprintf("%.0f MB live, %.0f held by Go, %.0f resident, %.0f at most", sample("/gc/heap/live:bytes")/1e6,
		(sample("/memory/classes/total:bytes")-sample("/memory/classes/heap/released:bytes"))/1e6,
		proc("status", "VmRSS:")*1024/1e6, proc("status", "VmHWM:")*1024/1e6)
}

func proc(file, label string) (n float64) {
	text, _ := os.ReadFile("/proc/self/" + file)
	_, after, _ := strings.Cut(string(text), label)
	fmt.Sscan(after, &n)
	return n
}
