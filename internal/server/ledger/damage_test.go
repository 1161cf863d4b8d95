package ledger_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// removeManyFiles leaves a history in which the larger kinds of record fill several blocks of a table.
func (a *aging) removeManyFiles() {
	a.save(fixture.Update(a.client.Policy, fixture.Do(format.MakeDir, "d")), 0)
	for epoch := range 200 {
		var changes []format.Change
		for i := range 12 {
			name := fmt.Sprint("d/", epoch, "-", i)
			changes = append(changes, a.write(name), a.write(name+"-gone"), fixture.Do(format.Remove, name+"-gone"))
		}
		a.save(fixture.Update(a.client.Policy, changes...), 0)
	}
	fixture.Must(0, a.Saver.Checkpoint(unpaced))
	a.Restart()
	a.save(fixture.Update(a.client.Policy, fixture.Do(format.RemoveTree, "d")), 0)
	fixture.Must(0, a.Saver.Checkpoint(unpaced))
}

// A flip is the place of a bad bit in the largest table of a kind of key.
type flip struct {
	kind    byte
	percent int64
}

// damaged returns the remains of a copy of a server's ledger with bad bits.
func (a *aging) damaged(s *fixture.Server, flips ...flip) *ledger.Remains {
	s.Restart()
	names, sizes := map[byte]string{}, map[byte]int64{}
	for _, at := range flips {
		names[at.kind], sizes[at.kind] = s.LargestTable(at.kind)
	}
	s.Close()
	o := store.Options{Dir: s.Options.Dir, FS: vfs.NewMem(), Blocks: s.Options.Blocks}
	fixture.Must(vfs.Clone(s.Options.FS, o.FS, o.Dir, o.Dir))
	s.Ledger = fixture.Must(ledger.Open(s.Options, &a.team.Genesis))

	for _, at := range flips {
		table := fixture.Must(o.FS.OpenReadWrite(o.FS.PathJoin(o.Dir, names[at.kind]), vfs.WriteCategoryUnspecified))
		bit := make([]byte, 1)
		fixture.Must(table.ReadAt(bit, sizes[at.kind]*at.percent/100))
		bit[0] ^= 1
		fixture.Must(table.WriteAt(bit, sizes[at.kind]*at.percent/100))
		table.Close()
	}
	l := fixture.Must(ledger.OpenRemains(o))
	a.t.Cleanup(func() { l.Close() })
	return l
}

// successor returns a new ledger that stands where a damaged one stood, with all that it and some others give.
func (a *aging) successor(of *ledger.Remains, others ...giver) *ledger.Ledger {
	a.t.Helper()
	sources := append([]giver{of}, others...)
	o := store.Options{Dir: "successor", FS: vfs.NewMem(), Blocks: a.Options.Blocks}
	if err := ledger.Succeed(o, &a.team.Genesis, fixture.Must(of.Target()), from(sources...)); err != nil {
		a.t.Fatal(err)
	}
	l := fixture.Must(ledger.Open(o, &a.team.Genesis))
	a.t.Cleanup(func() { l.Close() })
	backfill(l, sources...)
	return l
}

// sharedKinds are the records that are the same in all ledgers of one history, until some expire.
const sharedKinds = "aeghrt"

// wantWhole checks that a ledger has every record of the history of an undamaged one, and shows the same states.
func (a *aging) wantWhole(got, want *ledger.Ledger) {
	a.t.Helper()
	if got.Store.Wants() || !maps.Equal(got.StoredRecords(sharedKinds), want.StoredRecords(sharedKinds)) {
		a.t.Fatalf("the history differs, and it lacks %q", got.History.Lack())
	}
	if got.History.Durable() != want.History.Durable() || got.Store.Snapshot(io.Discard) != nil || !maps.Equal(served(got), served(want)) {
		a.t.Fatalf("it is at entry %d of %d, with %d files of %d", got.History.Durable(), want.History.Durable(), len(served(got)), len(served(want)))
	}
	for size := uint64(1); size <= want.History.Tip().Size(); size += 40 {
		if !maps.Equal(a.filesIn(got, size), a.filesIn(want, size)) {
			a.t.Fatalf("the files at size %d differ", size)
		}
	}
}

func (a *aging) filesIn(l *ledger.Ledger, size uint64) map[format.Hash]bool {
	return (&aging{Server: &fixture.Server{Ledger: l}, t: a.t}).files(size)
}

func served(l *ledger.Ledger) map[format.Hash]bool {
	files := map[format.Hash]bool{}
	fixture.Must(0, l.Lister.ServedContents(unpaced, func(h format.Hash, _ uint8) error {
		files[h] = true
		return nil
	}))
	return files
}

