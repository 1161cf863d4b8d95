package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
)

// from asks each of some ledgers in turn, as a node does.
func from(helpers ...*ledger.Ledger) ledger.FillFunc {
	return func(g *ledger.Gap, read func(io.Reader) error) error {
		err := errors.New("there is no other ledger")
		for i := 0; i < len(helpers) && err != nil; i++ {
			var patch bytes.Buffer
			err = errors.Join(helpers[i].Fill(&patch, g), read(&patch))
		}
		return err
	}
}

// goOnWith replaces the server's ledger with the one in a snapshot.
func (a *aging) goOnWith(snapshot io.Reader) {
	a.Options.FS = vfs.NewMem()
	fixture.Must(0, ledger.Receive(a.Options, snapshot))
	a.Restart()
}

func (a *aging) presentContents() map[format.Hash]bool {
	present := map[format.Hash]bool{}
	fixture.Must(0, a.PresentContents(unpaced, func(h format.Hash, _ uint8) error {
		present[h] = true
		return nil
	}))
	return present
}

// No other ledger helps, or the other has the same damage.
func TestDamageToOldDirectoriesIsPatched(t *testing.T) {
	a := newAging(t)
	a.removeManyFiles()
	middle := a.Size() / 2
	want := a.files(middle)
	for _, at := range []flip{{'l', 80}, {'r', 50}} {
		l := a.damaged(a.Server, at)
		if l.Snapshot(io.Discard) == nil {
			t.Fatalf("kind %c: the damage does not show", at.kind)
		}
		var sent bytes.Buffer
		if err := a.damaged(a.Server, at).PatchedSnapshot(&sent, from(a.damaged(a.Server, at))); err != nil {
			t.Fatalf("kind %c: no snapshot can be made: %v", at.kind, err)
		}
		a.goOnWith(&sent)
		if !maps.Equal(a.files(middle), want) || a.Snapshot(io.Discard) != nil {
			t.Errorf("kind %c: the ledger is not whole", at.kind)
		}
	}
}

// The history that led to the snapshot has expired, and each ledger has lost another part of its state.
func TestAnOldStateIsPutTogetherFromDamagedLedgers(t *testing.T) {
	a := newAging(t)
	for _, dir := range []string{"a", "b"} {
		a.makeManyFiles(dir)
	}
	size := a.Size()
	want := a.files(size)
	a.prune()
	a.snapshot(0, size)
	a.save(fixture.Update(a.client.Policy, fixture.Do(format.RemoveTree, "a"), fixture.Do(format.RemoveTree, "b")), 0)
	a.limit(ledger.Limits{Horizon: a.Size()})
	a.prune()
	a.Restart()
	a.CompactAll()

	early := flip{'l', 25}
	late := flip{'l', 75}
	if err := a.damaged(a.Server, early).PatchedSnapshot(io.Discard, from(a.damaged(a.Server, early))); err == nil {
		t.Error("a snapshot was made without a directory that no ledger has")
	}
	var sent bytes.Buffer
	if err := a.damaged(a.Server, early).PatchedSnapshot(&sent, from(a.damaged(a.Server, early), a.damaged(a.Server, late))); err != nil {
		t.Fatal(err)
	}
	a.goOnWith(&sent)
	if !maps.Equal(a.files(size), want) || !maps.Equal(a.live(), want) || len(a.presentContents()) > 0 {
		t.Errorf("of %d files, %d are in the snapshot, %d are live and %d are present", len(want), len(a.files(size)), len(a.live()), len(a.presentContents()))
	}
}

