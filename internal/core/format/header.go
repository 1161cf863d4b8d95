package format

import (
	"encoding/binary"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A Header sums up one epoch and the state after it. Epoch 0 is the genesis.
type Header struct {
	Number   uint64
	Files    Hash // root of the directory tree
	Registry Hash // root of the devices' records and protected directories' links
	Vector   Hash
	Policy   Hash
	Counted  Hash // root of the list of counted structures with their results
	Tickets  Hash // root of a list of roots of lists of tickets

	// Holders counts the incarnations that have a lease or a lock.
	Holders uint32
	// QuorumAged is a size of the history that enough users have held for a whole term.
	// UnconfirmedAged, if not 0, is a larger one that a single user claimed to have held so
	// long, in order to break a hold. Nothing finishes until that is known to be true.
	QuorumAged, UnconfirmedAged uint64

	// Pinning is false in the genesis, and in the epochs of releases from before pins. All that follows is zero then.
	Pinning bool
	// Lag is how many epochs, this one included, lie beyond the base.
	Lag        uint64
	Pins, Seen Hash // of the tally
	Releases   Hash // of the epoch's PinChanges
	Roster     Hash // of the policy's devices

	// Date is that by which tokens expire, in Unix seconds, or 0 until the first is made. Polling says that users are voting on it.
	Date    uint64
	Polling bool
}

func (h *Header) Code(c *codec.Coder) {
	c.Mark(&h.Pinning)
	codec.Uint(c, &h.Number)
	for _, part := range [...]*Hash{&h.Files, &h.Registry, &h.Vector, &h.Policy} {
		part.Code(c)
	}
	if h.Pinning {
		codec.Uint(c, &h.Lag)
		h.codeUnlessZero(c)
		h.Roster.Code(c)
	} else {
		h.Counted.Code(c)
		h.Tickets.Code(c)
	}
	codec.Uint(c, &h.Holders)
	codec.Uint(c, &h.QuorumAged)
	codec.Uint(c, &h.UnconfirmedAged)
	if h.Number >= MaxHistory || h.Lag > h.Number {
		c.Fail("epoch out of range")
	}
}

// codeUnlessZero codes a byte with a bit for each of five hashes and the calendar that is not zeros, and then those.
func (h *Header) codeUnlessZero(c *codec.Coder) {
	hashes := [...]*Hash{&h.Counted, &h.Tickets, &h.Pins, &h.Seen, &h.Releases}
	const hasDate = 1 << len(hashes)
	mask := func() (bits uint8) {
		if h.Date != 0 {
			bits = hasDate
		}
		for i, hash := range hashes {
			if *hash != (Hash{}) {
				bits |= 1 << i
			}
		}
		return bits
	}
	present := mask()
	codec.Uint(c, &present)
	for i, hash := range hashes {
		if present>>i&1 == 1 {
			hash.Code(c)
		}
	}
	if present&hasDate != 0 {
		codec.Uint(c, &h.Date)
		c.Bool(&h.Polling)
	}
	if present != mask() {
		c.Fail("bad header")
	}
}

// Size returns that of the history which ends with this epoch.
func (h *Header) Size() uint64 { return h.Number + 1 }

// Base returns the size of the state that answers the epoch's tickets. A save takes effect once a base covers it.
func (h *Header) Base() uint64 { return h.Size() - h.Lag }

// HasVector reports whether v is the vector after this epoch.
func (h *Header) HasVector(v Vector) bool {
	if h.Pinning {
		return v.Hash() == h.Vector
	}
	return v.FlatHash() == h.Vector
}

// HasTally reports whether t is the tally after this epoch. Before pins, that is the empty one.
func (h *Header) HasTally(t Tally) bool { return t.Pins.Hash() == h.Pins && t.Seen.Hash() == h.Seen }

// Leaf returns the header's hash in the history.
func (h *Header) Leaf() Hash {
	if h.Pinning {
		return h.Summary().Leaf()
	}
	return SumOf(DomainListLeaf, h)
}

// A Summary stands for a header with pins. It is enough to extend a history, and shows the epoch's base.
type Summary struct {
	Lag    uint64
	Digest Hash
}

func (s *Summary) Code(c *codec.Coder) {
	codec.Uint(c, &s.Lag)
	s.Digest.Code(c)
}

// Summary returns that of a header with pins.
func (h *Header) Summary() Summary { return Summary{h.Lag, SumOf(DomainHeader, h)} }

// Leaf returns the header's hash in the history. What it hashes is shorter than any header from before pins.
func (s Summary) Leaf() Hash {
	var room [binary.MaxVarintLen64 + len(s.Digest)]byte
	return Sum(DomainListLeaf, append(binary.AppendUvarint(room[:0], s.Lag), s.Digest[:]...))
}
