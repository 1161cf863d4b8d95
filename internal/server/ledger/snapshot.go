package ledger

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// isSystemError tells trouble that can pass, such as a full disk or a failed read, from damage.
func isSystemError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && errno != syscall.ENOENT
}

// A recordFunc is given a key and its value, and must not keep them.
type recordFunc func(k, value []byte) error

// A recordWriter writes each key and value after its length, and at the end an empty key.
type recordWriter struct{ out *bufio.Writer }

func newRecordWriter(w io.Writer) recordWriter { return recordWriter{bufio.NewWriterSize(w, 256<<10)} }

func (w recordWriter) field(b []byte) error {
	w.out.Write(binary.AppendUvarint(w.out.AvailableBuffer(), uint64(len(b))))
	_, err := w.out.Write(b)
	return err
}

func (w recordWriter) put(k, value []byte) error { return cmp.Or(w.field(k), w.field(value)) }

func (w recordWriter) flush() error { return w.out.Flush() }

func (w recordWriter) end() error { return cmp.Or(w.field(nil), w.out.Flush()) }

// Snapshot writes every record, for a backup: the last checkpoint, and all the history that is here.
func (db *DB) Snapshot(w io.Writer) error {
	out := newRecordWriter(w)
	disk := db.Pebble.NewSnapshot()
	defer disk.Close()
	if err := scan(disk, nil, out.put); err != nil {
		return err
	}
	return out.end()
}

// Receive writes a snapshot to a new directory, which Open can then load.
func Receive(o Options, r io.Reader) (err error) {
	db, err := openDB(o, func(err error) error { return err })
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, db.Close()) }()
	b := db.NewBatch()
	err = readRecords(r, func(k, value []byte) error {
		b.Set(k, value, nil)
		if b.Len() <= 8<<20 {
			return nil
		}
		defer b.Reset()
		return b.Commit(pebble.NoSync)
	})
	if err := cmp.Or(err, b.Commit(pebble.Sync)); err != nil {
		return err
	}
	return db.Flush()
}

// readRecords visits what a recordWriter has written, and fails unless it reaches the end.
func readRecords(r io.Reader, visit recordFunc) (err error) {
	in := bufio.NewReaderSize(r, 256<<10)
	var k, value []byte
	for {
		k, err = readField(in, k)
		if err != nil || len(k) == 0 {
			return err
		}
		value, err = readField(in, value)
		if err != nil {
			return err
		}
		if err := visit(k, value); err != nil {
			return err
		}
	}
}

func readField(in *bufio.Reader, buf []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(in)
	if err != nil || size > 256<<20 {
		return nil, cmp.Or(err, errors.New("a malformed snapshot"))
	}
	buf = slices.Grow(buf[:0], int(size))[:size]
	_, err = io.ReadFull(in, buf)
	return buf, err
}

// Renumber sets the index of the log that a received snapshot stands at, for a
// log that starts anew. A Partial ledger stays so only at 0, which is no entry.
func Renumber(o Options, index uint64) (err error) {
	db, err := openStore(o)
	if err != nil {
		return err
	}
	var m meta
	if err = db.get(key(keyMeta), &m); err == nil {
		m.Index = index
		b := db.newBatch()
		b.Delete(key(keyLastEntry), nil)
		if index > 0 {
			b.Delete(key(keyPartial), nil)
		}
		db.dropGrantsFrom(b, m.Size)
		err = b.commit(&m)
	}
	return cmp.Or(err, db.Pebble.Close())
}

// dropGrantsFrom deletes those that were fetched ahead of their epochs, which the new log may never bring.
// It stops at any damage, as does whoever reads the grants, rather than keep the node from starting.
func (db *DB) dropGrantsFrom(b *batch, size uint64) {
	scan(db.Pebble, key(keyGrant), func(rest, _ []byte) error {
		k := append(key(keyGrant), rest...)
		if number, known := grantEpoch(k); !known || number < size {
			return nil
		}
		return b.Delete(k, nil)
	})
}
