package store

import (
	"bytes"
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const iteratorLife = time.Second

// ScanIterator is an iterator for scans that take minutes. An iterator keeps on disk
// every table that there was when it was opened, however many have since been
// rewritten, so a cursor takes a new one now and then. It sees one state only if
// it reads a snapshot, which keeps no more than the records that change.
type ScanIterator struct {
	Iterator
	source  Reader
	options *pebble.IterOptions
	opened  time.Time
	err     error
}

// NewScanIterator returns one that must be closed.
func NewScanIterator(source Reader, o *pebble.IterOptions) (*ScanIterator, error) {
	it, err := source.NewIter(o)
	return &ScanIterator{source: source, options: o, Iterator: it, opened: time.Now()}, err
}

// renew returns the key that the old iterator stood at, or nil if it stays.
func (c *ScanIterator) renew() []byte {
	if time.Since(c.opened) < iteratorLife {
		return nil
	}
	it, err := c.source.NewIter(c.options)
	if err != nil {
		return nil
	}
	at := bytes.Clone(c.Key())
	c.err = c.Close()
	c.Iterator, c.opened = it, time.Now()
	return at
}

func (c *ScanIterator) Next() bool {
	if at := c.renew(); at != nil {
		return c.SeekGE(append(at, 0))
	}
	return c.Iterator.Next()
}

func (c *ScanIterator) Prev() bool {
	if at := c.renew(); at != nil {
		return c.SeekLT(at)
	}
	return c.Iterator.Prev()
}

func (c *ScanIterator) Close() error { return cmp.Or(c.err, c.Iterator.Close()) }
