package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestEpochsAreCompressedAndLayersAreNot(t *testing.T) {
	db, err := Open(Options{Dir: "ledger", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Pebble.Close()
	zeros := make([]byte, 1<<20)
	wanted := map[byte]bool{KeyCounted: true, KeyLayer: false, KeySubtree: true, KeyUndo: false}
	for kind := range wanted {
		db.Pebble.Set(Key(kind, 1), zeros, pebble.NoSync)
	}
	if err := db.Pebble.Flush(); err != nil {
		t.Fatal(err)
	}
	for kind, want := range wanted {
		bytes, err := db.Pebble.EstimateDiskUsage(Key(kind), Key(kind+1))
		if isCompressed := bytes < uint64(len(zeros)); err != nil || bytes == 0 || isCompressed != want {
			t.Errorf("a MiB of zeros under %c takes %d bytes (%v)", kind, bytes, err)
		}
	}
}
