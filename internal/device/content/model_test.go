package content

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// A modelled file is edited in a store and in a plain slice.
type modelled struct {
	*testing.T
	*store
	base    Base
	fanout  int
	ref     Ref
	data    []byte
	random  *rand.ChaCha8
	weights weights
}

func newModelled(t *testing.T, base Base, fanout, size int) *modelled {
	m := &modelled{T: t, store: newStore(), base: base, fanout: fanout, data: noise(size), random: rand.NewChaCha8([32]byte{1})}
	m.ref = m.write(t, base, fanout, m.data)
	return m
}

// edit cuts the file to kept bytes, extends it to a size, and writes new bytes at some extents.
func (m *modelled) edit(kept, size int, written ...Extent) {
	m.Helper()
	m.data = append(m.data[:kept], make([]byte, size-kept)...)
	for _, e := range written {
		m.random.Read(m.data[e.Start:e.End])
	}
	w := NewWriter(m.put)
	w.fanout, w.weights = m.fanout, &m.weights
	e := Edit{Size: int64(size), Kept: int64(kept), Written: written, Bytes: bytes.NewReader(m.data)}
	ref, small, err := w.Rewrite(m.Context(), m.base.get, NewReader(m.ref, m.store), e)
	if err != nil {
		m.Fatal(err)
	}
	if m.ref = ref; small != nil {
		m.keep(ref, small)
	}
}

func (m *modelled) overwrite(off, length int) {
	m.Helper()
	m.edit(len(m.data), max(len(m.data), off+length), Extent{int64(off), int64(off + length)})
}

func (m *modelled) editAtRandom(dice *rand.Rand) {
	length := func() int { return 1 + dice.IntN(1<<dice.IntN(22)) }
	kept, size := len(m.data), len(m.data)
	switch dice.IntN(12) {
	case 0:
		kept = max(0, kept-length())
		size = kept + dice.IntN(2)*length()
	case 1:
		size += 3 * length() % (24<<20 - min(size, 23<<20))
	case 2, 3:
		m.overwrite(size, 1+length()/8)
		return
	}
	var written []Extent
	step := size/(1+dice.IntN(1<<dice.IntN(7))) + 1
	for at := dice.IntN(step); at < size; at += dice.IntN(2 * step) {
		end := min(size, at+1+length()/(1+size/step))
		written, at = append(written, Extent{int64(at), int64(end)}), end
	}
	m.edit(kept, size, written...)
}

// lowestIndexes returns the parts of each.
func (m *modelled) lowestIndexes(at placed) (lists [][]placed) {
	if at.Levels < 2 {
		return nil
	}
	children, err := at.children(m.Context(), m.store)
	if err != nil {
		m.Fatal(err)
	}
	if at.Levels == 2 {
		return [][]placed{children}
	}
	for _, child := range children {
		lists = append(lists, m.lowestIndexes(child)...)
	}
	return lists
}

func (m *modelled) parts() []placed {
	return slices.Concat(m.lowestIndexes(placed{part: part{Ref: m.ref}})...)
}

// counted returns what a node finds stored for a file, or more.
func (m *modelled) counted(root format.Hash, levels uint8) uint64 {
	stored := uint64(len(m.blocks[root]))
	var index format.Index
	if levels > 1 && codec.Decode(m.blocks[root], &index) == nil {
		for _, child := range index.Children {
			stored += m.counted(child, levels-1)
		}
	}
	return stored
}

