package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A giver is a ledger, or its remains.
type giver interface {
	Give(io.Writer, *catchup.Request) error
}

type giverFunc catchup.GiveFunc

func (f giverFunc) Give(w io.Writer, r *catchup.Request) error { return f(w, r) }

// from asks each of some ledgers in turn, as a node does. The requests are encoded on the way.
func from(givers ...giver) (f catchup.Fetch) {
	for _, g := range givers {
		f.Sources = append(f.Sources, catchup.Local(func(w io.Writer, sent *catchup.Request) error {
			var r catchup.Request
			fx.Must(0, codec.Decode(codec.Encode(sent), &r))
			return g.Give(w, &r)
		}))
	}
	return f
}

func backfill(l *ledger.Ledger, givers ...giver) {
	fx.Must(0, l.Taker.Backfill(from(givers...), func() {}))
}

// catchUp brings a closed ledger to a target, and returns it open.
func catchUp(o store.Options, genesis *format.Genesis, t *store.Target, f catchup.Fetch) (l *ledger.Ledger, leapt bool, err error) {
	l = fx.Must(ledger.Open(o, genesis))
	if leapt, err = l.Taker.CatchUp(t, f); leapt {
		fx.Must(0, l.Close())
		l = fx.Must(ledger.Open(o, genesis))
	}
	return l, leapt, err
}

// goOnWith replaces the server's ledger with a new one at a target, and returns the old one, which stays open.
func (a *aging) goOnWith(t *store.Target, givers ...giver) *ledger.Ledger {
	old := a.Ledger
	a.t.Cleanup(func() { old.Close() })
	a.Options.FS = vfs.NewMem()
	l, _, err := catchUp(a.Options, &a.team.Genesis, t, from(givers...))
	fx.Must(0, err)
	a.Ledger = l
	return old
}

func (a *aging) presentContents() map[format.Hash]bool {
	present := map[format.Hash]bool{}
	fx.Must(0, a.Lister.PresentContents(unpaced, func(h format.Hash, _ uint8) error {
		present[h] = true
		return nil
	}))
	return present
}

// replace goes on with a new ledger, which fetches its history after meanwhile. It checks that the
// present files stay as they were, and that every structure that is retained or owed keeps its place.
func (a *aging) replace(meanwhile func()) {
	fx.Must(a.client.Accept(a.Answer(a.client, nil, a.Size(), nil))) // the new ledger has no epoch to replay at first
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	present := a.presentContents()
	atHorizon := fx.Must(a.Past.View(a.History.Horizon())).Vector.At(a.client.Device.Slot())
	if end := a.History.Chain().End(); end > 0 && fx.Must(a.Past.View(end)).Vector.At(a.client.Device.Slot()) > atHorizon {
		atHorizon++ // a later one is owed in its place
	}
	epochs := map[uint32]uint64{}
	for counter := max(atHorizon, 1); counter <= a.History.Tip().State.Vector.At(a.client.Device.Slot()); counter++ {
		e, _, err := a.Past.Find(a.client.Device, counter)
		fx.Must(0, err)
		epochs[counter] = e.Header.Number
	}
	old := a.goOnWith(fx.Must(a.History.Target()), a.Ledger)
	if !maps.Equal(a.presentContents(), present) {
		a.t.Fatal("the present files have changed")
	}
	meanwhile()
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	present = a.presentContents()
	backfill(a.Ledger, old)
	a.Restart()
	if a.Store.Wants() || !maps.Equal(a.presentContents(), present) {
		a.t.Fatalf("the present files have changed, or it lacks %+v", a.History.Lack())
	}
	for counter, want := range epochs {
		if e, _, err := a.Past.Find(a.client.Device, counter); err != nil || e.Header.Number != want {
			a.t.Fatalf("structure %d is no longer found in epoch %d: %v", counter, want, err)
		}
	}
}

// A wanderer does random things to an aging server, and remembers its states.
type wanderer struct {
	*aging
	rand  *rand.Rand
	was   map[uint64]map[format.Hash]bool
	heads map[uint64]format.Head
}

