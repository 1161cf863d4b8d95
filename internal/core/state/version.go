package state

import (
	"sort"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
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

// LastAmendedIn returns the epoch in which the last amendment applied.
func (p *Policy) LastAmendedIn() uint64 { return p.Versions[p.Number].Epoch }

// NumberAt returns the number of the version in force when the history had a
// size, which is not 0. It knows nothing of amendments after p's last.
func (p *Policy) NumberAt(size uint64) uint64 {
	later := sort.Search(len(p.Versions), func(i int) bool { return p.Versions[i].Epoch >= size })
	return uint64(max(later, 1) - 1)
}

// HashAt returns the hash of the version that NumberAt names.
func (p *Policy) HashAt(size uint64) format.Hash { return p.Versions[p.NumberAt(size)].Hash }

// MatchesHeader reports whether a header has the policy of its time. The header must
// be no later than one that has p.
func (p *Policy) MatchesHeader(h *format.Header) bool { return p.HashAt(h.Number+1) == h.Policy }

// HasVersion reports whether p is, or grew out of, the version with a number and a hash.
func (p *Policy) HasVersion(number uint64, hash format.Hash) bool {
	return number <= p.Number && p.Versions[number].Hash == hash
}

// Preview returns the policy that an amendment with no place yet would give. Its
// hash is not the one that apply will give it.
func (p *Policy) Preview(a *format.Amendment) (*Policy, error) {
	trial := *p
	trial.backings = backings{} // their room is for the amendment that applies
	return trial.Amend(a.At(format.Position{Epoch: p.LastAmendedIn()}))
}

// position returns that of an amendment which is applied next. It covers the whole
// history, since one true header can follow false ones.
func (e *EpochBuilder) position() format.Position {
	list := format.NewMerkleList(append([]format.Hash{e.history().Root}, e.hashPlaced()...))
	return format.Position{Epoch: e.header.Number, After: list.Root()}
}
