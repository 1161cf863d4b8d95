package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Every table is rewritten during a slow scan, as it is under load.
func TestASlowScanLetsOldTablesGo(t *testing.T) {
	t.Parallel()
	const records, size = 1000, 4 << 10
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	db, err := openDB(Options{Dir: "ledger", FS: vfs.NewMem()}, func(err error) error { return err })
	check(err)
	defer db.Close()
	write := func(numbers ...uint64) {
		for _, n := range numbers {
			check(db.Set(Key(KeyLayer, n), make([]byte, size), pebble.NoSync))
		}
		check(db.Compact(context.Background(), Key(KeyLayer), Key(KeyLayer+1), false))
	}
	var all []uint64
	for n := range uint64(records) {
		all = append(all, n)
	}
	write(all...)

	for _, backwards := range []bool{false, true} {
		disk := db.NewSnapshot()
		c, err := NewScanIterator(disk, Prefixed(Key(KeyLayer)))
		check(err)
		start, step := c.First, c.Next
		if backwards {
			start, step = c.Last, c.Prev
		}
		var seen []uint64
		for start(); c.Valid(); step() {
			switch seen = append(seen, LastNumber(c.Key())); len(seen) {
			case 10:
				write(0, records-1)
				time.Sleep(iteratorLife)
			case 20:
				if pinned := Unwrap(db).Metrics().Table.ZombieSize; pinned > records*size/2 {
					t.Errorf("the scan holds on to %d bytes of old tables", pinned)
				}
			}
		}
		if backwards {
			slices.Reverse(seen)
		}
		if !slices.Equal(seen, all) {
			t.Errorf("the scan saw %d records of %d", len(seen), records)
		}
		check(c.Close())
		check(disk.Close())
	}
}
