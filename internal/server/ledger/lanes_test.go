package ledger_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/undo"
)

// A specification applies epochs on one goroutine, to tries of plain nodes, and as a voucher too.
type specification struct {
	t       *testing.T
	ledger  *ledger.Ledger
	state   state.State
	header  format.Header
	voucher verify.Replayer
	replays []proof.Epoch // that it has yet to replay
	results map[format.Status]int
	logged  *epoch.Epoch                 // the last that compareLogs has seen
	epochs  []*epoch.Epoch               // since then
	owners  map[uint64][]format.DeviceID // of the sizes that have had tickets
}

// comparePins holds the tip's against the tickets that no view has passed.
func (s *specification) comparePins(items []epoch.Item) {
	tip := s.ledger.History.Tip()
	var want []format.Head
	for _, size := range slices.Sorted(maps.Keys(s.owners)) {
		if slices.ContainsFunc(s.owners[size], func(d format.DeviceID) bool { return s.state.Tally.Seen.At(d) < size }) {
			want = append(want, s.ledger.History.Head(size))
		}
	}
	if got := listedPins(s.ledger); !slices.Equal(got, want) {
		s.t.Fatalf("at size %d the pins are %v, want %v", tip.Size(), got, want)
	}
	for i := range items {
		s.owners[tip.Size()] = append(s.owners[tip.Size()], items[i].Pinned...)
	}
	if owners := s.owners[tip.Size()]; len(owners) > 0 && len(owners)%2 == 0 { // or else the next epoch finds them first
		if pins := s.ledger.Writer.PinsOf(owners[0]); !slices.Contains(pins, tip.Size()) {
			s.t.Fatalf("device %d has a ticket at size %d, and the pins %v", owners[0], tip.Size(), pins)
		}
	}
}

// compareLogs holds the undo log that comes of the walks' edits against that of plain tries. It leaves the edits to the checkpoint.
func (s *specification) compareLogs() {
	plain, before := undo.NewViewDiffer(), s.logged
	var copies []*epoch.Epoch
	for _, e := range s.epochs {
		plain.AddViews(e, before.View(), e.View())
		if e.TakeEdits != nil {
			edits := e.TakeEdits()
			e.TakeEdits = func() *layers.Edits { return edits }
		}
		bare := *e
		bare.TakeEdits, before = nil, e
		copies = append(copies, &bare)
	}
	want := describeLog(plain.Log)
	for name, epochs := range map[string][]*epoch.Epoch{"edits": s.epochs, "records": copies} {
		if got := describeLog(fx.Must(undo.OfVersions(s.logged, epochs))); !slices.Equal(got, want) || plain.Failure != nil {
			s.t.Fatalf("the log from the %s has %d changes, and differs from the plain one with %d (%v)", name, len(got), len(want), plain.Failure)
		}
	}
	s.logged, s.epochs = before, nil
}

func describeLog(u *undo.Log) (lines []string) {
	for dir, changes := range u.Dirs() {
		if dir.Emptied != 0 {
			lines = append(lines, fmt.Sprint(dir.ID, dir.Emptied))
		}
		for _, c := range changes {
			lines = append(lines, fmt.Sprint(dir.ID, c.Epoch, string(c.Edit)))
		}
	}
	return lines
}