// checkShape holds the file to the invariants of the package.
func (m *modelled) checkShape() {
	isSliced, err := NewReader(m.ref, m.store).IsSliced(m.Context())
	hasSlice := slices.ContainsFunc(m.parts(), func(p placed) bool { return p.form == sliced })
	if err != nil || isSliced != hasSlice || isSliced && m.base.WholeLeaves {
		m.Fatalf("sliced: %v, with a slice: %v, %v", isSliced, hasSlice, err)
	}
	if stored, size := m.counted(m.ref.Root, m.ref.Levels), m.ref.Size; m.base.IsCounted && stored > size+format.MaxOverhead(size) {
		m.Fatalf("%d bytes are stored for %d", stored, size)
	}
	indexOfLeaf := map[leafUse]int{}
	for i, parts := range m.lowestIndexes(placed{part: part{Ref: m.ref}}) {
		used := map[leafUse]uint64{}
		for _, p := range parts {
			if p.form != plain && !m.base.Segments {
				m.Fatalf("a part of form %d, which these servers do not know", p.form)
			}
			if p.form == sliced {
				used[p.leafUse()] += p.Size
			}
		}
		for _, p := range parts {
			if p.form != sliced {
				continue
			}
			indexOfLeaf[p.leafUse()] = cmp.Or(indexOfLeaf[p.leafUse()], i+1)
			if 3*used[p.leafUse()] < 2*p.leafSize || indexOfLeaf[p.leafUse()] != i+1 {
				m.Fatalf("at %d, an index uses %d of a leaf's %d bytes", p.start, used[p.leafUse()], p.leafSize)
			}
		}
	}
}

func (m *modelled) checkBytes(dice *rand.Rand) {
	var got bytes.Buffer
	off := dice.IntN(2) * dice.IntN(len(m.data)+1)
	if _, err := Copy(m.Context(), &got, m.ref, uint64(off), m.store); err != nil || !bytes.Equal(got.Bytes(), m.data[off:]) {
		m.Fatalf("from %d, it has %d other bytes than its %d: %v", off, got.Len(), len(m.data), err)
	}
	r := NewReader(m.ref, m.store)
	for range 20 {
		off, p := dice.IntN(len(m.data)+1), bytes.Repeat([]byte{1}, dice.IntN(1<<dice.IntN(20)))
		n, err := r.ReadAt(m.Context(), p, uint64(off))
		if err != nil && err != io.EOF || !bytes.Equal(p[:n], m.data[off:min(off+len(p), len(m.data))]) {
			m.Fatalf("%d bytes at %d are wrong: %v", len(p), off, err)
		}
	}
	if same, err := Matches(m.Context(), bytes.NewReader(m.data), m.ref, m.store); !same {
		m.Fatalf("it does not match its bytes: %v", err)
	}
	if len(m.data) > 0 {
		at := dice.IntN(len(m.data))
		m.data[at]++
		if same, err := Matches(m.Context(), bytes.NewReader(m.data), m.ref, m.store); same || err != nil {
			m.Fatalf("it matches other bytes at %d: %v", at, err)
		}
		m.data[at]--
	}
}

func TestRandomEditsAgreeWithASlice(t *testing.T) {
	dice := seeded.Rand(t)
	for _, fanout := range []int{3, fanout} {
		m := newModelled(t, beforeSegments, fanout, dice.IntN(12<<20))
		for round := range 100 {
			if round == 8 { // The cluster is upgraded.
				m.base = fresh
			}
			m.base.WholeLeaves = round%30 > 24 // as for a purge
			m.base.IsCounted = round%50 > 30
			before, was := m.ref, slices.Clone(m.data)
			m.editAtRandom(dice)
			if m.checkShape(); round%4 > 0 {
				continue
			}
			m.checkBytes(dice)
			has, err := NewReader(m.ref, m.store).HasPrefix(t.Context(), NewReader(before, m.store))
			if has != bytes.HasPrefix(m.data, was) || err != nil {
				t.Fatalf("round %d: it has the last version as a prefix: %v, %v", round, has, err)
			}
		}
	}
}

func TestSmallAccessesMoveTensOfKilobytes(t *testing.T) {
	const size, page, rounds = 96 << 20, 4096, 100
	dice, m := seeded.Rand(t), newModelled(t, fresh, fanout, size)
	m.sent, m.received = 0, 0
	for range rounds {
		m.overwrite(dice.IntN(size/page)*page, page)
	}
	if m.sent/rounds > 64<<10 || m.received/rounds > 48<<10 {
		t.Errorf("a write fetches %d bytes and stores %d", m.sent/rounds, m.received/rounds)
	}
	m.sent = 0
	for range rounds {
		NewReader(m.ref, m.store).ReadAt(t.Context(), make([]byte, page), dice.Uint64N(size/page)*page)
	}
	if m.sent/rounds > 64<<10 {
		t.Errorf("a read fetches %d bytes", m.sent/rounds)
	}
	m.checkBytes(dice)
}

