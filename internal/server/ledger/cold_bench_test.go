package ledger_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

const peakUpdates, peakEpochs = 3000, 750 // a second

// BenchmarkCold plays the peak to a ledger whose history becomes cold at once, in blocks in memory. It then reads old states.
//
//	go test ./internal/server/ledger -run - -bench Cold -v -benchtime 1x -files 1000000 -seconds 300
func BenchmarkCold(b *testing.B) {
	s := openEstate(b)
	s.coolAll()
	var (
		made             []format.Path
		storing, cooling cost
		first            = s.History.Tip().Size()
		coldBefore       = s.coldBytes()
		hashesBefore     = s.BytesOf('t')
	)
	for second := 2; second <= *peakSeconds; second += 2 {
		s.playPeak(2, &made)
		storing.add(func() { s.Saver.Checkpoint(nothing) })
		if second%60 == 0 || second+2 > *peakSeconds {
			cooling.add(s.coolAll)
		}
	}
	seconds := float64(*peakSeconds)
	inBlocks := float64(s.coldBytes()-coldBefore) / seconds / peakUpdates
	inLedger := float64(s.BytesOf('t')-hashesBefore) / seconds / peakUpdates
	b.ReportMetric(inBlocks, "cold-B/update")
	b.ReportMetric(inLedger, "ledger-B/update")
	b.ReportMetric(3*inBlocks+40*inLedger, "on-40-B/update")
	b.ReportMetric(storing.cpu.Seconds()/seconds, "checkpoint-cores")
	b.ReportMetric(cooling.cpu.Seconds()/seconds, "cool-cores")
	defer func() {
		middle := (first + s.History.Chain().End()) / 2
		s.timed("replaying ten seconds", func() {
			for size := middle; size < middle+10*peakEpochs; {
				size += uint64(len(fx.Must(s.Archive().Epochs(size, middle+10*peakEpochs))))
			}
		})
		ignore := func(format.Hash, uint8) error { return nil }
		s.timed("naming the present files", func() { fx.Must(0, s.Lister.PresentContents(nothing, ignore)) })
		s.timed("naming all live blocks", func() { fx.Must(0, s.Lister.Contents(0, nothing, ignore)) })
	}()
	for range 5 {
		s.Past.Forget()
		size := first + rand.Uint64N(s.History.Chain().End()-first)
		s.timed(fmt.Sprint("the state at ", size), func() { fx.Must(s.Archive().OldState(size, s.History.Tip().Size(), []format.Query{{Path: s.some()}})) })
	}
}

// playPeak has a quarter of the updates make a file, and some remove one.
func (s *estate) playPeak(seconds int, made *[]format.Path) {
	var updates []epoch.Entry
	for range seconds * peakEpochs {
		for range peakUpdates / peakEpochs {
			updates = append(updates, s.peakUpdate(made))
		}
		s.apply(slices.Clone(updates)...)
		updates = updates[:0]
	}
}

func (s *estate) coolAll() {
	out := cold.Sink{Put: s.blocks.put}
	order := func(g *epoch.Cooling) bool {
		s.index++
		s.Writer.Apply(s.index, []epoch.Item{{Cooling: g}})
		return g != nil
	}
	fx.Must(0, s.Saver.Checkpoint(nothing))
	for order(fx.Must(s.Cooler.MakeRun(s.History.Saved(), 0, out))) {
		for len(s.History.Chain().Mergeable()) > 0 {
			order(fx.Must(s.Cooler.MakeMerged(s.History.Chain().Mergeable()[0], out)))
		}
	}
	fx.Must(0, s.Saver.Checkpoint(nothing))
	fx.Must(s.Pruner.Prune(nothing))
}

func (s *estate) coldBytes() (bytes int) {
	fx.Must(0, s.Lister.ColdBlocks(func(h format.Hash, _ uint8) error {
		bytes += len(s.blocks.blocks[h])
		return nil
	}))
	return bytes
}

func (s *estate) timed(what string, work func()) {
	var spent cost
	began, reads, bytes := time.Now(), s.blocks.reads, s.blocks.readBytes
	spent.add(work)
	fmt.Printf("%s: %v, %v of CPU, %d blocks of %d KB\n", what, time.Since(began).Round(time.Millisecond), spent.cpu.Round(time.Millisecond),
		s.blocks.reads-reads, (s.blocks.readBytes-bytes)>>10)
}

// BenchmarkReturn has a ledger miss some seconds of the peak, of which the last five minutes are still warm, and then catch up.
//
//	go test ./internal/server/ledger -run - -bench Return -v -benchtime 1x -files 3000000 -seconds 600
func BenchmarkReturn(b *testing.B) {
	s := openEstate(b)
	s.coolAll()
	away := store.Options{Dir: b.TempDir(), Blocks: s.blocks.get}
	snapshot, w := io.Pipe()
	go func() { w.CloseWithError(s.Store.Snapshot(w)) }()
	fx.Must(0, store.Receive(away, snapshot))
	var made []format.Path
	for second := 2; second <= *peakSeconds; second += 2 {
		s.playPeak(2, &made)
		fx.Must(0, s.Saver.Checkpoint(nothing))
		if second%60 == 0 && second <= *peakSeconds-300 {
			s.coolAll()
		}
	}
	var moved byteCount
	counting := giverFunc(func(w io.Writer, r *catchup.Request) error { return s.Giver.Give(io.MultiWriter(w, &moved), r) })
	step := func(what string, work func()) {
		s.timed(what, work)
		fmt.Printf("  %d MB moved\n", moved>>20)
		moved = 0
	}
	var l *ledger.Ledger
	open := func() { l = fx.Must(ledger.Open(away, s.genesis)) }
	step("starting", open)
	step("until it serves", func() {
		if fx.Must(l.Taker.CatchUp(fx.Must(s.History.Target()), from(counting))) {
			fx.Must(0, l.Close())
			open()
		}
	})
	began := time.Now()
	step("until it has replayed the warm history", func() {
		fx.Must(0, l.Taker.Backfill(from(counting), func() { fmt.Println("ready after", time.Since(began)) }))
	})
	l.Close()
}