// The helper has other checkpoints, a longer history, and damage of its own in the same kind of record.
func TestTheSuccessorOfADamagedLedgerIsTheOneFromBeforeTheDamage(t *testing.T) {
	t.Parallel()
	a := newAging(t)
	a.removeManyFiles()
	behind := a.Fork(a.Size() - 1)
	defer func() { behind.Close() }()
	fixture.Must(0, behind.Saver.Checkpoint(unpaced))
	for _, test := range []struct{ own, helpers flip }{
		{flip{'e', 10}, flip{'e', 70}},
		{flip{'r', 85}, flip{'r', 5}},
		{flip{'h', 5}, flip{'e', 50}},
	} {
		a.wantWhole(a.successor(a.damaged(behind, test.own), a.damaged(a.Server, test.helpers)), behind.Ledger)
	}
}

// Each epoch is whole in one of the two. A block is three hundredths of the table.
func TestALedgerIsMadeFromTwoWhoseBadBlocksAlternateOrAreNeighbours(t *testing.T) {
	t.Parallel()
	a := newAging(t)
	a.removeManyFiles()
	for _, flips := range [][2][]flip{
		{{{'e', 10}, {'e', 60}}, {{'e', 35}, {'e', 85}}},
		{{{'e', 10}}, {{'e', 13}}},
	} {
		one, other := a.damaged(a.Server, flips[0]...), a.damaged(a.Server, flips[1]...)
		a.wantWhole(a.successor(one, other), a.Ledger)
		a.wantWhole(a.successor(other, one), a.Ledger)
	}
}

// A miser gives at most two epochs at a time.
type miser struct{ giver }

func (m miser) Give(w io.Writer, r *catchup.Request) error {
	if ledger.AsksForRun(r) {
		r = ledger.Narrowed(r, 2)
	}
	return m.giver.Give(w, r)
}

// The blocks of two nodes' tables end at different epochs, so no one node may have all that was in a bad block.
func TestALedgerIsMadeThoughEachHelperHasOnlyPartOfABadBlock(t *testing.T) {
	t.Parallel()
	a := newAging(t)
	a.removeManyFiles()
	a.wantWhole(a.successor(a.damaged(a.Server, flip{'e', 10}), miser{a.Ledger}), a.Ledger)
}

// No other ledger helps, or the other has the same damage.
func TestDamageToWhatFollowsFromTheEpochsNeedsNoHelper(t *testing.T) {
	t.Parallel()
	a := newAging(t)
	a.removeManyFiles()
	for _, at := range []flip{{'l', 80}, {'r', 50}, {'p', 1}} {
		a.wantWhole(a.successor(a.damaged(a.Server, at)), a.Ledger)
	}
}

func TestAPresentStateThatNobodyCanReadIsMadeAgainFromTheHorizon(t *testing.T) {
	t.Parallel()
	for _, expires := range []bool{false, true} {
		a := newAging(t)
		a.save(fixture.Update(a.client.Policy, a.write("early")), 0)
		if expires {
			a.limit(epoch.Limits{Horizon: a.Size()})
			a.prune()
			a.Restart()
		}
		a.makeManyFiles("a")
		a.prune()
		l := a.successor(a.damaged(a.Server, flip{'l', 50}))
		if l.History.Partial() || l.History.Durable() != a.History.Durable() || !l.History.Lack().IsZero() || !maps.Equal(served(l), served(a.Ledger)) {
			t.Errorf("it is at entry %d of %d, and lacks %q", l.History.Durable(), a.History.Durable(), l.History.Lack())
		}
	}
}

func TestNothingComesFromALedgerThatLacksTheRecords(t *testing.T) {
	t.Parallel()
	a := newAging(t)
	a.removeManyFiles()
	damaged := a.damaged(a.Server, flip{'e', 10})
	l := a.successor(damaged)
	lost := l.History.Lack().Epochs
	shorter := a.Fork(lost[0].From)
	forked := a.Fork(lost[0].From)
	for forked.Size() < a.Size() {
		forked.Order(nil)
	}
	pruned := a.Fork(a.Size())
	fixture.Must(0, pruned.Saver.Checkpoint(unpaced))
	pruned.Limit(epoch.Limits{Horizon: pruned.Size()})
	helpers := map[string]giver{"equally damaged": a.damaged(a.Server, flip{'e', 10})}
	for name, s := range map[string]*fixture.Server{"shorter": shorter, "forked": forked, "pruned": pruned} {
		defer s.Close()
		fixture.Must(0, s.Saver.Checkpoint(unpaced))
		fixture.Must(s.Pruner.Prune(unpaced))
		helpers[name] = s.Ledger
	}
	for name, helper := range helpers {
		if backfill(l, helper); !slices.Equal(l.History.Lack().Epochs, lost) {
			t.Errorf("with a ledger that is %s, it lacks %v of %v", name, l.History.Lack().Epochs, lost)
		}
	}
}