func TestManyEditsLeaveFewPartsAndCostLittleEach(t *testing.T) {
	const size, rounds = 4 << 20, 1000
	dice := seeded.Rand(t)
	for name, where := range map[string]func(m *modelled, round int) int{
		"anywhere": func(*modelled, int) int { return dice.IntN(size - 4096) },
		"in order": func(_ *modelled, round int) int { return round * 4096 },
		"appends":  func(m *modelled, _ int) int { return len(m.data) },
	} {
		m := newModelled(t, fresh, fanout, size)
		m.received = 0
		for round := range rounds {
			m.overwrite(where(m, round), 4096)
		}
		if parts := len(m.parts()); parts > len(m.data)/crowdedBytes*(crowdedParts+8) || m.received/rounds > 128<<10 {
			t.Errorf("%s: %d parts, and each write stored %d bytes", name, parts, m.received/rounds)
		}
		m.checkShape()
		m.checkBytes(dice)
	}
}

func TestSmallWritesUnderAQuotaStayWithinItsBoundAndCostLittle(t *testing.T) {
	const page, rounds = 4096, 600
	dice := seeded.Rand(t)
	for _, size := range []int{300 << 10, 2 << 20, 24 << 20} {
		m := newModelled(t, fresh, 8, size)
		for range size >> 20 { // before the quota
			m.overwrite(dice.IntN(size/page)*page, page)
		}
		m.base.IsCounted = true
		m.received, m.fetched = 0, 0
		for range rounds {
			m.overwrite(dice.IntN(size/page)*page, page)
			m.checkShape()
		}
		// Each leaf is stored anew once, as short ones.
		if each := (m.received - size) / rounds; each > 96<<10 {
			t.Errorf("in %d bytes, each write stored %d", size, each)
		}
		m.checkBytes(dice)
	}
}

func TestReadsAllOverOneLeafFetchItWhole(t *testing.T) {
	m := newModelled(t, fresh, fanout, 8<<20)
	r := NewReader(m.ref, m.store)
	for off := minLeaf - 1; off > 0; off -= segmentSize {
		r.ReadAt(t.Context(), make([]byte, 1), uint64(off))
	}
	if m.fetched != 1+busyMisses {
		t.Errorf("%d fetches", m.fetched)
	}
}

// Its reader has all of the servers' blocks, and tries every key that he holds or can derive on each segment.
func TestAVersionGivesNoKeyOrDigestOfWhatItHasReplaced(t *testing.T) {
	dice, m := seeded.Rand(t), newModelled(t, fresh, fanout, 2<<20)
	for range 6 {
		m.overwrite(dice.IntN(len(m.data)-100), 100)
	}
	m.edit(len(m.data)-40_000, len(m.data)-40_000)
	opened := 0
	for _, p := range m.parts() {
		if p.form != sliced {
			continue
		}
		if p.Digest != (secret.Digest{}) || p.Key != (secret.BlockKey{}) {
			t.Errorf("the slice at %d has its leaf's digest or key", p.start)
		}
		all := format.SegmentRun{Count: segmentsIn(p.leafSize)}
		leaf, _ := m.Segments(t.Context(), p.Root, all)
		for _, key := range p.keys.Each(all) {
			for segment := range slices.Chunk(leaf, format.SegmentSize) {
				if text, err := key.Decrypt(segment); err == nil {
					if opened++; !bytes.Contains(m.data[p.start:p.end()], text) {
						t.Fatalf("the slice at %d opens bytes that the file lacks", p.start)
					}
				}
			}
		}
	}
	if opened == 0 {
		t.Error("nothing was sliced")
	}
}

func TestAfterANewKeyAnEditKeepsNothingOfAShortFile(t *testing.T) {
	m := newModelled(t, fresh, fanout, 3<<20)
	old := m.parts()
	m.base = Base{Keys: generation(2), Segments: true, IsRekeyed: true}
	m.overwrite(0, 1)
	for _, p := range m.parts() {
		if slices.ContainsFunc(old, func(o placed) bool { return o.Root == p.Root }) {
			t.Errorf("the leaf at %d was kept", p.start)
		}
	}
}

// A sparseFile has some bytes, a hole, and the same bytes again.
type sparseFile struct {
	first, second bytes.Reader
	hole          int64
}

