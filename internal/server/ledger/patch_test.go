package ledger_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/server/ledger"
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
	fixture.Must(0, a.Checkpoint(unpaced))
	a.Restart()
	a.save(fixture.Update(a.client.Policy, fixture.Do(format.RemoveTree, "d")), 0)
	fixture.Must(0, a.Checkpoint(unpaced))
}

// A flip is the place of a bad bit in the largest table of a kind of key.
type flip struct {
	kind    byte
	percent int64
}

// damaged returns a copy of a server's ledger with bad bits.
func (a *aging) damaged(s *fixture.Server, flips ...flip) *ledger.Ledger {
	s.Restart()
	names, sizes := map[byte]string{}, map[byte]int64{}
	for _, at := range flips {
		names[at.kind], sizes[at.kind] = s.LargestTable(at.kind)
	}
	s.Close()
	o := ledger.Options{Dir: s.Options.Dir, FS: vfs.NewMem(), KnownDamaged: true}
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
	l := fixture.Must(ledger.Open(o, &a.team.Genesis))
	a.t.Cleanup(func() { l.Close() })
	return l
}

// patched returns the snapshot of what arrives when l sends its own with a helper's patches.
func (a *aging) patched(l, helper *ledger.Ledger) (snapshot []byte, gaps int, err error) {
	var sent, whole bytes.Buffer
	err = l.PatchedSnapshot(&sent, func(g *ledger.Gap, read func(io.Reader) error) error {
		gaps++
		var patch bytes.Buffer
		if err := helper.Fill(&patch, g); err != nil {
			return err
		}
		return read(&patch)
	})
	if err != nil {
		return nil, gaps, err
	}
	o := ledger.Options{Dir: "received", FS: vfs.NewMem()}
	fixture.Must(0, ledger.Receive(o, &sent))
	received := fixture.Must(ledger.Open(o, &a.team.Genesis))
	defer received.Close()
	fixture.Must(0, received.Snapshot(&whole))
	return whole.Bytes(), gaps, nil
}

// The helper has other checkpoints, a longer history, and damage of its own in the same kind of record.
func TestAPatchedSnapshotIsTheOneFromBeforeTheDamage(t *testing.T) {
	a := newAging(t)
	a.removeManyFiles()
	behind := a.Fork(a.Size() - 1)
	defer func() { behind.Close() }()
	fixture.Must(0, behind.Checkpoint(unpaced))
	var want bytes.Buffer
	fixture.Must(0, behind.Snapshot(&want))
	for _, test := range []struct{ own, helpers flip }{
		{flip{'e', 10}, flip{'e', 70}},
		{flip{'r', 85}, flip{'r', 5}},
		{flip{'h', 5}, flip{'e', 50}},
	} {
		kind := test.own.kind
		l := a.damaged(behind, test.own)
		helper := a.damaged(a.Server, test.helpers)
		got, gaps, err := a.patched(l, helper)
		if err != nil || gaps == 0 || !bytes.Equal(got, want.Bytes()) {
			t.Errorf("kind %c: %d bytes of %d came, with %d patches: %v", kind, len(got), want.Len(), gaps, err)
		}
		if err := errors.Join(l.Err(), helper.Err()); err != nil {
			t.Errorf("kind %c: a ledger has gone out of use: %v", kind, err)
		}
	}
}

func TestNoPatchComesFromALedgerThatLacksTheRecords(t *testing.T) {
	a := newAging(t)
	a.removeManyFiles()
	l := a.damaged(a.Server, flip{'e', 10})
	shorter := a.Fork(a.Size() - 1)
	forked := a.Fork(a.Size() - 1)
	forked.Order(nil)
	pruned := a.Fork(a.Size())
	fixture.Must(0, pruned.Checkpoint(unpaced))
	pruned.Limit(ledger.Limits{Horizon: pruned.Size()})
	helpers := map[string]*ledger.Ledger{"equally damaged": a.damaged(a.Server, flip{'e', 10})}
	for name, s := range map[string]*fixture.Server{"shorter": shorter, "forked": forked, "pruned": pruned} {
		defer s.Close()
		fixture.Must(0, s.Checkpoint(unpaced))
		fixture.Must(s.Prune(unpaced))
		helpers[name] = s.Ledger
	}
	for name, helper := range helpers {
		if _, _, err := a.patched(l, helper); err == nil {
			t.Errorf("a ledger that is %s gave a patch", name)
		}
	}
}

// Nothing else says what those epochs did. A ledger without them would not know which blocks they keep alive.
func TestALedgerIsMadeThoughAllHaveLostTheSameEpochs(t *testing.T) {
	openbug.Expect(t)
	a := newAging(t)
	a.removeManyFiles()
	if _, _, err := a.patched(a.damaged(a.Server, flip{'e', 10}), a.damaged(a.Server, flip{'e', 10})); err != nil {
		openbug.Shown(t, "no snapshot can be made: %v", err)
	}
}

// wantWholeFromTwo checks that each of two damaged copies of the ledger gives a whole snapshot with the other's help.
func (a *aging) wantWholeFromTwo(ones, others []flip) {
	a.t.Helper()
	pair := []*ledger.Ledger{a.damaged(a.Server, ones...), a.damaged(a.Server, others...)}
	var want bytes.Buffer
	fixture.Must(0, a.Snapshot(&want))
	for i, l := range pair {
		got, gaps, err := a.patched(l, pair[1-i])
		if err != nil || gaps == 0 || !bytes.Equal(got, want.Bytes()) {
			a.t.Errorf("%v and %v: %d bytes of %d came, with %d patches: %v", ones, others, len(got), want.Len(), gaps, err)
		}
	}
}

// Each epoch is whole in one of the two, but neither can read all between the other's first bad block and its last.
func TestALedgerIsMadeFromTwoWhoseBadBlocksAlternate(t *testing.T) {
	a := newAging(t)
	a.removeManyFiles()
	a.wantWholeFromTwo([]flip{{'e', 10}, {'e', 60}}, []flip{{'e', 35}, {'e', 85}})
}

// A block is three hundredths of the table.
func TestALedgerIsMadeFromTwoWhoseBadBlocksAreNeighbours(t *testing.T) {
	a := newAging(t)
	a.removeManyFiles()
	a.wantWholeFromTwo([]flip{{'e', 10}}, []flip{{'e', 13}})
}

// The blocks of two nodes' tables end at different epochs, so no one node may have all that was in a bad block.
func TestALedgerIsMadeThoughEachHelperHasOnlyPartOfABadBlock(t *testing.T) {
	a := newAging(t)
	a.removeManyFiles()
	l := a.damaged(a.Server, flip{'e', 10})
	var sent, got, want bytes.Buffer
	err := l.PatchedSnapshot(&sent, func(g *ledger.Gap, read func(io.Reader) error) error {
		if epochs := binary.BigEndian.Uint64(g.To[1:]) - binary.BigEndian.Uint64(g.From[1:]); epochs > 2 {
			return errors.New("no node has all of those")
		}
		var patch bytes.Buffer
		fixture.Must(0, a.Fill(&patch, g))
		return read(&patch)
	})
	if err != nil {
		t.Fatal(err)
	}
	o := ledger.Options{Dir: "received", FS: vfs.NewMem()}
	fixture.Must(0, ledger.Receive(o, &sent))
	received := fixture.Must(ledger.Open(o, &a.team.Genesis))
	defer received.Close()
	fixture.Must(0, errors.Join(received.Snapshot(&got), a.Snapshot(&want)))
	if !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Errorf("%d bytes of %d came", got.Len(), want.Len())
	}
}
