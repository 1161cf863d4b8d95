package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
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
	all := make([]dirItem, files)
	for i := range all {
		binary.BigEndian.PutUint16(all[i].tag[:], uint16(3*i))
		all[i].record = append(make([]byte, 100), byte(i))
	}
	// Without the first few there are more pages than the removals had. Without nearly all there are fewer.
	for _, removed := range []int{0, 10, files - 1000} {
		db, err := openStore(Options{Dir: "ledger", FS: vfs.NewMem(), rangeBytes: 256 << 10})
		must(err)
		removals := slices.Clone(all[:removed])
		for i := range removals {
			removals[i].record = nil
		}
		b := db.newBatch()
		must(b.putLayer(layer{rootDir, 1, true}, scanOf(all)))
		if removed > 0 {
			must(b.putLayer(layer{rootDir, 2, false}, scanOf(removals)))
		}
		must(errors.Join(b.Commit(pebble.Sync), b.Close()))

		before := db.Pebble.Metrics().WAL.BytesIn
		must(db.detach(rootDir, 2))
		if batched := db.Pebble.Metrics().WAL.BytesIn - before; batched > pageBytes {
			t.Errorf("without %d files, batches had %d bytes", removed, batched)
		}

		b = db.newBatch()
		must(errors.Join(db.deleteLayer(b, rootDir, 1), b.Commit(pebble.Sync), b.Close()))
		left, err := db.readDirUpTo(rootDir, 2, 1<<30)
		must(err)
		isSame := func(a, b dirItem) bool { return a.tag == b.tag && bytes.Equal(a.record, b.record) }
		if !slices.EqualFunc(left.items, all[removed:], isSame) {
			t.Errorf("without %d files, the directory has %d, or others", removed, len(left.items))
		}
		must(scanWithin(db.Pebble, prefixed(key(keyLayer)), func(k, _ []byte) error {
			if y, _ := layerOf(k); !y.full {
				return errors.New("a page of the changes is left")
			}
			return nil
		}))
		must(db.Pebble.Close())
	}
}
