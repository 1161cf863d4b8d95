package format

import "forkguard.dev/forkguard/internal/core/codec"

// A Roster says whose each device number is. Along one history it only grows. On two branches
// one number can be two devices', and its counter and its seen size then say nothing of the other.
type Roster []Fingerprint

func (r *Roster) Code(c *codec.Coder) { codec.List(c, (*[]Fingerprint)(r), MaxDevices) }

// A Fingerprint stands for a key. Nobody gains from two keys of his own with one fingerprint, so 96 bits suffice.
type Fingerprint [12]byte

func (f *Fingerprint) Code(c *codec.Coder) { c.Fixed(f[:]) }

// RosterOf returns that of some devices.
func RosterOf(devices []Device) Roster {
	roster := make(Roster, len(devices))
	for i := range devices {
		h := Sum(DomainRoster, devices[i].Key[:])
		roster[i] = Fingerprint(h[:])
	}
	return roster
}

// HashAfter returns the hash of a roster that ends with r, given that of the part before. That of no devices is zeros.
func (r Roster) HashAfter(h Hash) Hash {
	for _, f := range r {
		var room [len(h) + len(f)]byte
		h = Sum(DomainRoster, append(append(room[:0], h[:]...), f[:]...))
	}
	return h
}