func newWanderer(t *testing.T, seed uint64) *wanderer {
	return &wanderer{newAging(t), rand.New(rand.NewPCG(seed, 1)), map[uint64]map[format.Hash]bool{}, map[uint64]format.Head{}}
}

func (w *wanderer) wander(steps int, mayExpire bool) {
	for range steps {
		served := w.History.Horizon() + w.rand.Uint64N(w.Size()-w.History.Horizon()+1)
		switch n := w.rand.IntN(28); {
		case n < 3:
			w.Store.EndLoan()
			w.prune()
		case n < 5 && mayExpire:
			w.snapshot(uint32(w.rand.IntN(min(len(w.client.Policy.Snapshots)+1, 3))), uint64(min(w.rand.IntN(4), 1))*served)
		case n < 7 && mayExpire:
			w.limit(epoch.Limits{Horizon: served})
		default:
			w.save(fx.Update(w.client.Policy, w.randomChange(w.rand)), 0)
		}
		w.was[w.Size()] = w.files(w.Size())
		w.heads[w.Size()] = w.History.Head(w.Size())
	}
}

func seeds(t *testing.T, count uint64, test func(*wanderer)) {
	if testing.Short() {
		count = 2
	}
	for seed := range seeded.Seeds(t, count) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(newWanderer(t, seed))
		})
	}
}

// Again and again, the server goes on with a new ledger, and works and prunes before that has its history.
func TestANewLedgerKeepsWhatIsRetained(t *testing.T) {
	skip.Slow(t)
	seeds(t, 12, func(w *wanderer) {
		for range 12 {
			w.wander(1+w.rand.IntN(30), true)
			w.replace(func() { w.wander(w.rand.IntN(8), false) })
			w.checkKept(w.was, w.heads)
			w.checkServed(w.was)
		}
	})
}

// Another ledger is away for random times, so that it follows or leaps, and often has yet to fetch what its last leap
// left out. Its sources fail now and then, and it prunes whatever it has.
func TestALedgerThatKeepsFallingBehindKeepsWhatIsRetained(t *testing.T) {
	skip.Slow(t)
	seeds(t, 24, func(w *wanderer) {
		away := store.Options{Dir: "away", FS: vfs.NewMem()}
		unreliable := giverFunc(func(out io.Writer, r *catchup.Request) error {
			if w.rand.IntN(6) == 0 {
				return io.ErrUnexpectedEOF
			}
			return w.Giver.Give(out, r)
		})
		for range 20 {
			w.wander(1+w.rand.IntN(20), true)
			fx.Must(0, w.Saver.Checkpoint(unpaced))
			target := fx.Must(w.History.Target())
			l, _, _ := catchUp(away, &w.team.Genesis, target, from(unreliable))
			backfill(l, unreliable)
			fx.Must(l.Pruner.Prune(unpaced))
			fx.Must(0, l.Close())
			if w.rand.IntN(3) > 0 {
				continue
			}
			l, _, err := catchUp(away, &w.team.Genesis, target, from(w.Ledger))
			fx.Must(0, err)
			backfill(l, w.Ledger)
			fx.Must(l.Pruner.Prune(unpaced))
			fx.Must(0, l.Close())
			l = fx.Must(ledger.Open(away, &w.team.Genesis))
			if l.Store.Wants() || l.History.Partial() || !reflect.DeepEqual(codec.Encode(fx.Must(l.History.Target())), codec.Encode(target)) {
				w.t.Fatalf("it is at entry %d of %d, and lacks %+v", l.History.Durable(), w.History.Durable(), l.History.Lack())
			}
			own := w.Ledger
			w.Ledger = l
			w.checkKept(w.was, w.heads)
			w.checkServed(w.was)
			w.Ledger = own
			fx.Must(0, l.Close())
		}
	})
}

