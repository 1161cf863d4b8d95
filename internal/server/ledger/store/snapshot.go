package store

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

// IsSystemError tells trouble that can pass, such as a full disk or a failed read, from damage.
func IsSystemError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && errno != syscall.ENOENT
}

// A RecordFunc is given a key and its value, and must not keep them.
type RecordFunc func(k, value []byte) error

// A RecordWriter writes each key and value after its length, and at the end an empty key.
type RecordWriter struct{ out *bufio.Writer }

// NewRecordWriter returns one that buffers until Flush or End.
func NewRecordWriter(w io.Writer) RecordWriter { return RecordWriter{bufio.NewWriterSize(w, 256<<10)} }

func (w RecordWriter) field(b []byte) error {
	w.out.Write(binary.AppendUvarint(w.out.AvailableBuffer(), uint64(len(b))))
	_, err := w.out.Write(b)
	return err
}

func (w RecordWriter) Put(k, value []byte) error { return cmp.Or(w.field(k), w.field(value)) }

func (w RecordWriter) Flush() error { return w.out.Flush() }

func (w RecordWriter) End() error { return cmp.Or(w.field(nil), w.out.Flush()) }

// Snapshot writes every record, for a backup: the last checkpoint, and all the history that is here.
func (db *DB) Snapshot(w io.Writer) error {
	out := NewRecordWriter(w)
	disk := db.Pebble.NewSnapshot()
	defer disk.Close()
	if err := Scan(disk, nil, out.Put); err != nil {
		return err
	}
	return out.End()
}

// Receive writes a snapshot to a new directory, which Open can then load.
func Receive(o Options, r io.Reader) (err error) {
	db, err := openDB(o, func(err error) error { return err })
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, db.Close()) }()
	b := db.NewBatch()
	err = ReadRecords(r, func(k, value []byte) error {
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

// ReadRecords visits what a RecordWriter has written, and fails unless it reaches the end.
func ReadRecords(r io.Reader, visit RecordFunc) (err error) {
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
	db, err := Open(o)
	if err != nil {
		return err
	}
	var m Meta
	if err = db.Get(Key(KeyMeta), &m); err == nil {
		m.Index = index
		b := db.NewBatch()
		b.Delete(Key(KeyLastEntry), nil)
		if index > 0 {
			b.Delete(Key(KeyPartial), nil)
		}
		db.dropGrantsFrom(b, m.Size)
		err = b.CommitMeta(&m)
	}
	return cmp.Or(err, db.Pebble.Close())
}

// dropGrantsFrom deletes those that were fetched ahead of their epochs, which the new log may never bring.
// It stops at any damage, as does whoever reads the grants, rather than keep the node from starting.
func (db *DB) dropGrantsFrom(b *Batch, size uint64) {
	Scan(db.Pebble, Key(KeyGrant), func(rest, _ []byte) error {
		k := append(Key(KeyGrant), rest...)
		if number, known := GrantEpoch(k); !known || number < size {
			return nil
		}
		return b.Delete(k, nil)
	})
}
