package cold

import (
	"cmp"
	"encoding/binary"
	"math"

	"forkguard.dev/forkguard/internal/core/format"
)

// A Key names something whose value changes over time.
type Key struct {
	Dir format.Stamp
	Tag format.Tag
}

// A Change says what a key held before an epoch that changed it.
type Change struct {
	Key
	Epoch  uint64
	Before []byte // empty if it held nothing
	IsGone bool   // it holds nothing after the epoch; in a Net table, after the stretch
}

const (
	tagAt    = 8
	epochAt  = tagAt + len(format.Tag{})
	keyBytes = epochAt + 8
)

func (k Key) appendAt(b []byte, epoch uint64) []byte {
	b = append(binary.BigEndian.AppendUint64(b, uint64(k.Dir)), k.Tag[:]...)
	return binary.BigEndian.AppendUint64(b, epoch)
}

// Since returns the keys of the records of its changes from an epoch on.
func (k Key) Since(epoch uint64) Keys {
	return Keys{k.appendAt(nil, epoch), k.appendAt(nil, math.MaxUint64)}
}

// InDir returns the keys of the records of all changes in a directory.
func InDir(dir format.Stamp) Keys {
	last := Key{Dir: dir}
	for i := range last.Tag {
		last.Tag[i] = 0xff
	}
	return Keys{NumberKey(uint64(dir)), last.appendAt(nil, math.MaxUint64)}
}

// RecordBytes is the length of a change's record.
func (c *Change) RecordBytes() int { return keyBytes + 1 + len(c.Before) }

// Record returns one that sorts by directory, tag and epoch. It uses the room in buf, which must be empty.
func (c *Change) Record(buf []byte) Record {
	var isGone byte
	if c.IsGone {
		isGone = 1
	}
	buf = append(append(c.appendAt(buf, c.Epoch), isGone), c.Before...)
	return Record{buf[:keyBytes], buf[keyBytes:]}
}

// EachChange visits the changes in some records.
func EachChange(records Records, visit func(Change) error) error {
	for r, err := range records {
		if err != nil || len(r.Key) != keyBytes || len(r.Value) == 0 {
			return cmp.Or(err, errMalformed)
		}
		k := Key{format.Stamp(binary.BigEndian.Uint64(r.Key)), format.Tag(r.Key[tagAt:])}
		if err := visit(Change{k, binary.BigEndian.Uint64(r.Key[epochAt:]), r.Value[1:], r.Value[0] == 1}); err != nil {
			return err
		}
	}
	return nil
}

// Since leaves out the changes before an epoch.
func Since(records Records, epoch uint64) Records {
	return func(yield func(Record, error) bool) {
		for r, err := range records {
			isEarly := err == nil && len(r.Key) == keyBytes && binary.BigEndian.Uint64(r.Key[epochAt:]) < epoch
			if !isEarly && !yield(r, err) {
				return
			}
		}
	}
}

// Undo visits, of each key, the first change at or after the state with a size. That has the key's value in the state.
func Undo(records Records, size uint64, visit func(Change) error) error {
	var last Key
	isFirst := true
	return EachChange(records, func(c Change) error {
		if c.Epoch < size || !isFirst && c.Key == last {
			return nil
		}
		last = c.Key
		isFirst = false
		return visit(c)
	})
}

// A Splitter takes the changes of a stretch in order, and writes its Net and Inner tables.
type Splitter struct {
	net, inner *TableWriter
	ofKey      []Change
	buf        []byte
}

// NewSplitter begins both tables.
func (s Sink) NewSplitter() *Splitter { return &Splitter{net: s.NewTable(), inner: s.NewTable()} }

// Add keeps c.Before until it is given another key.
func (s *Splitter) Add(c Change) error {
	if len(s.ofKey) > 0 && s.ofKey[0].Key != c.Key {
		s.endKey()
	}
	s.ofKey = append(s.ofKey, c)
	return cmp.Or(s.net.err, s.inner.err)
}

func (s *Splitter) endKey() {
	inner := s.ofKey
	first := inner[0]
	first.IsGone = inner[len(inner)-1].IsGone
	if cameAndWent := len(first.Before) == 0 && first.IsGone; !cameAndWent {
		s.write(s.net, &first)
		inner = inner[1:]
	}
	for i := range inner {
		s.write(s.inner, &inner[i])
	}
	s.ofKey = s.ofKey[:0]
}

func (s *Splitter) write(w *TableWriter, c *Change) {
	r := c.Record(s.buf[:0])
	s.buf = r.Key
	w.Add(r.Key, r.Value)
}

// Close gives the tables to a link.
func (s *Splitter) Close(l *Link) error {
	if len(s.ofKey) > 0 {
		s.endKey()
	}
	var errs [2]error
	l.Net, errs[0] = s.net.Close()
	l.Inner, errs[1] = s.inner.Close()
	return cmp.Or(errs[:]...)
}
