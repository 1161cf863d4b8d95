package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/longlock"
)

// ErrDamaged is wrapped by errors that mean the data on disk is wrong.
var ErrDamaged = errors.New("the node's data is damaged")

// failure is the first damage that was noticed. It ends the ledger's use.
type failure struct {
	once sync.Once
	err  error
	done chan struct{}
}

// Fail notes damage, and returns the first that was noted.
func (db *DB) Fail(err error) error {
	f := &db.failure
	f.once.Do(func() {
		f.err = fmt.Errorf("%w: %w", ErrDamaged, err)
		close(f.done)
	})
	return f.err
}

// Failed is closed once the ledger has found its data damaged.
func (db *DB) Failed() <-chan struct{} { return db.failure.done }

// Err returns that damage. Nothing may be sent unless it is nil.
func (db *DB) Err() error {
	select {
	case <-db.failure.done:
		return db.failure.err
	default:
		return nil
	}
}

// A DB is a handle on a ledger's database. It is safe for concurrent use.
type DB struct {
	Pebble  Database
	Options Options
	// Reshaping is held to change what lies below the last checkpoint: to prune, and to store what was wanted.
	Reshaping longlock.Mutex
	Covers    *Covers

	failure failure
	wanted  atomic.Pointer[Wanted]
	sought  atomic.Bool
	lent    atomic.Pointer[loan]
}

func newDB(o Options) *DB {
	db := &DB{Options: o, Covers: &Covers{byDir: map[format.Stamp]sizeRange{}}}
	db.failure.done = make(chan struct{})
	db.wanted.Store(new(Wanted))
	return db
}

// Apart returns another handle, whose failures are its own. It keeps the present record of what is wanted.
func (db *DB) Apart() *DB {
	d := newDB(db.Options)
	d.Pebble, d.Covers = db.Pebble, db.Covers
	d.wanted.Store(db.wanted.Load())
	return d
}

// errMalformed is wrapped by the error of a record that cannot be decoded.
var errMalformed = errors.New("a malformed record")

func read(disk Reader, k []byte, v codec.Value) error {
	value, closer, err := disk.Get(k)
	if err != nil {
		return err
	}
	defer closer.Close()
	if err := codec.Decode(bytes.Clone(value), v); err != nil {
		return fmt.Errorf("%w: %w", errMalformed, err)
	}
	return nil
}

// Get decodes a record, or fails with pebble.ErrNotFound. One that is malformed is damage.
func (db *DB) Get(k []byte, v codec.Value) error {
	err := read(db.Pebble, k, v)
	if errors.Is(err, errMalformed) {
		return db.Fail(err)
	}
	return err
}

// GetIfAny leaves v as it is if there is no such record.
func (db *DB) GetIfAny(k []byte, v codec.Value) error {
	if err := db.Get(k, v); !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	return nil
}

// Prefixed returns the bounds of the keys that start with a prefix.
func Prefixed(prefix []byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: prefix, UpperBound: append(bytes.Clone(prefix), bytes.Repeat([]byte{0xff}, 40)...)}
}

// Scan visits each key that starts with prefix. visit must not keep the slices.
// Unless r is a snapshot, it may see what is written meanwhile.
func Scan(r Reader, prefix []byte, visit func(rest, value []byte) error) error {
	return scanWithin(r, Prefixed(prefix), func(k, value []byte) error { return visit(k[len(prefix):], value) })
}

// scanWithin is Scan for a range of keys.
func scanWithin(r Reader, bounds *pebble.IterOptions, visit RecordFunc) error {
	it, err := NewScanIterator(r, bounds)
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		err = visit(it.Key(), it.Value())
	}
	return cmp.Or(it.Close(), err)
}
