package store

import (
	"context"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// These interfaces have those methods of Pebble's types that a ledger calls. Keep Pebble's own DB, Batch and Iterator
// out of every field and method. The compiler builds Pebble's generic code again, for seconds, in each
// package that can reach one of those. See journal/one-queue-for-ci.md.

// A Reader is a database, or a snapshot of one.
type Reader interface {
	Get(key []byte) ([]byte, io.Closer, error)
	NewIter(*pebble.IterOptions) (Iterator, error)
	io.Closer
}

// An Iterator is a pebble.Iterator.
type Iterator interface {
	First() bool
	Last() bool
	Next() bool
	Prev() bool
	SeekGE(key []byte) bool
	SeekLT(key []byte) bool
	Valid() bool
	Key() []byte
	Value() []byte
	ValueAndErr() ([]byte, error)
	Error() error
	io.Closer
}

// A Writer is a database, or a batch.
type Writer interface {
	Set(key, value []byte, _ *pebble.WriteOptions) error
	Delete(key []byte, _ *pebble.WriteOptions) error
	DeleteRange(start, end []byte, _ *pebble.WriteOptions) error
}

// A RawBatch is a pebble.Batch.
type RawBatch interface {
	Writer
	Len() int
	Count() uint32
	Reset()
	Commit(*pebble.WriteOptions) error
	io.Closer
}

// A Database is a pebble.DB.
type Database interface {
	Reader
	Writer
	NewBatch() RawBatch
	NewSnapshot() Reader
	Ingest(ctx context.Context, paths []string) error
	Flush() error
	AsyncFlush() (<-chan struct{}, error)
	Compact(ctx context.Context, start, end []byte, parallelize bool) error
	EstimateDiskUsage(start, end []byte) (uint64, error)
}

// Unwrap gives tests the rest of Pebble.
func Unwrap(d Database) *pebble.DB { return d.(database).DB }

type database struct{ *pebble.DB }

func (d database) NewIter(o *pebble.IterOptions) (Iterator, error) { return d.DB.NewIter(o) }
func (d database) NewBatch() RawBatch                              { return d.DB.NewBatch() }
func (d database) NewSnapshot() Reader                             { return databaseSnapshot{d.DB.NewSnapshot()} }

type databaseSnapshot struct{ *pebble.Snapshot }

func (s databaseSnapshot) NewIter(o *pebble.IterOptions) (Iterator, error) {
	return s.Snapshot.NewIter(o)
}