func TestANewLedgerProvesEveryOldState(t *testing.T) {
	s := newStory(t)
	r := rand.New(rand.NewPCG(1, 2))
	for range 2 {
		s.wander(r, 50)
		vouches := []format.Vouch{team.Vouch(0, s.History.Head(5))}
		s.History.KeepVouches(vouches)
		s.checkpoint()
		old := s.Ledger
		defer old.Close()
		s.Options.FS = vfs.NewMem()
		l, leapt, err := catchUp(s.Options, &team.Genesis, fx.Must(old.History.Target()), from(old))
		if err != nil || !leapt || !reflect.DeepEqual(l.History.Vouches(), vouches) {
			t.Fatalf("it has leapt: %v, and has the vouches %v: %v", leapt, l.History.Vouches(), err)
		}
		s.Ledger = l
		if _, err := l.Past.View(s.Size() - 1); !errors.Is(err, store.ErrWanted) {
			t.Errorf("a state that it has leapt over gave %v", err)
		}
		backfill(l, old)
		s.review(r)
	}
}

type countingWriter struct {
	io.Writer
	bytes *int
}

func (w countingWriter) Write(b []byte) (int, error) {
	*w.bytes += len(b)
	return w.Writer.Write(b)
}

// behind returns a closed ledger with the server's first epochs.
func (a *aging) behind(size uint64) store.Options {
	s := a.Fork(size)
	fx.Must(0, errors.Join(s.Saver.Checkpoint(unpaced), s.Close()))
	return s.Options
}

func TestALedgerThatWasAwayFetchesOnlyWhatItMissed(t *testing.T) {
	a := newAging(t)
	a.makeManyFiles("old")
	away := a.behind(a.Size())
	a.save(fx.Update(a.client.Policy, a.write("old/new")), 0)
	amendment := a.team.Amendment(a.client.Policy, 0, format.Edits{})
	signed := a.client.SignCounted(format.Structure{Op: format.OpAmend, Amendment: amendment})
	a.Order([]epoch.Entry{{Structure: signed.Structure, Grants: []format.Grant{{Device: 0, Key: 0}}}})
	a.Vote(epoch.AgeVote{Old: 2, Date: 3})
	a.Limit(epoch.Limits{SweepFence: 4})
	fx.Must(0, a.Saver.Checkpoint(unpaced))

	sent := 0
	l, leapt, err := catchUp(away, &a.team.Genesis, fx.Must(a.History.Target()), from(giverFunc(func(w io.Writer, r *catchup.Request) error {
		return a.Giver.Give(countingWriter{w, &sent}, r)
	})))
	t.Cleanup(func() { l.Close() })
	if err != nil || leapt || sent > 4<<10 {
		t.Fatalf("it has leapt: %v, and was sent %d bytes: %v", leapt, sent, err)
	}
	a.wantWhole(l, a.Ledger)
	if l.History.Limits().SweepFence != 4 || l.History.AgeVoteOf(0) != a.History.AgeVoteOf(0) || len(fx.Must(l.History.Grants(0))) != 1 {
		t.Errorf("it has the limits %+v, the vote %+v and the grants %v", l.History.Limits(), l.History.AgeVoteOf(0), fx.Must(l.History.Grants(0)))
	}
	for _, each := range []*ledger.Ledger{l, a.Ledger} {
		each.Writer.Apply(a.History.Durable()+1, []epoch.Item{{}})
	}
	if !a.History.Contains(l.History.Head(l.History.Tip().Size())) {
		t.Error("the next entry has made another epoch")
	}
}

// Its checkpoint has epochs that later entries of the log have made. Applying those would make them twice.
func TestALedgerThatStopsHalfwaySaysSoUntilItHasCaughtUp(t *testing.T) {
	a := newAging(t)
	a.save(fx.Update(a.client.Policy, a.write("first")), 0)
	away := a.behind(a.Size())
	a.makeManyFiles("missed")
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	runs := 0
	dying := giverFunc(func(w io.Writer, r *catchup.Request) error {
		if runs++; runs > 5 {
			return io.ErrUnexpectedEOF
		}
		return miser{a.Ledger}.Give(w, r)
	})
	l, _, err := catchUp(away, &a.team.Genesis, fx.Must(a.History.Target()), from(dying))
	fx.Must(0, l.Close())
	l = fx.Must(ledger.Open(away, &a.team.Genesis))
	if size := l.History.Tip().Size(); err == nil || !l.History.Partial() || size <= 2 || size >= a.Size() || l.History.Durable() != 1 {
		t.Errorf("it has %d epochs at entry %d, and is partial: %v: %v", size, l.History.Durable(), l.History.Partial(), err)
	}
	fx.Must(0, l.Close())

	l, leapt, err := catchUp(away, &a.team.Genesis, fx.Must(a.History.Target()), from(a.Ledger))
	t.Cleanup(func() { l.Close() })
	if err != nil || leapt || l.History.Partial() {
		t.Fatalf("it has leapt: %v, and is partial: %v: %v", leapt, l.History.Partial(), err)
	}
	a.wantWhole(l, a.Ledger)
}