// Nothing else says what those epochs did, so they stay wanted, and no block may be freed.
func TestALedgerIsMadeThoughAllHaveLostTheSameEpochs(t *testing.T) {
	t.Parallel()
	a := newAging(t)
	a.makeManyFiles("first") // which gets a checkpoint of its own, for the history to go on from
	fixture.Must(0, a.Saver.Checkpoint(unpaced))
	resumes := a.Size()
	a.removeManyFiles()
	a.Restart()
	a.CompactAll()
	one, other := a.damaged(a.Server, flip{'e', 5}), a.damaged(a.Server, flip{'e', 5})
	l := a.successor(one, other)
	lack := l.History.Lack()
	if len(lack.Epochs) != 1 || lack.Epochs[0].To-lack.Epochs[0].From > 2 || !slices.Equal(lack.Unreplayed, epoch.Spans{{From: lack.Epochs[0].From, To: resumes}}) {
		t.Fatalf("one bad block has cost %v", lack)
	}
	lost := lack.Epochs[0].From
	for _, size := range []uint64{lost, resumes, resumes + 100, a.Size()} {
		if !maps.Equal(a.filesIn(l, size), a.files(size)) {
			t.Errorf("the files at size %d differ", size)
		}
	}
	named := map[format.Hash]bool{}
	name := func(h format.Hash, _ uint8) error { named[h] = true; return nil }
	_, replayErr := l.Past.Replay(lost)
	_, viewErr := l.Past.View(lost + 1)
	_, _, findErr := l.Past.Find(a.client.Device, fixture.Must(a.Past.Epoch(lost)).Counted[0].Structure.Counter)
	_, traceErr := archive.Archive{Past: l.Past}.Trace(a.Size(), a.Size(), fixture.Path("first/absent"))
	for what, err := range map[string]error{
		"a replay": replayErr, "a state": viewErr, "a structure": findErr, "a trace": traceErr,
		"a sweep": l.Lister.Contents(0, unpaced, name), "a backup": l.Lister.ServedContents(unpaced, name),
	} {
		if !errors.Is(err, store.ErrLost) {
			t.Errorf("%s got %v", what, err)
		}
	}
	if !maps.Equal(named, served(a.Ledger)) {
		t.Errorf("a backup would have %d files of %d", len(named), len(served(a.Ledger)))
	}

	backfill(l, a.Ledger) // as when a node comes back, or an operator brings a backup
	a.wantWhole(l, a.Ledger)
}

func TestLostEpochsHoldNothingUpOnceTheyHaveExpired(t *testing.T) {
	t.Parallel()
	a := newAging(t)
	a.removeManyFiles()
	damaged := a.damaged(a.Server, flip{'e', 10})
	a.goOnWith(fixture.Must(damaged.Target()), damaged)
	backfill(a.Ledger, damaged)
	a.save(fixture.Update(a.client.Policy, a.write("later")), 0)
	a.limit(epoch.Limits{Horizon: a.Size()})
	a.prune()
	backfill(a.Ledger)
	if a.Store.Wants() || len(a.live()) != 1 {
		t.Errorf("it lacks %q", a.History.Lack())
	}
}

// The history that led to the snapshot has expired, and each ledger has lost another part of its state.
func TestAnOldStateIsPutTogetherFromDamagedLedgers(t *testing.T) {
	t.Parallel()
	a := newAging(t)
	for _, dir := range []string{"a", "b"} {
		a.makeManyFiles(dir)
	}
	size := a.Size()
	want := a.files(size)
	a.prune()
	a.snapshot(0, size)
	a.save(fixture.Update(a.client.Policy, fixture.Do(format.RemoveTree, "a"), fixture.Do(format.RemoveTree, "b")), 0)
	a.limit(epoch.Limits{Horizon: a.Size()})
	a.prune()
	a.Restart()
	a.CompactAll()

	early, late := a.damaged(a.Server, flip{'l', 25}), a.damaged(a.Server, flip{'l', 75})
	a.goOnWith(fixture.Must(early.Target()), early)
	backfill(a.Ledger, early, early)
	if _, err := a.Past.View(size); !errors.Is(err, store.ErrWanted) || !slices.Equal(a.History.Lack().Bases, []uint64{size}) {
		t.Errorf("a state was made without a directory that no ledger has: %v", err)
	}
	backfill(a.Ledger, early, late)
	if !maps.Equal(a.files(size), want) || !maps.Equal(a.live(), want) || len(a.presentContents()) > 0 {
		t.Errorf("of %d files, %d are in the snapshot, %d are live and %d are present", len(want), len(a.files(size)), len(a.live()), len(a.presentContents()))
	}
}

// makeManyFiles makes a directory whose layer has several pages.
func (a *aging) makeManyFiles(dir string) {
	a.save(fixture.Update(a.client.Policy, fixture.Do(format.MakeDir, dir)), 0)
	for epoch := range 10 {
		var changes []format.Change
		for i := range 200 {
			changes = append(changes, a.write(fmt.Sprint(dir, "/", epoch, "-", i)))
		}
		a.save(fixture.Update(a.client.Policy, changes...), 0)
	}
}

func TestTheSuccessorOfALedgerCanBeSucceededInItsTurn(t *testing.T) {
	t.Parallel()
	a := newAging(t)
	a.save(fixture.Update(a.client.Policy, a.write("kept"), a.write("gone"), fixture.Do(format.Remove, "gone")), 0)
	a.replace(func() {})
	for _, kind := range []byte{'p', 'r'} {
		a.wantWhole(a.successor(a.damaged(a.Server, flip{kind, 1})), a.Ledger)
	}
}
