package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/server/ledger/layers"
)

// Every batch lies in memory, and passes through Pebble's log.
func TestALargeDirectoryIsDetachedWithNoBatch(t *testing.T) {
	const files = 20_000
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	all := make([]layers.Item, files)
	for i := range all {
		binary.BigEndian.PutUint16(all[i].Tag[:], uint16(3*i))
		all[i].Record = append(make([]byte, 100), byte(i))
	}
	// Without the first few there are more pages than the removals had. Without nearly all there are fewer.
	for _, removed := range []int{0, 10, files - 1000} {
		db, err := Open(Options{Dir: "ledger", FS: vfs.NewMem(), RangeBytes: 256 << 10})
		must(err)
		removals := slices.Clone(all[:removed])
		for i := range removals {
			removals[i].Record = nil
		}
		b := db.NewBatch()
		must(b.putLayer(Layer{layers.RootDir, 1, true}, layers.ScanOf(all)))
		if removed > 0 {
			must(b.putLayer(Layer{layers.RootDir, 2, false}, layers.ScanOf(removals)))
		}
		must(errors.Join(b.Commit(pebble.Sync), b.Close()))

		before := Unwrap(db.Pebble).Metrics().WAL.BytesIn
		must(db.Detach(layers.RootDir, 2))
		if batched := Unwrap(db.Pebble).Metrics().WAL.BytesIn - before; batched > layers.PageBytes {
			t.Errorf("without %d files, batches had %d bytes", removed, batched)
		}

		b = db.NewBatch()
		must(errors.Join(db.deleteLayer(b, layers.RootDir, 1), b.Commit(pebble.Sync), b.Close()))
		left, err := db.ReadDirUpTo(layers.RootDir, 2, 1<<30)
		must(err)
		isSame := func(a, b layers.Item) bool { return a.Tag == b.Tag && bytes.Equal(a.Record, b.Record) }
		if !slices.EqualFunc(left.Items, all[removed:], isSame) {
			t.Errorf("without %d files, the directory has %d, or others", removed, len(left.Items))
		}
		must(scanWithin(db.Pebble, Prefixed(Key(KeyLayer)), func(k, _ []byte) error {
			if y, _ := LayerOf(k); !y.Full {
				return errors.New("a page of the changes is left")
			}
			return nil
		}))
		must(db.Pebble.Close())
	}
}
