package cold

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A Table is a B-tree of records in blocks. An inner block has each child's last key, with its hash as the value.
type Table struct {
	Height uint8 // 0 if it is empty
	Root   format.Hash
}

func (t *Table) Code(c *codec.Coder) {
	codec.Uint(c, &t.Height)
	if t.Height > 0 {
		t.Root.Code(c)
	}
}

const (
	defaultPageBytes = 128 << 10
	// maxValue keeps a page within a block. A longer value becomes several records with one key.
	maxValue  = 1 << 20
	saltBytes = 16
	readAhead = 8 // blocks
)

// ErrLost is wrapped by the error for a block that no node has, or that is not what it should be.
var ErrLost = errors.New("a block of old history is lost")

var errMalformed = fmt.Errorf("%w: it is malformed", ErrLost)

// The options are constant and valid, so these cannot fail.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(defaultPageBytes), zstd.WithEncoderCRC(false))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(readAhead), zstd.WithDecoderMaxMemory(format.MaxBlock))
		return d
	})
)

// PrepareCodecs makes the shared compressor and decompressor now, not at their first use. Their
// channels would otherwise belong to the synctest bubble of whichever test came first.
func PrepareCodecs() {
	compressor().EncodeAll(nil, nil)
	decompressor()
}

// A Sink is where new tables go.
type Sink struct {
	Put       func(block []byte) error
	PageBytes int // before compression; tests lower it
}

// A TableWriter takes records in the order of their keys.
type TableWriter struct {
	sink   Sink
	levels []openPage // from the leaves up
	err    error
}

type openPage struct {
	data, lastKey []byte
	records       int
}

// NewTable begins one.
func (s Sink) NewTable() *TableWriter {
	if s.PageBytes == 0 {
		s.PageBytes = defaultPageBytes
	}
	return &TableWriter{sink: s}
}

// Add keeps neither slice. It returns the first error that the writer has met.
func (w *TableWriter) Add(key, value []byte) error {
	for ; len(value) > maxValue; value = value[maxValue:] {
		w.add(0, key, value[:maxValue])
	}
	w.add(0, key, value)
	return w.err
}

func (w *TableWriter) add(level int, key, value []byte) {
	if level == len(w.levels) {
		w.levels = append(w.levels, openPage{})
	}
	if page := w.levels[level]; len(page.data) >= w.sink.PageBytes && page.records > 1 {
		w.closePage(level)
	}
	page := &w.levels[level]
	page.data = AppendRecord(page.data, Record{key, value})
	page.lastKey = append(page.lastKey[:0], key...)
	page.records++
}

func (w *TableWriter) closePage(level int) {
	page := w.levels[level]
	h := w.put(page.data)
	w.add(level+1, page.lastKey, h[:])
	w.levels[level] = openPage{data: page.data[:0]}
}

func (w *TableWriter) put(page []byte) format.Hash {
	block := make([]byte, saltBytes, saltBytes+len(page)/2)
	rand.Read(block)
	block = compressor().EncodeAll(page, block)
	if w.err == nil {
		w.err = w.sink.Put(block)
	}
	return format.BlockHash(block)
}

// Close writes what is left.
func (w *TableWriter) Close() (Table, error) {
	if len(w.levels) == 0 {
		return Table{}, nil
	}
	for level := 0; level < len(w.levels)-1; level++ { // which may add a level
		w.closePage(level)
	}
	root := w.put(w.levels[len(w.levels)-1].data)
	return Table{uint8(len(w.levels)), root}, w.err
}

// A Source returns the page in a block: see Unpack. It is called concurrently.
type Source func(format.Hash) ([]byte, error)

// Unpack returns the page in a block.
func Unpack(block []byte) ([]byte, error) {
	page, err := decompressor().DecodeAll(block[min(saltBytes, len(block)):], nil)
	if err != nil || len(page) == 0 {
		return nil, errMalformed
	}
	return page, nil
}

// Keys are those from From up to, and without, To. A nil To is no bound.
type Keys struct{ From, To []byte }

func (k Keys) endsBy(key []byte) bool { return k.To != nil && bytes.Compare(key, k.To) >= 0 }

// Has reports whether a key is one of them.
func (k Keys) Has(key []byte) bool { return bytes.Compare(key, k.From) >= 0 && !k.endsBy(key) }

// Scan yields the records of a table that have some keys. Their slices stay good.
func (s Source) Scan(t Table, keys Keys) Records {
	return func(yield func(Record, error) bool) {
		if t.Height == 0 {
			return
		}
		var held Record // more of its value may follow
		err := s.scan([]format.Hash{t.Root}, t.Height, keys, func(r Record) error {
			if held.Key != nil && bytes.Equal(held.Key, r.Key) {
				held.Value = append(held.Value, r.Value...)
				return nil
			}
			if held.Key != nil && !yield(held, nil) {
				return errStopped
			}
			held = r
			return nil
		})
		if err != errStopped && (err != nil || held.Key != nil) {
			yield(held, err)
		}
	}
}

// Seek returns the first record from a key on, or an empty one. Unlike Scan, it reads no further.
func (s Source) Seek(t Table, from []byte) (Record, error) {
	var first Record
	for h, height := t.Root, t.Height; height > 0; height-- {
		page, err := s(h)
		if err == nil {
			first, err = firstOf(InPage(page, Keys{From: from}))
		}
		if err != nil || first.Key == nil {
			return Record{}, err
		}
		copy(h[:], first.Value)
	}
	if len(first.Value) < maxValue {
		return first, nil
	}
	return firstOf(s.Scan(t, Keys{first.Key, append(first.Key, 0)}))
}

func firstOf(records Records) (Record, error) {
	for r, err := range records {
		return r, err
	}
	return Record{}, nil
}

var errStopped = errors.New("the scan was stopped")

func (s Source) scan(blocks []format.Hash, height uint8, keys Keys, visit func(Record) error) error {
	for group := range slices.Chunk(blocks, readAhead) {
		pages, err := s.readAll(group)
		for i := 0; i < len(pages) && err == nil; i++ {
			err = s.scanPage(pages[i], height, keys, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s Source) scanPage(page []byte, height uint8, keys Keys, visit func(Record) error) error {
	if height > 1 {
		below, err := children(page, keys)
		if err != nil {
			return err
		}
		return s.scan(below, height-1, keys, visit)
	}
	for r, err := range InPage(page, keys) {
		if err == nil {
			err = visit(r)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s Source) readAll(blocks []format.Hash) ([][]byte, error) {
	if len(blocks) == 1 {
		page, err := s(blocks[0])
		return [][]byte{page}, err
	}
	pages := make([][]byte, len(blocks))
	var reading errgroup.Group
	for i, h := range blocks {
		reading.Go(func() (err error) {
			pages[i], err = s(h)
			return err
		})
	}
	return pages, reading.Wait()
}

// children returns those of an inner page that may have some keys.
func children(page []byte, keys Keys) (blocks []format.Hash, err error) {
	for r, err := range InPage(page, Keys{From: keys.From}) {
		if err != nil || len(r.Value) != len(format.Hash{}) {
			return nil, errMalformed
		}
		blocks = append(blocks, format.Hash(r.Value))
		if keys.endsBy(r.Key) {
			break
		}
	}
	return blocks, nil
}

// NumberKey returns a key that sorts as a number does.
func NumberKey(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }
