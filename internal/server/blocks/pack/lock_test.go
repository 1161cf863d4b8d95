package pack

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestAnOlderProgramCannotOpenAStoreThatThisOneHasOpened(t *testing.T) {
	dir := t.TempDir()
	firstStepOfOlder := filepath.Join(dir, "lock")
	older := fx.Must(vfs.Default.Lock(firstStepOfOlder))
	if _, err := Open(vfs.Default, dir); err == nil {
		t.Fatal("the store opens while an older program has it")
	}
	must(t, older.Close())
	must(t, fx.Must(Open(vfs.Default, dir)).Close())
	if _, err := vfs.Default.Lock(firstStepOfOlder); err == nil {
		t.Fatal("an older program gets its lock")
	}
}

func TestAStoreOfALaterVersionIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(t, fx.Must(Open(vfs.Default, dir)).Close())
	must(t, os.WriteFile(filepath.Join(dir, "lock", "keeps-older-programs-out.3"), nil, 0o600))
	if _, err := Open(vfs.Default, dir); err == nil {
		t.Fatal("it opens")
	}
}

func TestATableThatAnOlderProgramWroteHidesNoSegmentedBlock(t *testing.T) {
	for _, place := range []int{0, 1, 2} {
		mem := vfs.NewMem()
		s := mustOpen(t, mem)
		blocks := newBlocks(3, 2*Small)
		segmented := &blocks[place]
		segmented.Data = segmented.Data[:format.TableSize(Small)+Small]
		segmented.Hash = format.FillTable(segmented.Data, Small)
		must(t, s.Put(blocks))
		rows := fx.Must(s.finalRows(s.file(1)))
		must(t, s.Close())
		table := encodeTable(slices.Delete(rows, place, place+1))
		sum := table[len(table)-4:]
		order.PutUint32(sum, order.Uint32(sum)^tableMark^formerTableMark)
		fx.Must(fx.Must(mem.Create(s.tablePath(1), vfs.WriteCategoryUnspecified)).Write(table))
		if n := lost(t, mustOpen(t, mem), blocks); n > 0 {
			t.Errorf("%d blocks are lost if the table lacks row %d", n, place)
		}
	}
}

func TestAWipeLeavesACopyOfHardLinksWhole(t *testing.T) {
	dir, linked := t.TempDir(), t.TempDir()
	s := fx.Must(Open(vfs.Default, dir))
	defer s.Close()
	blocks := newBlocks(20, 1000)
	must(t, s.Put(blocks))
	must(t, os.Link(filepath.Join(dir, "1.pack1"), filepath.Join(linked, "1.pack1")))
	if !s.file(1).isLinked() {
		t.Skip("this system does not count links")
	}
	dropAll(s, blocks[:1])
	must(t, s.Wipe(t.Context(), unpaced))
	other := fx.Must(Open(vfs.Default, linked))
	defer other.Close()
	if here, there := lost(t, s, blocks), lost(t, other, blocks); here != 1 || there != 0 {
		t.Errorf("the store lacks %d blocks, and its copy %d", here, there)
	}
}
