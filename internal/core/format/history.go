package format

import (
	"math/bits"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
)

// MaxHistory bounds the number of epochs, so that sums of sizes cannot overflow.
const MaxHistory = 1 << 56

// A Head names a history: its number of epochs and its RFC 6962 root.
type Head struct {
	Size uint64
	Root Hash
}

func (h *Head) Code(c *codec.Coder) {
	codec.Uint(c, &h.Size)
	h.Root.Code(c)
	if h.Size > MaxHistory {
		c.Fail("head out of range")
	}
}

// Claim returns what a node signs when it hands out h. Heads of different
// generations never contradict each other, so the generation is signed too.
func (h Head) Claim(fs Hash, generation uint32) Claim {
	return Claim{DomainHead, fs, sumCoded(DomainHead, func(c *codec.Coder) {
		codec.Uint(c, &generation)
		h.Code(c)
	})}
}

// Probe returns a ticket that nobody could have made before h existed. No
// history that h belongs to can hold it in an epoch that h covers.
func (h Head) Probe() Hash { return SumOf(DomainProbe, &h) }

// A Frontier is all that one needs to keep of a history in order to extend it:
// the roots of the perfect subtrees that it is made of, largest first.
type Frontier struct {
	Size  uint64
	Peaks []Hash
}

func (f *Frontier) Code(c *codec.Coder) {
	codec.Uint(c, &f.Size)
	codec.Arrays(c, &f.Peaks, 64)
	if f.Size > MaxHistory || len(f.Peaks) != bits.OnesCount64(f.Size) {
		c.Fail("bad frontier")
	}
}

// Clone returns a frontier that can be extended without changing f.
func (f Frontier) Clone() Frontier { return f.CloneIn(make([]Hash, 0, len(f.Peaks)+2)) }

// CloneIn is Clone that uses room for as long as that is large enough.
func (f Frontier) CloneIn(room []Hash) Frontier {
	return Frontier{f.Size, append(room[:0], f.Peaks...)}
}

// Head returns the head of the history.
func (f Frontier) Head() Head {
	last := len(f.Peaks) - 1
	if last < 0 {
		return Head{}
	}
	return Head{f.Size, fold(f.Peaks[:last], f.Peaks[last])}
}

// HeadAfter returns the head that the history would have with one more epoch.
func (f Frontier) HeadAfter(leaf Hash) Head { return Head{f.Size + 1, fold(f.Peaks, leaf)} }

// fold returns the root of a history that ends with the subtree root.
func fold(peaks []Hash, root Hash) Hash {
	for i := len(peaks) - 1; i >= 0; i-- {
		root = SumPair(DomainListBranch, &peaks[i], &root)
	}
	return root
}

// Append adds one epoch.
func (f *Frontier) Append(h *Header) { f.push(0, h.Leaf()) }

// AppendLeaf is Append for a header that is known by its leaf hash.
func (f *Frontier) AppendLeaf(leaf Hash) { f.push(0, leaf) }

func (f *Frontier) push(level int, h Hash) {
	for carry := f.Size >> level; carry&1 == 1; carry >>= 1 {
		last := len(f.Peaks) - 1
		h, f.Peaks = SumPair(DomainListBranch, &f.Peaks[last], &h), f.Peaks[:last]
	}
	f.Size, f.Peaks = f.Size+1<<level, append(f.Peaks, h)
}

// Extend grows f to size with subtree roots from the front of span, and
// returns the rest. It reports false if there are too few, or f is too large.
func (f *Frontier) Extend(size uint64, span []Hash) (rest []Hash, ok bool) {
	for f.Size < size && len(span) > 0 {
		f.push(nextLevel(f.Size, size), span[0])
		span = span[1:]
	}
	return span, f.Size == size
}

// Reaches reports whether span, all of it, extends f to head.
func (f Frontier) Reaches(head Head, span []Hash) bool {
	f = f.Clone()
	rest, _ := f.Extend(head.Size, span)
	return len(rest) == 0 && f.Head() == head
}

// nextLevel returns the height of the largest subtree that starts at from and
// ends by to.
func nextLevel(from, to uint64) int {
	return min(bits.TrailingZeros64(from), bits.Len64(to-from)-1)
}

// AppendSpan appends the subtree roots that extend a history from one size to
// another. subtree returns the root of the index-th subtree of a height.
func AppendSpan(span []Hash, from, to uint64, subtree func(level int, index uint64) Hash) []Hash {
	for from < to {
		level := nextLevel(from, to)
		span = append(span, subtree(level, from>>level))
		from += 1 << level
	}
	return span
}

