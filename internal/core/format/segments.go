package format

import (
	"bytes"
	"encoding/binary"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A segmented block is a table and then its data, in segments that can each be checked against the table.
// Nothing here is about keys: to a node, the segments are just bytes.
const (
	// SegmentSize is the length of each segment but the last, which may be shorter.
	SegmentSize = 16<<10 + 16
	// MaxSegments is how many one block can have.
	MaxSegments = 256

	// tableMark begins a table. The length of the data follows in four bytes, and then each segment's hash.
	tableMark = "forkguard-segs/1"
	tableHead = len(tableMark) + 4
	hashSize  = len(Hash{})

	// MaxTable is the size of the largest table.
	MaxTable = tableHead + MaxSegments*hashSize
)

// A SegmentRun is some consecutive segments of a block.
type SegmentRun struct{ First, Count uint16 }

func (r *SegmentRun) Code(c *codec.Coder) {
	codec.Uint(c, &r.First)
	codec.Uint(c, &r.Count)
}

// End is the number of the segment that follows r.
func (r SegmentRun) End() int { return int(r.First) + int(r.Count) }

// A SegmentTable is the start of a segmented block. Its methods are for one that TableOf has returned.
type SegmentTable []byte

// TableSize returns the size of the table for so many bytes of segments.
func TableSize(data int) int { return tableHead + (data+SegmentSize-1)/SegmentSize*hashSize }

// TableOf returns the table that some bytes start with, or nil.
func TableOf(start []byte) SegmentTable {
	if len(start) < tableHead || string(start[:len(tableMark)]) != tableMark {
		return nil
	}
	data := binary.BigEndian.Uint32(start[len(tableMark):])
	if data == 0 || data > MaxSegments*SegmentSize || len(start) < TableSize(int(data)) {
		return nil
	}
	return start[:TableSize(int(data))]
}

// FillTable writes the table of a block whose last dataSize bytes are its segments, and returns the block's name.
func FillTable(block []byte, dataSize int) Hash {
	table := binary.BigEndian.AppendUint32(append(block[:0], tableMark...), uint32(dataSize))
	for segment := range slices.Chunk(block[TableSize(dataSize):], SegmentSize) {
		h := Sum(DomainSegment, segment)
		table = append(table, h[:]...)
	}
	return SegmentTable(table).Name()
}

// Name returns that of the block.
func (t SegmentTable) Name() Hash { return Sum(DomainSegmentTable, t) }

func (t SegmentTable) dataSize() int { return int(binary.BigEndian.Uint32(t[len(tableMark):])) }
func (t SegmentTable) count() int    { return (len(t) - tableHead) / hashSize }

// Span returns where a run lies in the block, and false if the block has no such run.
func (t SegmentTable) Span(r SegmentRun) (start, end int, ok bool) {
	at := func(segment int) int { return len(t) + min(segment*SegmentSize, t.dataSize()) }
	return at(int(r.First)), at(r.End()), r.End() <= t.count()
}

// Holds reports whether some bytes are the segment with a number.
func (t SegmentTable) Holds(number int, segment []byte) bool {
	h := Sum(DomainSegment, segment)
	return number < t.count() && bytes.HasPrefix(t[tableHead+number*hashSize:], h[:])
}

func (t SegmentTable) holdsAll(first int, data []byte) bool {
	for segment := range slices.Chunk(data, SegmentSize) {
		if !t.Holds(first, segment) {
			return false
		}
		first++
	}
	return true
}

// An Excerpt is a run of a block's segments, and what proves them.
type Excerpt struct {
	Table SegmentTable
	Data  []byte
}

func (e *Excerpt) Code(c *codec.Coder) {
	c.Bytes((*[]byte)(&e.Table), MaxTable)
	c.Bytes(&e.Data, MaxBlock)
}

// Proves reports whether e is just that run of the block named h.
func (e Excerpt) Proves(h Hash, r SegmentRun) bool {
	if table := TableOf(e.Table); table == nil || len(table) != len(e.Table) || table.Name() != h {
		return false
	}
	start, end, ok := e.Table.Span(r)
	return ok && len(e.Data) == end-start && e.Table.holdsAll(int(r.First), e.Data)
}

func wholeExcerpt(block []byte) (Excerpt, bool) {
	table := TableOf(block)
	return Excerpt{table, block[len(table):]}, table != nil && len(block) == len(table)+table.dataSize()
}

// ExcerptOf cuts a run out of a block that is known to be named h. It returns false if that is not segmented, or has no such run.
func ExcerptOf(block []byte, h Hash, r SegmentRun) (Excerpt, bool) {
	whole, ok := wholeExcerpt(block)
	if !ok || whole.Table.Name() != h {
		return Excerpt{}, false
	}
	start, end, ok := whole.Table.Span(r)
	return Excerpt{whole.Table, block[start:end]}, ok
}