// apply has the ledger apply an entry, and holds each epoch against its own. The costs decide where epochs end.
func (s *specification) apply(items []epoch.Item) {
	unplaced := 0
	for i := range items {
		unplaced += len(items[i].Entries)
	}
	for _, e := range s.ledger.Writer.Apply(s.ledger.History.Tip().Size(), items) {
		unplaced -= len(e.Counted)
		var w merkle.Walk
		b := s.state.Begin(&w, &s.header, func() format.Head { return s.ledger.History.Head(e.Header.Number) })
		for i := range e.Counted {
			n, before := &e.Counted[i], w.Cost()
			result, err := b.Apply(&n.Structure, n.Structure.Hash(), n.Structure.Redacted)
			if cost := w.Cost() - before + state.StructureSize(&n.Structure); err != nil || result != n.Result || cost != e.Costs[i] {
				s.t.Fatalf("structure %d of epoch %d: %v for %d, and not %v for %d (%v)", i, e.Header.Number, n.Result, e.Costs[i], result, cost, err)
			}
			s.results[result.Status]++
		}
		if s.header, _ = b.EndAs(&e.Header, &e.Pins); s.header != e.Header {
			s.t.Fatalf("the header is\n%+v, and not\n%+v", e.Header, s.header)
		}
		s.state = b.State
		s.epochs = append(s.epochs, e)
		s.replays = append(s.replays, *fx.Must(s.ledger.Past.Replay(e.Header.Number)))
	}
	if unplaced != 0 {
		s.t.Fatalf("%d structures were left out", unplaced)
	}
	s.comparePins(items)
}

// vouch replays side by side.
func (s *specification) vouch() {
	history, size := s.ledger.History, s.header.Size()
	head := format.Checkpoint{Before: history.Frontier(size - 1), Header: s.header}
	if err := s.voucher.Audit(s.replays, history.ConsistencyProof(size, size), &head); err != nil {
		s.t.Fatal(err)
	}
	s.replays = nil
}

func inBackground(check func() bool) (wait func() bool) {
	outcome := make(chan bool, 1)
	go func() { outcome <- check() }()
	return func() bool { return <-outcome }
}

func TestLanesMakeTheHeadersOfTheSerialCode(t *testing.T) {
	skip.Slow(t)
	owners := make([]format.UserID, 200)
	for i := range owners {
		owners[i] = format.UserID(i / 2)
	}
	team := fx.NewPresentTeam(owners...)
	seeds, entries := uint64(4), 120
	if testing.Short() {
		seeds, entries = 2, 30
	}
	for seed := range seeded.Seeds(t, seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			o := store.Options{Dir: "ledger", FS: vfs.NewMem(), TreeMemory: []int{256 << 10, 1 << 30}[seed%2]}
			l := fx.Must(ledger.Open(o, &team.Genesis))
			defer func() { l.Close() }()
			genesis := state.Genesis(team.Policy)
			s := &specification{t: t, ledger: l, state: state.State{Policy: team.Policy}, header: genesis, results: map[format.Status]int{}}
			s.logged, s.owners = l.History.Tip(), map[uint64][]format.DeviceID{}
			s.voucher = verify.Replayer{Header: genesis, Policy: team.Policy, Async: inBackground}

			dirs := []string{"hot", "a", "a/a", "a/b", "a/b/a", "a/b/a/a", "b", "b/a"}
			var mkdirs []format.Change
			for _, dir := range dirs {
				mkdirs = append(mkdirs, fx.Do(format.MakeDir, dir))
			}
			s.apply([]epoch.Item{{Entries: []epoch.Entry{{Structure: team.Client(0).SignCounted(fx.Update(team.Policy, mkdirs...)).Structure}}}})
			file := func() format.Path {
				uneven := func(n int) int { return int(float64(n) * math.Pow(r.Float64(), 3)) }
				return append(fx.Path(dirs[uneven(len(dirs))]), tagOf(uneven(2000)))
			}
			m := newMix(l, team, r, file, fx.Path("a/b"), s.apply)
			for i := range entries {
				s.apply(m.entry(1+r.IntN(1<<r.IntN(10)), r.IntN(100), 1+r.IntN(4)))
				if r.IntN(8) == 0 || i == entries-1 {
					s.vouch()
					s.compareLogs()
					fx.Must(0, l.Saver.Checkpoint(nothing))
				}
			}
			for _, status := range []format.Status{format.OK, format.Exists, format.NotFound, format.Leased, format.OverQuota} {
				if s.results[status] == 0 && !testing.Short() {
					t.Errorf("no result was %q: %v", status, s.results)
				}
			}
			l.Close()
			l = fx.Must(ledger.Open(o, &team.Genesis)) // which checks all that was stored against the header
		})
	}
}
