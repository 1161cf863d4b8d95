//go:build linux

package ledger_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/sys/heap"
)

var peakScale = flag.Int("scale", 1, "the multiple of the peak's updates that BenchmarkPaging plays")

// BenchmarkPaging plays the peak to a ledger in real time: all of its updates, and a fifth of its reads,
// beside a scan of cold directories. The kernel keeps no page for longer than a
// second. It ends with SIGKILL, so that the next run starts as after a crash. See bench/paging.sh.
func BenchmarkPaging(b *testing.B) {
	if *benchDir == "" {
		b.Skip("it needs -keep")
	}
	heap.HugePages(b.Context(), 0)
	defer heap.ForNode()()
	if testing.Verbose() {
		slog.SetLogLoggerLevel(slog.LevelDebug)
	}
	uncache("*")
	s := openEstate(b)
	s.AwaitFlush()
	s.Settle()
	var (
		made                              []format.Path
		epochs, reads, scans, checkpoints []time.Duration
		running                           sync.WaitGroup
		mu                                sync.Mutex
		pagesRead                         = s.Tree.PageStats().Reads
	)
	ctx, stop := context.WithTimeout(b.Context(), time.Duration(*peakSeconds)*time.Second)
	defer stop()
	running.Go(func() { repeat(ctx, 1, func() { uncache("*.pages") }) })
	running.Go(func() {
		repeat(ctx, 450, func() {
			var entries []epoch.Entry
			for range *peakScale {
				entries = append(entries, s.peakEpoch(&made)...)
			}
			start := time.Now()
			s.apply(entries...)
			epochs = append(epochs, time.Since(start))
		})
	})
	running.Go(func() { scans = repeat(ctx, 100, s.listSomeDir) })
	running.Go(func() { checkpoints = repeat(ctx, 0.5, func() { s.Saver.Checkpoint(nothing) }) })
	const readers = 8
	for range readers {
		running.Go(func() {
			var buf []byte
			times := repeat(ctx, 12_000/readers, func() { buf = s.prove(buf, s.some()) })
			mu.Lock()
			defer mu.Unlock()
			reads = append(reads, times...)
		})
	}
	running.Wait()
	if stats := s.Tree.PageStats(); len(epochs) > 0 {
		fmt.Printf("epochs: %s\nreads: %s\nscans: %s\n", percentiles(epochs), percentiles(reads), percentiles(scans))
		fmt.Printf("the longest checkpoint: %v\n", slices.Max(checkpoints).Round(time.Millisecond))
		fmt.Printf("%d MB of pages, %d read a second; %s\n", stats.Bytes/1e6, int(stats.Reads-pagesRead) / *peakSeconds, memory())
	}
	unix.Kill(os.Getpid(), unix.SIGKILL)
}

// repeat does something so many times a second, or else as often as it can, and returns what each took.
func repeat(ctx context.Context, rate float64, do func()) (times []time.Duration) {
	for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Duration(1e9 / rate)) {
		time.Sleep(time.Until(due))
		start := time.Now()
		do()
		times = append(times, time.Since(start))
	}
	return times
}

// percentiles leaves out the first third, in which the cache fills.
func percentiles(times []time.Duration) string {
	rate := len(times) / *peakSeconds
	times = times[len(times)/3:]
	slices.Sort(times)
	return fmt.Sprintf("%d a second, p50 %d µs, p99 %d µs", rate, times[len(times)/2].Microseconds(), times[len(times)*99/100].Microseconds())
}

func (s *estate) listSomeDir() {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	s.History.Tip().State.Visit(&w, &format.Query{Kind: format.List, Path: s.dirs[rand.IntN(len(s.dirs))], Limit: 1000})
}

// uncache has the kernel forget what it has read of some of the ledger's files.
func uncache(pattern string) {
	names, _ := filepath.Glob(filepath.Join(*benchDir, pattern))
	for _, name := range names {
		if file, err := os.Open(name); err == nil {
			unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			file.Close()
		}
	}
}
