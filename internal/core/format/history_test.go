package format

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
	"pgregory.net/rapid"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A twin is the same history in an independent implementation of RFC 6962.
type twin []tlog.Hash

func (w twin) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, i := range indexes {
		hashes = append(hashes, w[i])
	}
	return hashes, nil
}

func (w twin) subtree(level int, index uint64) Hash {
	return Hash(w[tlog.StoredHashIndex(level, int64(index))])
}

func (w twin) head(size uint64) Head {
	root, _ := tlog.TreeHash(int64(size), w)
	return Head{size, Hash(root)}
}

func history(size uint64) (w twin, headers []Header) {
	for n := range size {
		headers = append(headers, Header{Number: n})
		hashes, _ := tlog.StoredHashes(int64(n), codec.Encode(&headers[n]), w)
		w = append(w, hashes...)
	}
	return w, headers
}

func TestHistoryIsRFC6962(t *testing.T) {
	const size = 70
	w, headers := history(size)
	var f Frontier
	if f.Head() != (Head{}) {
		t.Fatal("the empty history's head is not zeros")
	}
	for from := uint64(1); from <= size; from++ {
		if f.Append(&headers[from-1]); f.Head() != w.head(from) {
			t.Fatalf("the head of %d epochs differs", from)
		}
		if !slices.Equal(f.Peaks, AppendSpan(nil, 0, from, w.subtree)) || f.Reaches(w.head(from-1), nil) {
			t.Fatalf("the frontier of %d epochs is wrong", from)
		}
		for to := from; to <= size; to++ {
			span, head := AppendSpan(nil, from, to, w.subtree), w.head(to)
			if !f.Reaches(head, span) {
				t.Fatalf("%d does not reach %d", from, to)
			}
			if f.Reaches(head, append(slices.Clone(span), Hash{})) || to > from && f.Reaches(head, span[1:]) {
				t.Fatalf("%d reaches %d with a hash too many or too few", from, to)
			}
			for i := range span {
				if span[i][0]++; f.Reaches(head, span) {
					t.Fatalf("%d reaches %d with hash %d changed", from, to, i)
				}
				span[i][0]--
			}
		}
	}
}

func TestHashListIsRFC6962(t *testing.T) {
	w, headers := history(40)
	var leaves []Hash
	if NewMerkleList(nil).Root() != (Hash{}) {
		t.Fatal("the empty list's root is not zeros")
	}
	for i := range headers {
		leaves = append(leaves, headers[i].Leaf())
		list, rank := NewMerkleList(leaves), -1
		if list.Root() != w.head(uint64(len(leaves))).Root {
			t.Fatalf("the root of %d leaves differs", len(leaves))
		}
		for j, leaf := range leaves {
			p := list.Prove(InclusionProof{}, j)
			want, _ := tlog.ProveRecord(int64(len(leaves)), int64(j), w)
			if p.Root(leaf) != list.Root() || !slices.EqualFunc(p.Siblings, want, func(a Hash, b tlog.Hash) bool { return a == Hash(b) }) {
				t.Fatalf("the proof of leaf %d of %d differs", j, len(leaves))
			}
			if int(p.Rank()) <= rank {
				t.Fatalf("leaf %d of %d ranks before its predecessor", j, len(leaves))
			}
			rank = int(p.Rank())
			if outer := NewMerkleList([]Hash{{1}, {2}, list.Root()}); outer.Prove(p, 2).Root(leaf) != outer.Root() {
				t.Fatal("a nested proof fails")
			}
		}
	}
}

func TestDeltas(t *testing.T) {
	vectors := rapid.Custom(func(t *rapid.T) (v Vector) {
		for slot, n := range rapid.MapOf(rapid.Uint32Range(0, 5000), rapid.Uint32Range(1, math.MaxUint32/2)).Draw(t, "counters") {
			v.Add(Slot(slot), n)
		}
		return v
	})
	rapid.Check(t, func(t *rapid.T) {
		old, rise := vectors.Draw(t, "old"), vectors.Draw(t, "rise")
		before := old.Hash()
		sum, err := old.Plus(rise.Delta())
		if err != nil || sum.Len() != max(old.Len(), rise.Len()) || old.Hash() != before {
			t.Fatalf("%d slots, %v", sum.Len(), err)
		}
		for s, n := range sum.All() {
			if n != old.At(Slot(s))+rise.At(Slot(s)) {
				t.Fatalf("slot %d is %d", s, n)
			}
		}
		if same := rise.Len() == 0; !sum.Covers(old) || old.Covers(sum) != same || (sum.Hash() == before) != same {
			t.Fatal("the sum compares wrongly with the old vector")
		}
	})
}

func TestBadDeltas(t *testing.T) {
	var tooLong Vector
	tooLong.Add(DeviceID(MaxDevices).Slot(), 1)
	for name, d := range map[string]VectorDelta{
		"a byte of padding":   append(VectorOf(1).Delta(), 0),
		"a gap with no rise":  {0b1},
		"a number cut short":  {0b1000_0001},
		"a gap of 33 bits":    {0, 0, 0, 0, 0b11, 0, 0, 0, 0b10},
		"a gap cut short":     {0b11, 0b110},
		"a slot out of range": tooLong.Delta(),
		"an overflow":         VectorOf(math.MaxUint32).Delta(),
	} {
		if v, err := VectorOf(1).Plus(d); err == nil {
			t.Errorf("%s gives %d slots", name, v.Len())
		}
	}
}

// P9: with 4,000 devices of which half were busy, a delta is far below the vector's 16 KB.
func TestDeltaIsSmall(t *testing.T) {
	var v Vector
	for d := DeviceID(0); d < 4000; d += 2 {
		v.Add(d.Slot(), 1+uint32(d%3))
	}
	if n := len(v.Delta()); n > 1500 {
		t.Errorf("%d bytes", n)
	}
}

// BenchmarkVector raises seven counters, as an epoch does at the peak, and hashes the result in either form.
func BenchmarkVector(b *testing.B) {
	for _, devices := range []int{4000, 40000} {
		counters := slices.Repeat([]uint32{1}, devices)
		b.Run(fmt.Sprint("paged/", devices), func(b *testing.B) {
			v := VectorOf(counters...)
			for i := 0; b.Loop(); v.Hash() {
				for range 7 {
					i += 7919
					v.Add(Slot(i%devices), 1)
				}
			}
		})
		b.Run(fmt.Sprint("flat/", devices), func(b *testing.B) {
			for data := make([]byte, 4*devices); b.Loop(); {
				data = slices.Clone(data)
				Sum(DomainVector, data)
			}
		})
	}
}

func TestAPairIsHashedAsAnyOtherMessage(t *testing.T) {
	var left, right Hash
	for d := range DomainPinChanges {
		sum := SumPair(d, &left, &right)
		if want := Sum(d, append(left[:], right[:]...)); sum != want {
			t.Fatalf("in domain %d the hash is %v, want %v", d, sum, want)
		}
		left, right = right, sum
	}
}