// CodeConsistencyProof codes the roots between two sizes.
func CodeConsistencyProof(c *codec.Coder, span *[]Hash) { codec.Arrays(c, span, 128) }

// A Checkpoint is a head that a node signed, opened to show its last header.
// The signature is no reason to believe it: it makes a lie provable.
type Checkpoint struct {
	Before     Frontier
	Header     Header
	Generation uint32
	Node       NodeID
	Signature  Signature
}

func (p *Checkpoint) Code(c *codec.Coder) {
	p.Before.Code(c)
	p.Header.Code(c)
	codec.Uint(c, &p.Generation)
	codec.Uint(c, &p.Node)
	p.Signature.Code(c)
	if p.Before.Size != p.Header.Number {
		c.Fail("a header out of place")
	}
}

// Size returns that of the head.
func (p *Checkpoint) Size() uint64 { return p.Header.Size() }

// Frontier returns the whole history, with the last header.
func (p *Checkpoint) Frontier() Frontier {
	f := p.Before.Clone()
	f.Append(&p.Header)
	return f
}

// Head returns the head that was signed.
func (p *Checkpoint) Head() Head { return p.Before.HeadAfter(p.Header.Leaf()) }

// A Vouch is a device's word that it had reason to accept the history at size
// Base, and replayed every epoch from there to size Size. It counts only for heads
// that have the same policy as the one at Size.
type Vouch struct {
	Device     DeviceID
	Base, Size uint64
	Signature  Signature
}

func (v *Vouch) Code(c *codec.Coder) {
	codec.Uint(c, &v.Device)
	codec.Uint(c, &v.Base)
	codec.Uint(c, &v.Size)
	v.Signature.Code(c)
	if v.Size > MaxHistory {
		c.Fail("vouch out of range")
	}
}

// Claim returns what the device signs, given the hash of its policy and the root
// of the history at v.Size. The policy's hash takes the place of the file
// system's id, which it covers.
func (v *Vouch) Claim(policy, root Hash) Claim {
	return Claim{DomainVouch, policy, sumCoded(DomainVouch, func(c *codec.Coder) {
		codec.Uint(c, &v.Device)
		codec.Uint(c, &v.Base)
		codec.Uint(c, &v.Size)
		root.Code(c)
	})}
}

// MerkleList is an RFC 6962 tree over a few hashes, kept level by level.
type MerkleList [][]Hash

// NewMerkleList builds the tree over leaves, which it keeps.
func NewMerkleList(leaves []Hash) MerkleList {
	list := MerkleList{leaves}
	for level := leaves; len(level) > 1; {
		up := make([]Hash, 0, (len(level)+1)/2)
		for pair := range slices.Chunk(level, 2) {
			if len(pair) == 2 {
				up = append(up, SumPair(DomainListBranch, &pair[0], &pair[1]))
			} else {
				up = append(up, pair[0])
			}
		}
		list, level = append(list, up), up
	}
	return list
}

// Root returns the list's root, which is zeros if it is empty.
func (l MerkleList) Root() Hash {
	if len(l[0]) == 0 {
		return Hash{}
	}
	return l[len(l)-1][0]
}

// Prove extends a proof that ends at the index-th leaf, up to the root. The
// zero Inclusion starts at the leaf.
func (l MerkleList) Prove(p InclusionProof, index int) InclusionProof {
	p.Siblings = slices.Grow(p.Siblings, len(l))
	for _, level := range l {
		if sibling := index ^ 1; sibling < len(level) {
			p.Sides |= uint64(index&1) << len(p.Siblings)
			p.Siblings = append(p.Siblings, level[sibling])
		}
		index /= 2
	}
	return p
}

// InclusionProof leads from a leaf to the root of a list, or of nested lists.
type InclusionProof struct {
	Sides    uint64 // bit i is set if sibling i is on the left
	Siblings []Hash
}

func (p *InclusionProof) Code(c *codec.Coder) {
	codec.Uint(c, &p.Sides)
	codec.Arrays(c, &p.Siblings, 63)
	if p.Sides>>len(p.Siblings) != 0 {
		c.Fail("bad inclusion proof")
	}
}

// Root returns the root that the proof leads to from leaf.
func (p InclusionProof) Root(leaf Hash) Hash {
	for i := range p.Siblings {
		if p.Sides>>i&1 == 1 {
			leaf = SumPair(DomainListBranch, &p.Siblings[i], &leaf)
		} else {
			leaf = SumPair(DomainListBranch, &leaf, &p.Siblings[i])
		}
	}
	return leaf
}

// Rank returns a number below 1<<24 that orders the leaves of one short list.
func (p InclusionProof) Rank() uint32 { return uint32(p.Sides << (64 - len(p.Siblings)) >> 40) }
