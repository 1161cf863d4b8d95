//go:build linux

package ledger_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/sys/heap"
)

var (
	offeredRate   = flag.Int("rate", 0, "updates a second that BenchmarkSustained offers; 0 is as many as are taken")
	entryUpdates  = flag.Int("entry", 120, "updates in each entry of the log")
	entryTickets  = flag.Int("tickets", 1330, "tickets in each entry of the log")
	warmSeconds   = flag.Int("warm", 20, "seconds of history that BenchmarkSustained keeps")
	hotDirectory  = flag.Bool("hot", false, "all updates of BenchmarkSustained are in one directory")
	isCold        = flag.Bool("cold", false, "BenchmarkSustained has the kernel forget the tree's pages each second")
	servesReplays = flag.Bool("replays", true, "BenchmarkSustained builds each epoch's replay, as a node with a voucher does")
)

func cpuClock(id int32) time.Duration {
	var used unix.Timespec
	unix.ClockGettime(id, &used)
	return time.Duration(used.Nano())
}

func (s *estate) mix() *mix {
	file := s.some
	if *hotDirectory {
		dir := s.dirs[len(s.dirs)-1]
		file = func() format.Path { return append(slices.Clip(dir), tagOf(rand.IntN(100_000))) }
	}
	return newMix(s.Ledger, s.team, rand.New(rand.NewPCG(1, s.index)), file, s.dirs[min(5, len(s.dirs)-1)], func(items []epoch.Item) {
		s.index++
		s.Writer.Apply(s.index, items)
	})
}

// BenchmarkSustained feeds one ledger a mix in real time, with checkpoints, flushes and pruning as on a node.
// The defaults are ten times the peak from 35 nodes. The CPU that makes up the traffic is left out. See bench/ledger.sh.
func BenchmarkSustained(b *testing.B) {
	heap.HugePages(b.Context(), 4<<30)
	defer heap.ForNode()()
	s := &sustained{estate: openEstate(b), results: map[format.Status]int{}}
	s.AwaitFlush()
	s.Settle()
	if *peakSeconds == 0 { // it was only to fill the ledger
		return
	}
	ctx, stop := context.WithTimeout(b.Context(), time.Duration(*peakSeconds)*time.Second)
	defer stop()
	var (
		running  sync.WaitGroup
		entries  = make(chan []epoch.Item, 16)
		replays  = make(chan *epoch.Epoch, 256)
		traffic  = s.mix()
		goAsPart = func(name string, do func()) {
			running.Go(func() { pprof.Do(ctx, pprof.Labels("part", name), func(context.Context) { do() }) })
		}
	)
	began, cpu, written := time.Now(), cpuClock(unix.CLOCK_PROCESS_CPUTIME_ID), proc("io", "wchar:")
	goAsPart("traffic", func() { s.makeEntries(ctx, traffic, entries) })
	goAsPart("apply", func() { s.applyEntries(entries, replays) })
	goAsPart("checkpoint", func() { repeat(ctx, 0.5, func() { fx.Must(0, s.checkpoint()) }) })
	if *isCold {
		running.Go(func() { repeat(ctx, 1, func() { uncache("*.pages") }) })
	}
	goAsPart("prune", func() { s.prune(ctx) })
	goAsPart("replay", func() {
		for e := range replays {
			fx.Must(s.Past.Replay(e.Header.Number))
		}
	})
	<-ctx.Done()
	cpu = cpuClock(unix.CLOCK_PROCESS_CPUTIME_ID) - cpu - time.Duration(s.making.Load())
	updates, seconds := float64(s.updates.Load()), time.Since(began).Seconds()
	written = proc("io", "wchar:") - written
	running.Wait()

	slices.Sort(s.entryTimes)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(updates/seconds, "updates/s")
	b.ReportMetric(float64(cpu.Microseconds())/updates, "cpu-µs/update")
	b.ReportMetric(written/updates, "written-B/update")
	b.ReportMetric(float64(s.entryTimes[len(s.entryTimes)/2].Microseconds()), "p50-µs/entry")
	b.ReportMetric(float64(s.entryTimes[len(s.entryTimes)*99/100].Microseconds()), "p99-µs/entry")
	b.ReportMetric(float64(s.behind.Milliseconds()), "most-behind-ms")
	b.ReportMetric(float64(time.Duration(s.longestCheckpoint.Load()).Milliseconds()), "longest-checkpoint-ms")
	b.ReportMetric(float64(s.longestPruning.Milliseconds()), "longest-pruning-ms")
	b.ReportMetric(proc("status", "VmHWM:")/1000, "resident-MB")
	for _, status := range slices.Sorted(maps.Keys(s.results)) {
		b.Logf("%v: %d", status, s.results[status])
	}
}

// sustained is what a run of BenchmarkSustained shares and measures.
type sustained struct {
	*estate
	horizon                            atomic.Uint64
	updates, making, longestCheckpoint atomic.Int64
	results                            map[format.Status]int
	entryTimes                         []time.Duration
	behind, longestPruning             time.Duration
}

func (s *sustained) makeEntries(ctx context.Context, m *mix, entries chan<- []epoch.Item) {
	defer close(entries)
	runtime.LockOSThread()
	m.isSigned = false
	for began := cpuClock(unix.CLOCK_THREAD_CPUTIME_ID); ctx.Err() == nil; {
		entries <- m.entry(*entryUpdates, *entryTickets, min(35, *entryUpdates))
		s.making.Store(int64(cpuClock(unix.CLOCK_THREAD_CPUTIME_ID) - began))
	}
}