// The node stops with a part of a state on disk, and then gets past that size by the log. A file in that state is gone by its next checkpoint.
func TestAStateThatCameOnlyInPartLeavesNoTrace(t *testing.T) {
	a := newAging(t)
	a.save(fx.Update(a.client.Policy, a.write("kept"), a.write("gone"), fx.Do(format.MakeDir, "d"), a.write("d/f")), 0)
	for i := range 3 { // more than one batch
		ballast := make([]format.Change, 500)
		for j := range ballast {
			ballast[j] = a.write(fmt.Sprint("ballast", i, "-", j))
			ballast[j].Attr.Xattrs = bytes.Repeat([]byte{1}, 7000)
		}
		a.save(fx.Update(a.client.Policy, ballast...), 0)
	}
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	disk := vfs.NewMem()
	o := store.Options{Dir: "new", FS: disk}
	crashed := store.Options{Dir: o.Dir, FS: vfs.NewMem()}
	l := fx.Must(ledger.Open(o, &a.team.Genesis))
	levels := 0
	_, err := l.Taker.CatchUp(fx.Must(a.History.Target()), from(giverFunc(func(w io.Writer, r *catchup.Request) error {
		if ledger.AsksForDirs(r) {
			levels++
		}
		if levels < 2 {
			return a.Giver.Give(w, r)
		}
		if len(l.StoredRecords("l")) == 0 {
			t.Error("no layer has been written yet")
		}
		l.Sync()
		fx.Must(vfs.Clone(disk, crashed.FS, o.Dir, o.Dir))
		return io.ErrUnexpectedEOF
	})))
	if !errors.Is(err, ledger.ErrNotGiven) {
		t.Fatalf("got %v", err)
	}
	fx.Must(0, l.Close())

	a.save(fx.Update(a.client.Policy, fx.Do(format.Remove, "gone")), 0)
	for _, a.Options = range []store.Options{o, crashed} {
		a.Restart()
		fx.Must(0, a.Saver.Checkpoint(unpaced))
		a.Restart() // which checks the tree against its hashes
	}
}

func TestALedgerOfAnotherHistoryIsToldSoAndLeftAsItIs(t *testing.T) {
	a := newAging(t)
	for range 3 {
		a.save(fx.Update(a.client.Policy, a.write("file")), 0)
	}
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	for _, size := range []uint64{a.Size() - 1, a.Size(), a.Size() + 1} {
		forked := a.Fork(2)
		for forked.Size() < size {
			forked.Order(nil)
		}
		fx.Must(0, forked.Saver.Checkpoint(unpaced))
		before := forked.StoredRecords(sharedKinds + "klm")
		_, err := forked.Taker.CatchUp(fx.Must(a.History.Target()), from(forked.Ledger, a.Ledger))
		if !errors.Is(err, catchup.ErrOtherHistory) || !maps.Equal(forked.StoredRecords(sharedKinds+"klm"), before) {
			t.Errorf("with %d epochs of %d: %v", size, a.Size(), err)
		}
		forked.Close()
	}
}

