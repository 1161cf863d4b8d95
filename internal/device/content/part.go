package content

import (
	"context"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// segmentSize is how many of a file's bytes are in one segment.
const segmentSize = format.SegmentSize - secret.BlockOverhead

// A form says how a part is stored.
type form uint8

const (
	plain     form = iota // one block under one key: an index, or a leaf
	segmented             // all of a segmented leaf. Key is the top of its tree of keys
	sliced                // some segments of such a leaf
	hole                  // zeros, in no block
)

// A part is a child of an index. Its Size counts only the bytes that the file has of its block.
type part struct {
	Ref
	form form

	// These are set if it is sliced.
	keys     secret.SegmentKeys
	leafSize uint64
}

func holeOf(size uint64) part { return part{Ref: Ref{Size: size, Levels: 1}, form: hole} }

func segmentsIn(size uint64) uint16 { return uint16((size + segmentSize - 1) / segmentSize) }

// segments returns the run that a part with segments has, keys that open at least those, and the size of its leaf.
func (p *part) segments() (run format.SegmentRun, keys secret.SegmentKeys, leafSize uint64) {
	if p.form == sliced {
		return p.keys.Run(), p.keys, p.leafSize
	}
	return format.SegmentRun{Count: segmentsIn(p.Size)}, p.Key.AllSegments(), p.Size
}

func (p *part) check() error {
	var ok bool
	switch p.form {
	case plain, segmented:
		return p.Ref.check()
	case hole:
		ok = p.Size > 0
	case sliced:
		run := p.keys.Run()
		start, end := uint64(run.First)*segmentSize, min(uint64(run.End())*segmentSize, p.leafSize)
		ok = p.leafSize <= maxLeaf && run.End() <= int(segmentsIn(p.leafSize)) && p.Size == end-start
	}
	if !ok {
		return garbled("a part of an impossible shape")
	}
	return nil
}

// sealLeaf encrypts a leaf, which is plain or segmented, into memory from loan.
func sealLeaf(text []byte, f form, key secret.BlockKey, loan *bufpool.Buffers) (part, []byte) {
	leaf := part{Ref: Ref{Size: uint64(len(text)), Levels: 1, Key: key}, form: f}
	if f == plain {
		block := key.EncryptInto(loan.Get(len(text)+secret.BlockOverhead), text, nil)
		leaf.Root = format.BlockHash(block)
		return leaf, block
	}
	run, keys, _ := leaf.segments()
	dataSize := len(text) + int(run.Count)*secret.BlockOverhead
	block := loan.Get(format.TableSize(dataSize) + dataSize)
	room := block[len(block)-dataSize:]
	for _, key := range keys.Each(run) {
		n := min(len(text), segmentSize)
		room, text = room[len(key.EncryptInto(room, text[:n], nil)):], text[n:]
	}
	leaf.Root = format.FillTable(block, dataSize)
	return leaf, block
}

// fetch returns the ciphertext of a leaf, or of a run.
func (p *part) fetch(ctx context.Context, from Source, loan *bufpool.Buffers) ([]byte, error) {
	if p.form == sliced {
		return from.Segments(ctx, p.Root, p.keys.Run())
	}
	block, err := from.Block(ctx, p.Root, int(p.Size), loan)
	if err != nil || p.form == plain {
		return block, err
	}
	excerpt, ok := format.ExcerptOf(block, p.Root, format.SegmentRun{Count: segmentsIn(p.Size)})
	if !ok {
		return nil, ErrNoSuchRun
	}
	return excerpt.Data, nil
}

// open decrypts what fetch has returned, in room if it fits.
func (p *part) open(room, sealed []byte) ([]byte, error) {
	if p.form == plain {
		return p.DecryptLeaf(room, sealed)
	}
	run, keys, _ := p.segments()
	if uint64(len(sealed)) != p.Size+uint64(run.Count)*secret.BlockOverhead {
		return nil, garbled("segments of the file")
	}
	text := slices.Grow(room[:0], int(p.Size))
	for _, key := range keys.Each(run) {
		n := min(len(sealed), format.SegmentSize)
		opened, err := key.DecryptInto(text[len(text):], sealed[:n])
		if err != nil {
			return nil, garbled("a segment of the file")
		}
		text, sealed = text[:len(text)+len(opened)], sealed[n:]
	}
	return text, nil
}

// A placed part knows where its bytes start in the file.
type placed struct {
	part
	start uint64
}

func (p *placed) end() uint64           { return p.start + p.Size }
func (p *placed) holds(off uint64) bool { return p.start <= off && off < p.end() }

// leafSpan returns where all of a sliced part's leaf once lay. It may begin below zero, and so wrap around.
func (p *placed) leafSpan() (start, end uint64) {
	start = p.start - uint64(p.keys.Run().First)*segmentSize
	return start, start + p.leafSize
}

// cutAtOrBelow returns the last place up to off at which p can be cut. cutAtOrAbove returns the first from off on.
func (p *placed) cutAtOrBelow(off uint64) uint64 {
	switch {
	case off >= p.end():
		return p.end()
	case off <= p.start || p.form == plain:
		return p.start
	case p.form == hole:
		return off
	}
	return off - (off-p.start)%segmentSize
}

func (p *placed) cutAtOrAbove(off uint64) uint64 {
	below := p.cutAtOrBelow(off)
	switch {
	case below >= off:
		return below
	case p.form == plain:
		return p.end()
	}
	return min(below+segmentSize, p.end())
}

// between returns what lies between two places at which p can be cut.
func (p *placed) between(start, end uint64) placed {
	switch {
	case start == p.start && end == p.end():
		return *p
	case p.form == hole:
		return placed{holeOf(end - start), start}
	}
	run, keys, leafSize := p.segments()
	run = format.SegmentRun{First: run.First + segmentsIn(start-p.start), Count: segmentsIn(end - start)}
	ref := Ref{Size: end - start, Levels: 1, Root: p.Root}
	return placed{part{Ref: ref, form: sliced, keys: keys.Narrow(run), leafSize: leafSize}, start}
}
