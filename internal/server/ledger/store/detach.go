package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
)

// detachedTable is the file in which a large layer is put together.
const detachedTable = "detached"

// Detach makes what a directory holds at a checkpoint independent of the layers below that. No state changes
// by that, so it is written at once, all or nothing. The next sync covers it.
func (db *DB) Detach(dir format.Stamp, checkpoint uint64) error {
	whole := Layer{dir, checkpoint, true}
	_, closer, err := db.Pebble.Get(whole.Key(0))
	if err == nil {
		return closer.Close()
	}
	if !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	items, found, err := db.ScanDir(dir, checkpoint)
	if err != nil {
		return err
	}
	if found.IsLarge {
		return db.ingestLayer(whole, items)
	}
	b := db.NewBatch()
	defer b.Close()
	if err := cmp.Or(db.deleteLayer(b, dir, checkpoint), b.putLayer(whole, items)); err != nil {
		return err
	}
	return b.Commit(pebble.NoSync)
}

// ingestLayer puts a full layer in place of its checkpoint's changes, by way of a file. A batch would lie in memory.
func (db *DB) ingestLayer(whole Layer, items layers.Scan) error {
	disk := db.Options.Disk()
	path := disk.PathJoin(db.Options.Dir, detachedTable)
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer disk.Remove(path)
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: pebbleFormat.MinTableFormat()})
	if err := cmp.Or(db.writeLayer(table, whole, items), table.Close()); err != nil {
		return err
	}
	db.Covers.note(whole)
	return db.Pebble.Ingest(context.Background(), []string{path})
}

// writeLayer keeps the order of the keys, in which the pages of the changes and of the full layer alternate.
func (db *DB) writeLayer(table *sstable.Writer, whole Layer, items layers.Scan) error {
	var pages, changedPages uint32
	err := Scan(db.Pebble, LayersFrom(whole.Dir, whole.Size), func(_, _ []byte) error { changedPages++; return nil })
	if err != nil {
		return err
	}
	changes := Layer{Dir: whole.Dir, Size: whole.Size}
	var page []byte
	flush := func() error {
		err := cmp.Or(table.Delete(changes.Key(pages)), table.Set(whole.Key(pages), page))
		page = page[:0]
		pages++
		return err
	}
	err = items(func(item layers.Item) (err error) {
		if len(page) >= layers.PageBytes {
			err = flush()
		}
		page = layers.AppendItem(page, item.Tag, item.Record)
		return err
	})
	for err = cmp.Or(err, flush()); err == nil && pages < changedPages; pages++ {
		err = table.Delete(changes.Key(pages))
	}
	return err
}
