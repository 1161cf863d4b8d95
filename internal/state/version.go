package state

import (
	"sort"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
)

// A policy remembers where each of its amendments applied. So it knows which
// version any earlier header must have, and no header can choose its own.

// A Version is the hash that the policy has had since an epoch.
type Version struct {
	Epoch uint64
	Hash  format.Hash
}

func (v *Version) Code(c *codec.Coder) {
	codec.Uint(c, &v.Epoch)
	v.Hash.Code(c)
}

// Since returns the epoch in which the last amendment applied.
func (p *Policy) Since() uint64 { return p.Versions[p.Number].Epoch }

// NumberAt returns the number of the version in force when the history had a
// size, which is not 0. It knows nothing of amendments after p's last.
func (p *Policy) NumberAt(size uint64) uint64 {
	later := sort.Search(len(p.Versions), func(i int) bool { return p.Versions[i].Epoch >= size })
	return uint64(max(later, 1) - 1)
}

// HashAt returns the hash of the version that NumberAt names.
func (p *Policy) HashAt(size uint64) format.Hash { return p.Versions[p.NumberAt(size)].Hash }

// Governed reports whether a header has the policy of its time. The header must
// be no later than one that has p.
func (p *Policy) Governed(h *format.Header) bool { return p.HashAt(h.Number+1) == h.Policy }

// Had reports whether p is, or grew out of, the version with a number and a hash.
func (p *Policy) Had(number uint64, hash format.Hash) bool {
	return number <= p.Number && p.Versions[number].Hash == hash
}

// Preview returns the policy that an amendment with no place yet would give. Its
// hash is not the one that apply will give it.
func (p *Policy) Preview(a *format.Amendment) (*Policy, error) {
	return p.Amend(a.At(format.Place{Epoch: p.Since()}))
}

// place returns that of an amendment which is applied next. It covers the whole
// history, since one true header can follow false ones.
func (e *Epoch) place() format.Place {
	list := format.NewHashList(append([]format.Hash{e.history().Root}, e.leaves...))
	return format.Place{Epoch: e.header.Number, After: list.Root()}
}
