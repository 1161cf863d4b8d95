package ledger_test

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/sys/heap"
)

var (
	benchFiles  = flag.Int("files", 200_000, "in the benchmark's tree")
	benchSkew   = flag.Float64("skew", 6.6, "1 makes all files equally likely to be used")
	benchMemory = flag.Int("tree-memory", 0, "bytes of memory for the benchmark's tree")
	// -keep spares the next run filling the ledger; the time saved was not measured. It is off because it leaves a
	// large folder, and each run then starts where the last one ended. Give it for repeated runs on millions of
	// files. See journal/layers-on-disk.md.
	benchDir = flag.String("keep", "", "a folder that keeps the benchmark's ledger for the next run")
)

var benchDevices = flag.Int("devices", 4000, "in the benchmark's policy")

const maxBenchDevices = 25_000

// An estate is a ledger with a tree shaped like that of dev load.
type estate struct {
	*ledger.Ledger
	team    *fx.Team
	genesis *format.Genesis
	blocks  *blockStore
	dirs    []format.Path
	first   []int // each directory's first file
	index   uint64
	last    [maxBenchDevices]format.Hash
	count   [maxBenchDevices]uint32
}

func tagOf(n int) format.Tag {
	h := format.BlockHash(binary.AppendVarint(nil, int64(n)))
	return format.Tag(h[:]).Name()
}

func (s *estate) plan() {
	r, n := rand.New(rand.NewPCG(1, 1)), *benchFiles/300+1
	s.dirs, s.first = []format.Path{{tagOf(-1)}}, []int{0}
	sums := []float64{1}
	for i := 1; i < n; i++ {
		parent := s.dirs[int(float64(i)*math.Pow(r.Float64(), 1.6))]
		s.dirs = append(s.dirs, append(slices.Clip(parent), tagOf(-1-i)))
		sums = append(sums, sums[i-1]+math.Exp(1.5*r.NormFloat64()))
	}
	for _, sum := range sums[:n-1] {
		s.first = append(s.first, int(sum/sums[n-1]*float64(*benchFiles)))
	}
}

func (s *estate) path(file int) format.Path {
	return append(slices.Clip(s.dirs[sort.SearchInts(s.first, file+1)-1]), tagOf(file))
}

// some returns the path of a file: by default, half are among a hundredth of them.
func (s *estate) some() format.Path {
	rank := int(float64(*benchFiles) * math.Pow(rand.Float64(), *benchSkew))
	return s.path(rank * 7919 % *benchFiles)
}

// noise stands for ciphertext, which does not compress.
func noise(n int) (b []byte) {
	for b = make([]byte, 0, n+8); len(b) < n; {
		b = binary.BigEndian.AppendUint64(b, rand.Uint64())
	}
	return b[:n]
}

func write(path format.Path) format.Change {
	return format.Change{
		Path: path, Name: noise(17 + rand.IntN(4)/3*16), Attr: format.Attr{Mode: 0o644, Mtime: time.Now().UnixNano()},
		Content: format.Content{Size: 4000, Levels: 1, Root: format.Hash(noise(32)), Secret: noise(33)},
	}
}

func (s *estate) entry(changes ...format.Change) epoch.Entry {
	return s.entryOf(rand.IntN(*benchDevices), changes...)
}

func (s *estate) entryOf(d int, changes ...format.Change) epoch.Entry {
	s.count[d]++
	u := fx.Update(s.History.Tip().State.Policy, changes...)
	u.Device, u.Counter, u.Prev, u.Update.Time = format.DeviceID(d), s.count[d], s.last[d], time.Now().UnixNano()
	if u.Settled = u.Counter - 1; len(changes) == 0 {
		u.Op, u.Update, u.SealedAt = format.OpSeal, format.Update{}, u.Update.Time
	}
	u.Nonce, u.Signature = [16]byte(noise(16)), format.Signature(noise(64))
	u.View.Size = s.index - min(s.index, rand.Uint64N(100))
	u.View.Root = format.BlockHash(binary.AppendUvarint(nil, u.View.Size))
	s.last[d] = u.Hash()
	return epoch.Entry{Structure: u}
}