// applyEntries does what a node's replica does.
func (s *sustained) applyEntries(entries <-chan []epoch.Item, replays chan<- *epoch.Epoch) {
	defer close(replays)
	due, told, recent := time.Now(), time.Now(), time.Duration(0)
	for items := range entries {
		if *offeredRate > 0 {
			due = due.Add(time.Duration(*entryUpdates) * time.Second / time.Duration(*offeredRate))
			time.Sleep(time.Until(due))
			s.behind = max(s.behind, time.Since(due))
			if recent = max(recent, time.Since(due)); time.Since(told) > 30*time.Second {
				fmt.Printf("%d updates so far, and lately up to %d ms behind\n", s.updates.Load(), recent.Milliseconds())
				recent, told = 0, time.Now()
			}
		}
		if horizon := s.horizon.Swap(0); horizon > 0 {
			items[0].Limits = &epoch.Limits{Horizon: horizon}
		}
		s.index++
		began := time.Now()
		epochs := s.Writer.Apply(s.index, items)
		s.entryTimes = append(s.entryTimes, time.Since(began))
		for _, e := range epochs {
			s.updates.Add(int64(len(e.Counted)))
			for i := range e.Counted {
				s.results[e.Counted[i].Result.Status]++
			}
			if *servesReplays {
				replays <- e
			}
		}
		if s.History.Backlog() > 400_000 {
			s.checkpoint()
		}
		if e := epochs[len(epochs)-1]; *benchMemory > 0 && e.Unflushed > 0 && e.TreeBytes > *benchMemory/4*3 {
			s.Saver.MakeRoom(s.checkpoint)
		}
	}
}

func (s *sustained) checkpoint() error {
	began := time.Now()
	defer func() { s.longestCheckpoint.Store(max(s.longestCheckpoint.Load(), int64(time.Since(began)))) }()
	return s.Saver.Checkpoint(nothing)
}

// prune moves the horizon, and prunes once a checkpoint has that.
func (s *sustained) prune(ctx context.Context) {
	for {
		horizon := s.History.Saved()
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(*warmSeconds) * time.Second):
		}
		s.horizon.Store(horizon)
		for ctx.Err() == nil && s.History.SavedHorizon() < horizon {
			time.Sleep(100 * time.Millisecond)
		}
		began := time.Now()
		if _, err := s.Pruner.Prune(ctx.Err); err != nil && ctx.Err() == nil {
			panic(err)
		}
		s.longestPruning = max(s.longestPruning, time.Since(began))
	}
}

// BenchmarkVoucher has a voucher decode and replay signed epochs of a mix, one in each reply, or up to so many KiB. A node sends
// 4,096 to a fast one that is behind.
func BenchmarkVoucher(b *testing.B) {
	defer heap.ForNode()()
	s := openEstate(b)
	traffic := s.mix()
	tip := s.History.Tip()
	start := verify.Replayer{
		Before: s.History.Frontier(tip.Header.Number), Header: tip.Header, Policy: tip.State.Policy, Vector: tip.State.Vector, Tally: tip.State.Tally,
		Async: inBackground,
	}
	var epochs []proof.Epoch
	updates := 0
	for range 240 {
		s.index++
		for _, e := range s.Writer.Apply(s.index, traffic.entry(*entryUpdates, *entryTickets, 1)) {
			epochs = append(epochs, *fx.Must(s.Past.Replay(e.Header.Number)))
			updates += len(e.Counted)
		}
	}
	for _, kib := range []int{0, 1024, 4096} {
		b.Run(fmt.Sprint(kib), func(b *testing.B) {
			replies, bytes := s.encodeReplays(epochs, kib<<10), 0
			cpu := cpuClock(unix.CLOCK_PROCESS_CPUTIME_ID)
			for b.Loop() {
				voucher := start
				for _, encoded := range replies {
					var reply replays
					fx.Must(0, codec.Decode(encoded, &reply))
					fx.Must(0, voucher.Audit(reply.epochs, &reply.rest, &reply.signed))
					bytes += len(encoded)
				}
			}
			n := float64(b.N * updates)
			b.ReportMetric(n/b.Elapsed().Seconds(), "updates/s")
			b.ReportMetric(float64((cpuClock(unix.CLOCK_PROCESS_CPUTIME_ID)-cpu).Microseconds())/n, "cpu-µs/update")
			b.ReportMetric(float64(bytes)/n, "B/update")
		})
	}
}

// replays are some epochs, with the head that they lead to.
type replays struct {
	epochs []proof.Epoch
	rest   proof.Consistency
	signed format.Checkpoint
}

func (r *replays) Code(c *codec.Coder) {
	codec.List(c, &r.epochs, 1<<10)
	r.rest.Code(c)
	r.signed.Code(c)
}

func (s *estate) encodeReplays(epochs []proof.Epoch, replyBytes int) (encoded [][]byte) {
	for len(epochs) > 0 {
		count := 1
		for bytes := epoch.ReplaySize(&epochs[0]); count < len(epochs) && bytes < replyBytes; count++ {
			bytes += epoch.ReplaySize(&epochs[count])
		}
		some := epochs[:count]
		epochs = epochs[count:]
		last := some[len(some)-1].Header
		signed := format.Checkpoint{Before: s.History.Frontier(last.Number), Header: last}
		encoded = append(encoded, codec.Encode(&replays{some, *s.History.ConsistencyProof(last.Size(), last.Size()), signed}))
	}
	return encoded
}
