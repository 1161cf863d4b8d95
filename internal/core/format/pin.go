package format

import (
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A device gives out a result only with a receipt for a ticket. That ticket pins the head which ends with its
// epoch: every later tally must list that head, until the device has signed a view at least as large.
// So a history that lacks a colleague's receipt, and cannot show such a view, is a fork.

// Limits of pins.
const (
	MaxDevicePins = 256     // see DevicePins
	MaxReleases   = 4096    // in an epoch
	MaxPins       = 1 << 22 // in a tally
)

// DevicePins returns how many pins honest nodes let a device have, if the tally has so many already. Nothing may end those of a
// device that never returns. So the more have piled up, the sooner all devices release, and the fewer the next dead one leaves.
func DevicePins(inTally int) int {
	const halvedEvery, least = 32 << 10, 4
	return max(MaxDevicePins>>(inTally/halvedEvery), least)
}

// ReleaseEvery returns how long a device at work leaves its pins, in a team of some size. Every voucher checks each release, so
// a huge team makes fewer. But each second adds up to 17 KB of pins for a returning device to fetch.
func ReleaseEvery(devices int) time.Duration {
	const releasesPerSecond, longest = 8000, 3 * time.Second
	return min(max(time.Duration(devices)*time.Second/releasesPerSecond, time.Second), longest)
}

// Ticket returns what an epoch holds for a device's structure. That of a job pins nothing, and is the same in any slot.
func Ticket(d DeviceID, structure Hash) Hash {
	if d.IsJob() {
		d = FirstJob
	}
	return sumCoded(DomainTicket, func(c *codec.Coder) {
		codec.Uint(c, &d)
		structure.Code(c)
	})
}

// A Receipt is a node's word that a head is pinned for a device.
type Receipt struct {
	Checkpoint
	Device    DeviceID
	Hash      Hash // of the structure that got the ticket
	Inclusion InclusionProof
}

func (r *Receipt) Code(c *codec.Coder) {
	r.Checkpoint.Code(c)
	codec.Uint(c, &r.Device)
	r.Hash.Code(c)
	r.Inclusion.Code(c)
}

// HasTicket reports whether the epoch holds the ticket. The caller checks the signature.
func (r *Receipt) HasTicket() bool {
	return r.Header.Pinning && r.Inclusion.Root(Ticket(r.Device, r.Hash)) == r.Header.Tickets
}

// A Release is a read without its nonce and its queries, under the same hash and signature.
// In an epoch, it ends its device's pins up to its view.
type Release struct {
	Device    DeviceID
	View      Head
	Digest    Hash
	Signature Signature
}

func (r *Release) Code(c *codec.Coder) {
	codec.Uint(c, &r.Device)
	r.View.Code(c)
	r.Digest.Code(c)
	r.Signature.Code(c)
}

// IsSigned is false for a read that its device has not offered as a release.
func (r *Release) IsSigned() bool { return r.Signature != Signature{} }

// Release returns that of a read.
func (s *Structure) Release() Release {
	digest := sumCoded(DomainChanges, func(c *codec.Coder) {
		c.Fixed(s.Nonce[:])
		codec.List(c, &s.Queries, MaxQueries)
	})
	return Release{s.Device, s.View, digest, s.Signature}
}

// Hash returns that of the read: of its body with zeros for the nonce, and the digest for the queries.
func (r *Release) Hash() Hash {
	return sumCoded(DomainStructure, func(c *codec.Coder) {
		var nonce [16]byte
		op := OpRead
		codec.Uint(c, &r.Device)
		c.Fixed(nonce[:])
		r.View.Code(c)
		codec.Uint(c, &op)
		r.Digest.Code(c)
	})
}

// PinChanges are what an epoch does to the tally, beside what its structures do.
type PinChanges struct {
	Releases []Release
	Adds     bool     // it pins the head just before it
	Drops    []uint64 // the sizes of the pins that end
}

func (p *PinChanges) Code(c *codec.Coder) {
	codec.List(c, &p.Releases, MaxReleases)
	c.Bool(&p.Adds)
	codec.Each(c, &p.Drops, MaxPins, codec.Uint[uint64])
}

// Hash returns the header's Releases. It covers the signatures and the drops, so a node
// answers for them, and nobody can make a true epoch look false by changing them.
func (p *PinChanges) Hash() Hash {
	if len(p.Releases)+len(p.Drops) == 0 && !p.Adds {
		return Hash{}
	}
	return SumOf(DomainPinChanges, p)
}