func (s *estate) epoch(updates int) (entries []epoch.Entry) {
	for range updates {
		entries = append(entries, s.entry(write(s.some())))
	}
	return entries
}

func (s *estate) apply(entries ...epoch.Entry) {
	if status := s.try(entries...); status != format.OK {
		panic(status)
	}
}

// try returns the first entry's status.
func (s *estate) try(entries ...epoch.Entry) format.Status {
	s.index++
	e := s.Writer.Apply(s.index, []epoch.Item{{Entries: entries}})[0]
	if len(e.Counted) != len(entries) {
		panic("an update has no place")
	}
	if s.History.Backlog() > 400_000 {
		s.Saver.Checkpoint(nothing)
	}
	return e.Counted[0].Result.Status
}

// load uses one device, since the last updates of each never expire.
func (s *estate) load(changes []format.Change) {
	if status := s.try(s.entryOf(0, changes...)); status == format.TooLarge {
		s.load(changes[:len(changes)/2])
		s.load(changes[len(changes)/2:])
	} else if status != format.OK {
		panic(status)
	}
}

func (s *estate) fill() {
	for _, dir := range s.dirs {
		s.apply(s.entry(format.Change{Action: format.MakeDir, Path: dir, Name: noise(17 + rand.IntN(4)/3*16)}))
	}
	var pruning errgroup.Group
	pruning.SetLimit(1)
	defer pruning.Wait()
	var changes []format.Change
	for file := range *benchFiles {
		if changes = append(changes, write(s.path(file))); len(changes) == 1000 || file == *benchFiles-1 {
			s.load(changes)
			changes = nil
		}
		if file%2_000_000 == 1_999_999 { // or the epochs would take more disk than the tree
			s.index++
			s.Writer.Apply(s.index, []epoch.Item{{Limits: &epoch.Limits{Horizon: s.History.Saved()}}})
			pruning.TryGo(func() error { _, err := s.Pruner.Prune(nothing); return err })
		}
	}
}

// checkpoints makes one every two seconds, as a node does.
func (s *estate) checkpoints() (stop func()) {
	done, ticks := make(chan bool), time.Tick(2*time.Second)
	go func() {
		for {
			select {
			case <-ticks:
				s.Saver.Checkpoint(nothing)
			case <-done:
				return
			}
		}
	}()
	return func() { done <- true; s.Saver.Checkpoint(nothing) }
}

func (s *estate) prove(buf []byte, path format.Path) []byte {
	v := fx.Must(s.Past.View(s.History.Tip().Size()))
	w := new(merkle.Walk)
	w.Record()
	defer w.Release()
	v.Visit(w, &format.Query{Path: path})
	return w.AppendWitness(buf[:0], v.Files)
}

func sample(name string) float64 {
	s := []metrics.Sample{{Name: name}}
	if metrics.Read(s); s[0].Value.Kind() == metrics.KindUint64 {
		return float64(s[0].Value.Uint64())
	}
	return s[0].Value.Float64()
}

func openEstate(b *testing.B) *estate {
	s, o := new(estate), store.Options{Dir: cmp.Or(*benchDir, b.TempDir()), TreeMemory: *benchMemory}
	s.blocks = newBlockStore()
	o.Blocks = s.blocks.get
	s.plan()
	owners := make([]format.UserID, *benchDevices)
	for i := range owners {
		owners[i] = format.UserID(i)
	}
	s.team = fx.NewPresentTeam(owners...)
	genesis, start := &s.team.Genesis, time.Now()
	s.genesis = genesis
	s.Ledger = fx.Must(ledger.Open(o, genesis))
	b.Cleanup(func() { s.Close() })
	if s.index = s.History.Durable(); s.index == 0 {
		stop := s.checkpoints()
		s.fill()
		stop()
	}
	ready := time.Since(start)
	for d := range format.DeviceID(*benchDevices) {
		s.count[d], s.last[d] = s.History.Tip().State.Vector.At(d.Slot()), s.History.Tip().State.Device(new(merkle.Walk), d).Last
	}
	s.apply(s.epoch(1)...)
	runtime.GC()
	start = time.Now()
	runtime.GC()
	fmt.Printf("ready in %v; a collection takes %v; %s\n", ready, time.Since(start), memory())
	return s
}