// The first source is of another history with as many epochs and amendments, or garbles each answer.
func TestNothingIsTakenThatDoesNotMatchTheHead(t *testing.T) {
	skip.Slow(t)
	a, other := newAging(t), newAging(t)
	for _, each := range []*aging{a, other, a, other} {
		each.save(fx.Update(each.client.Policy, fx.Do(format.MakeDir, fmt.Sprint(each.Size())), each.write(fmt.Sprint(each.Size(), "/f"))), 0)
		each.snapshot(0, each.Size())
		fx.Must(0, each.Saver.Checkpoint(unpaced))
	}
	garbler := func(at int) giver {
		return giverFunc(func(w io.Writer, r *catchup.Request) error {
			var answer bytes.Buffer
			fx.Must(0, a.Giver.Give(&answer, r))
			if ledger.IsCheckedByHashes(r) {
				answer.Bytes()[at%answer.Len()] ^= 1
			}
			_, err := answer.WriteTo(w)
			return err
		})
	}
	liars := []giver{other.Ledger}
	for at := range 300 {
		liars = append(liars, garbler(at))
	}
	for _, liar := range liars {
		o := store.Options{Dir: "new", FS: vfs.NewMem()}
		// The two take turns, so that the liar is asked first for each piece.
		both := catchup.Fetch{Sources: []catchup.Source{func(r *catchup.Request, read func(io.Reader) bool) error {
			enough := false
			for _, source := range from(liar, a.Ledger).Sources {
				if !enough {
					source(r, func(in io.Reader) bool { enough = read(in); return enough })
				}
			}
			return nil
		}}}
		l, _, err := catchUp(o, &a.team.Genesis, fx.Must(a.History.Target()), both)
		fx.Must(0, errors.Join(err, l.Taker.Backfill(both, func() {})))
		a.wantWhole(l, a.Ledger)
		l.Close()
	}
}

// A device that is away may be waiting for its last results, which have expired.
func TestANewLedgerFetchesTheResultsThatADeviceIsOwed(t *testing.T) {
	s := newStory(t)
	away := team.Client(1)
	for i := range 3 {
		s.OrderOps(away.SignCounted(fx.Update(team.Policy, fx.Write(fmt.Sprint(i), 1))))
	}
	for range 2 {
		s.save(fx.Write("later", 1))
		s.checkpoint()
	}
	s.Limit(epoch.Limits{Horizon: s.Size()})
	s.checkpoint()
	fx.Must(s.Pruner.Prune(unpaced))
	l, _, err := catchUp(store.Options{Dir: "new", FS: vfs.NewMem()}, &team.Genesis, fx.Must(s.History.Target()), from(s.Ledger))
	fx.Must(0, err)
	defer l.Close()
	remains := s.AsRemains()
	backfill(l, giverFunc(func(w io.Writer, r *catchup.Request) error {
		if !ledger.AsksForRun(r) {
			return s.Giver.Give(w, r)
		}
		return remains.Give(w, ledger.StartingAt(r, s.History.Horizon()-1))
	}))
	fx.Must(l.Pruner.Prune(unpaced))
	if _, _, err := l.Past.Find(away.Device, 1); !errors.Is(err, store.ErrWanted) || !l.History.Lack().IsZero() {
		t.Errorf("before they have come, it lacks %q, and a result gave %v", l.History.Lack(), err)
	}
	backfill(l, s.Ledger)
	fx.Must(l.Pruner.Prune(unpaced))
	for counter := uint32(1); counter <= 3; counter++ {
		if e, _, err := l.Past.Find(away.Device, counter); err != nil || e.Header.Number != uint64(counter) || l.Store.Wants() {
			t.Errorf("structure %d: %v", counter, err)
		}
	}
}

func TestAStateIsNotPrunedWhileItIsBeingFetched(t *testing.T) {
	a := newAging(t)
	a.save(fx.Update(a.client.Policy, fx.Do(format.MakeDir, "d"), a.write("d/f")), 0)
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	target := fx.Must(a.History.Target())
	l, _, err := catchUp(store.Options{Dir: "new", FS: vfs.NewMem()}, &a.team.Genesis, target, from(giverFunc(func(w io.Writer, r *catchup.Request) error {
		if ledger.AsksForDirs(r) {
			a.save(fx.Update(a.client.Policy, fx.Do(format.RemoveTree, "d")), 0)
			a.prune()
			a.limit(epoch.Limits{Horizon: a.Size()})
			a.prune()
		}
		return a.Giver.Give(w, r)
	})))
	t.Cleanup(func() { l.Close() })
	if err != nil {
		t.Error(err)
	}
}