func newSparseFile(data []byte, hole int64) *sparseFile {
	return &sparseFile{*bytes.NewReader(data), *bytes.NewReader(data), hole}
}

func (f *sparseFile) Read(p []byte) (int, error) {
	switch {
	case f.first.Len() > 0:
		return f.first.Read(p)
	case f.hole > 0:
		p = p[:min(int64(len(p)), f.hole)]
		clear(p)
		f.hole -= int64(len(p))
		return len(p), nil
	}
	return f.second.Read(p)
}

func (f *sparseFile) SkipHole() (length int64) {
	if f.first.Len() == 0 {
		length, f.hole = f.hole, 0
	}
	return length
}

type holeCounter struct {
	bytes.Buffer
	holes int64
}

func (c *holeCounter) WriteHole(length int64) error {
	c.holes += length
	return nil
}

func TestHolesCostNothing(t *testing.T) {
	const hole = 1 << 44
	s, data := newStore(), noise(1<<20)
	ref, _, err := NewWriter(s.put).Write(t.Context(), fresh.get, newSparseFile(data, hole))
	if err != nil || ref.Size != hole+2<<20 || s.received > 3<<20 {
		t.Fatalf("%d bytes took %d: %v", ref.Size, s.received, err)
	}
	for length, want := range map[int64]bool{hole: true, hole - 1: false, hole + 1: false} {
		if same, err := Matches(t.Context(), newSparseFile(data, length), ref, s); same != want || err != nil {
			t.Errorf("against a hole of %d: %v, %v", length, same, err)
		}
	}
	var out holeCounter
	if _, err := Copy(t.Context(), &out, ref, 0, s); err != nil || out.holes != hole || !bytes.Equal(out.Bytes(), slices.Concat(data, data)) {
		t.Errorf("it was copied as %d bytes and %d zeros: %v", out.Len(), out.holes, err)
	}
	s.received = 0
	longer, _, err := NewWriter(s.put).Rewrite(t.Context(), fresh.get, NewReader(ref, s), Edit{Size: 2 * hole, Kept: hole})
	if err != nil || s.received > 1<<10 {
		t.Errorf("a longer hole took %d bytes: %v", s.received, err)
	}
	if has, err := NewReader(longer, s).HasPrefix(t.Context(), NewReader(ref, s)); has || err != nil {
		t.Errorf("a hole was taken for the bytes that it has replaced: %v", err)
	}
}

func TestHostilePartsGiveOnlyErrors(t *testing.T) {
	s := newStore()
	leaf, block := sealLeaf(noise(3*segmentSize+5), segmented, secret.NewBlockKey(), nil)
	s.keep(leaf.Ref, block)
	slice := (&placed{part: leaf}).between(segmentSize, leaf.Size).part
	forged := slices.Clone(block)
	forged[format.TableSize(1)]++ // so it is an ordinary block that only looks segmented
	s.keep(Ref{Root: format.BlockHash(forged)}, forged)
	with := func(p part, edit func(*part)) part { edit(&p); return p }
	for name, p := range map[string]part{
		"an unknown form":          with(leaf, func(p *part) { p.form = hole + 1 }),
		"an empty hole":            holeOf(0),
		"a leaf taken for plain":   with(leaf, func(p *part) { p.form = plain }),
		"a short leaf":             with(leaf, func(p *part) { p.Size++ }),
		"a long leaf":              with(leaf, func(p *part) { p.Size-- }),
		"a wrong key":              with(leaf, func(p *part) { p.Key[0]++ }),
		"a leaf with a bad table":  with(leaf, func(p *part) { p.Root = format.BlockHash(forged) }),
		"a slice with a bad table": with(slice, func(p *part) { p.Root = format.BlockHash(forged) }),
		"a slice of a wrong size":  with(slice, func(p *part) { p.Size-- }),
		"a slice of a longer leaf": with(slice, func(p *part) { p.Size++; p.leafSize++ }),
		"a slice past its leaf":    with(slice, func(p *part) { p.leafSize = 1 }),
	} {
		if _, err := Copy(t.Context(), io.Discard, s.keep(encryptIndex([]part{p, holeOf(1)})), 0, s); !errors.Is(err, secret.ErrGarbled) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