// Again and again, in random histories, the server goes on with a ledger whose checkpoints were made anew.
func TestARebuiltLedgerKeepsWhatIsRetained(t *testing.T) {
	for seed := range uint64(6) {
		if seed > 0 && testing.Short() {
			break
		}
		a := newAging(t)
		r := rand.New(rand.NewPCG(seed, 1))
		was := map[uint64]map[format.Hash]bool{}
		heads := map[uint64]format.Head{}
		for range 200 {
			served := a.Horizon() + r.Uint64N(a.Size()-a.Horizon()+1)
			switch n := r.IntN(30); {
			case n < 2:
				a.prune()
			case n < 4:
				a.snapshot(uint32(r.IntN(min(len(a.client.Policy.Snapshots)+1, 3))), uint64(min(r.IntN(4), 1))*served)
			case n < 6:
				a.limit(ledger.Limits{Horizon: served})
			case n < 8:
				a.rebuild()
				a.checkKept(was, heads)
			default:
				a.save(fixture.Update(a.client.Policy, a.randomChange(r)), 0)
			}
			was[a.Size()] = a.files(a.Size())
			heads[a.Size()] = a.Head(a.Size())
		}
	}
}

// rebuild checks that the present files, and the places of the structures, stay as they were.
func (a *aging) rebuild() {
	fixture.Must(0, a.Checkpoint(unpaced))
	a.Restart() // or pruned epochs would still be in memory
	present := a.presentContents()
	epochs := map[uint32]uint64{}
	for counter := range a.Tip().State.Vector.At(a.client.Device.Slot()) + 1 {
		if e, _, err := a.Find(a.client.Device, counter); err == nil {
			epochs[counter] = e.Header.Number
		}
	}
	var sent bytes.Buffer
	fixture.Must(0, a.SnapshotWithBases(&sent))
	a.goOnWith(&sent)
	if !maps.Equal(a.presentContents(), present) {
		a.t.Fatal("the present files have changed")
	}
	for counter, want := range epochs {
		if e, _, err := a.Find(a.client.Device, counter); err != nil || e.Header.Number != want {
			a.t.Fatalf("structure %d is no longer found in epoch %d: %v", counter, want, err)
		}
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

func TestARebuiltLedgerProvesEveryOldState(t *testing.T) {
	s := newStory(t)
	r := rand.New(rand.NewPCG(1, 2))
	for range 2 {
		s.wander(r, 50)
		s.checkpoint()
		var sent bytes.Buffer
		fixture.Must(0, s.SnapshotWithBases(&sent))
		s.Options.FS = vfs.NewMem()
		fixture.Must(0, ledger.Receive(s.Options, &sent))
		s.Restart()
		s.review(r)
	}
}

// Its tables end with the deletion of a range, which does not take in the first key of the next kind.
func TestARebuiltLedgerCanBePatchedInItsTurn(t *testing.T) {
	a := newAging(t)
	a.save(fixture.Update(a.client.Policy, a.write("kept"), a.write("gone"), fixture.Do(format.Remove, "gone")), 0)
	want := a.files(a.Size())
	a.rebuild()
	for _, kind := range []byte{'p', 'r'} {
		l := a.damaged(a.Server, flip{kind, 1})
		var sent bytes.Buffer
		if err := l.PatchedSnapshot(&sent, from()); err != nil {
			t.Fatalf("kind %c: no snapshot can be made: %v", kind, err)
		}
		a.goOnWith(&sent)
		if !maps.Equal(a.files(a.Size()), want) {
			t.Errorf("kind %c: the files have changed", kind)
		}
	}
}

func TestMalformedBasesAreRefused(t *testing.T) {
	a := newAging(t)
	a.save(fixture.Update(a.client.Policy, a.write("file")), 0)
	root := a.Tip().Header.Files
	a.limit(ledger.Limits{Horizon: a.Size()})
	a.prune()
	var whole bytes.Buffer
	fixture.Must(0, a.SnapshotWithBases(&whole))
	field := func(b []byte) []byte { return append([]byte{byte(len(b))}, b...) }
	for name, record := range map[string][2][]byte{
		"a base without a size":    {[]byte("B"), nil},
		"an item without a record": {slices.Concat([]byte("D"), root[:], make([]byte, 4)), make([]byte, len(format.Tag{})+1)},
	} {
		sent := slices.Concat(whole.Bytes()[:whole.Len()-1], field(record[0]), field(record[1]), field(nil))
		if ledger.Receive(ledger.Options{Dir: "received", FS: vfs.NewMem()}, bytes.NewReader(sent)) == nil {
			t.Errorf("a snapshot with %s was taken", name)
		}
	}
}