// It has fetched every epoch and its source is gone, when the horizon passes a snapshot that it has yet to replay up to.
func TestEpochsAreReplayedLaterThoughTheHorizonHasRisenIntoThem(t *testing.T) {
	seeds(t, 6, func(w *wanderer) {
		w.wander(40, false)
		w.snapshot(0, w.Size()/3)
		fx.Must(0, w.Saver.Checkpoint(unpaced))
		source := from(w.goOnWith(fx.Must(w.History.Target()), w.Ledger))
		var stopped error
		source.Pace = func() error { return stopped }
		if err := w.Taker.Backfill(source, func() { stopped = io.ErrClosedPipe }); !errors.Is(err, io.ErrClosedPipe) || w.History.Lack().NeedsOthers() || w.Store.Sought() {
			w.t.Fatalf("it lacks %q: %v", w.History.Lack(), err)
		}
		w.limit(epoch.Limits{Horizon: w.Size() * 2 / 3})
		w.prune()
		backfill(w.Ledger)
		w.prune()
		w.Restart()
		w.checkKept(w.was, w.heads)
	})
}

// The source has left nothing out by its own horizon, which is later.
func TestEpochsThatHaveExpiredOnlyElsewhereStayWanted(t *testing.T) {
	a := newAging(t)
	for range 6 {
		a.save(fx.Update(a.client.Policy, a.write("file")), 0)
	}
	a.limit(epoch.Limits{Horizon: 3})
	a.prune()
	l, _, err := catchUp(store.Options{Dir: "new", FS: vfs.NewMem()}, &a.team.Genesis, fx.Must(a.History.Target()), from(a.Ledger))
	fx.Must(0, err)
	defer l.Close()
	a.save(fx.Update(a.client.Policy, a.write("file")), 0)
	a.prune()
	a.limit(epoch.Limits{Horizon: a.Size()})
	a.Store.EndLoan()
	a.prune()
	if backfill(l, a.Ledger); len(l.History.Lack().Epochs) == 0 {
		t.Errorf("it lacks only %q", l.History.Lack())
	}
}

// BenchmarkCatchUp gives the rates at which a ledger replays what it has missed, and at which a new one fetches and replays its history.
func BenchmarkCatchUp(b *testing.B) {
	const updates, perEpoch, files = 100_000, 4, 20_000
	s, writer := team.Server(), team.Client(0)
	defer s.Close()
	s.OrderOps(writer.SignCounted(fx.Update(team.Policy, fx.Write("first", 1))))
	for n := 0; n < updates; n += perEpoch {
		var ops []*verify.Op
		for i := n; i < n+perEpoch; i++ {
			ops = append(ops, writer.SignCounted(fx.Update(team.Policy, fx.Write(fmt.Sprint(i%files), uint64(i)))))
		}
		s.OrderOps(ops...)
		fx.Must(writer.Accept(s.Answer(writer, nil, s.Size(), nil)))
		if n%6000 == 0 {
			fx.Must(0, s.Saver.Checkpoint(nothing))
		}
	}
	fx.Must(0, s.Saver.Checkpoint(nothing))
	for name, size := range map[string]uint64{"away": 2, "new": 1} {
		b.Run(name, func(b *testing.B) {
			var untilServing time.Duration
			for b.Loop() {
				behind := s.Fork(size)
				fx.Must(0, errors.Join(behind.Saver.Checkpoint(nothing), behind.Close()))
				began := time.Now()
				l, _, err := catchUp(behind.Options, &team.Genesis, fx.Must(s.History.Target()), from(s.Ledger))
				fx.Must(0, err)
				untilServing += time.Since(began)
				backfill(l, s.Ledger)
				l.Close()
			}
			b.ReportMetric(float64(b.N)*updates/b.Elapsed().Seconds(), "updates/s")
			b.ReportMetric(untilServing.Seconds()/float64(b.N), "s-until-serving")
		})
	}
}