// BenchmarkLedger times a ledger alone. With 12 million files it needs 7 GB of disk:
//
//	go test ./internal/server/ledger -run - -bench Ledger -v -cpu 8 -benchtime 5s -files 12000000 -keep DIR
func BenchmarkLedger(b *testing.B) {
	heap.Warm(4 << 30)
	s := openEstate(b)
	b.Run("Apply6", func(b *testing.B) { s.benchApply(b, 6, 0) })
	b.Run("Apply60", func(b *testing.B) { s.benchApply(b, 60, 0) })
	b.Run("Apply60Proving", func(b *testing.B) { s.benchApply(b, 60, 3) })
	paths := make([]format.Path, 1<<18)
	for i := range paths {
		paths[i] = s.some()
	}
	b.Run("Prove", func(b *testing.B) {
		b.ReportAllocs()
		var buf []byte
		for i := 0; b.Loop(); i++ {
			buf = s.prove(buf, paths[i%len(paths)])
		}
	})
	b.Run("Check", func(b *testing.B) { s.benchCheck(b, paths[:256]) })
}

// benchApply applies epochs as fast as it can, while others prove reads.
func (s *estate) benchApply(b *testing.B, updates, provers int) {
	var (
		times   []time.Duration
		total   time.Duration
		proofs  atomic.Int64
		done    atomic.Bool
		proving sync.WaitGroup
	)
	for range provers {
		proving.Go(func() {
			for buf := []byte(nil); !done.Load(); proofs.Add(1) {
				buf = s.prove(buf, s.some())
			}
		})
	}
	defer s.checkpoints()()
	allocated, collecting := sample("/gc/heap/allocs:bytes"), sample("/cpu/classes/gc/total:cpu-seconds")
	for b.Loop() {
		entries, start := s.epoch(updates), time.Now()
		s.apply(entries...)
		times, total = append(times, time.Since(start)), total+time.Since(start)
	}
	done.Store(true)
	proving.Wait()
	n := float64(b.N * updates)
	slices.Sort(times)
	b.ReportMetric(float64(total.Microseconds())/n, "µs/update")
	b.ReportMetric(float64(times[b.N/2].Microseconds())/float64(updates), "median-µs/update")
	b.ReportMetric(float64(times[b.N*99/100].Microseconds()), "p99-µs/epoch")
	b.ReportMetric((sample("/gc/heap/allocs:bytes")-allocated)/n, "B/update")
	b.ReportMetric((sample("/cpu/classes/gc/total:cpu-seconds")-collecting)/b.Elapsed().Seconds(), "gc-cores")
	b.ReportMetric(sample("/gc/heap/live:bytes")/1e6, "live-MB")
	b.ReportMetric(float64(proofs.Load())/b.Elapsed().Seconds(), "proofs/s")
}

func (s *estate) benchCheck(b *testing.B, paths []format.Path) {
	v, witnesses, bytes := s.History.Tip(), make([][]byte, len(paths)), 0
	for i, path := range paths {
		witnesses[i] = s.prove(nil, path)
		bytes += len(witnesses[i])
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i = (i + 1) % len(paths) {
		p := merkle.NewParser()
		shown := state.State{Files: fx.Must(p.Parse(witnesses[i], v.Header.Files)), Policy: v.State.Policy}
		if shown.Query(new(merkle.Walk), &format.Query{Path: paths[i]}).Status != format.OK {
			b.Fatal("a file is missing")
		}
		p.Release()
	}
	b.ReportMetric(float64(bytes/len(paths)), "B/witness")
}
