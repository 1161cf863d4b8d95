package format

import (
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
)

// Limits of a charter.
const (
	MaxRootKeys = 16
	MaxRootSets = 64 // the first, and one for each change of root keys
	MaxAdmins   = 1024
)

// The reasons why a charter does not count.
var (
	ErrCharter = errors.New("the charter does not count")
	// ErrFewSignatures is the only error of a charter that just waits for more root keys to sign.
	ErrFewSignatures = fmt.Errorf("%w: too few root keys have signed it", ErrCharter)
	ErrReplacedRoots = fmt.Errorf("%w: its root keys have been replaced since", ErrCharter)
	ErrRivalRoots    = fmt.Errorf("%w: it rests on other root keys than this file system's", ErrCharter)
)

// A RootKey is the public half of a key that is kept apart from every device.
type RootKey struct {
	Name    string
	Key     PublicKey
	WrapKey [32]byte // X25519: every zone key is in escrow to it
}

func (k *RootKey) Code(c *codec.Coder) {
	c.String(&k.Name, maxLabel)
	k.Key.Code(c)
	c.Fixed(k.WrapKey[:])
}

// RootRecipient returns what stands in a Grant of an escrow for one of the current root keys.
// No device has such a number.
func RootRecipient(index int) DeviceID { return DeviceID(MaxDevices + index) }

// A RootSignature is one root key's.
type RootSignature struct {
	Key       PublicKey
	Signature Signature
}

func (s *RootSignature) Code(c *codec.Coder) {
	s.Key.Code(c)
	s.Signature.Code(c)
}

// A RootSet is some root keys, and how many of them must sign.
type RootSet struct {
	Keys      []RootKey
	Threshold uint32
	// Signatures make this set the successor of the one before. Both sets must meet
	// their thresholds. The first set has none, or one from an earlier release, which counts for nothing.
	Signatures []RootSignature
}

func (r *RootSet) body(c *codec.Coder) {
	codec.List(c, &r.Keys, MaxRootKeys)
	codec.Uint(c, &r.Threshold)
}

// Has reports whether a key is one of the set's.
func (r *RootSet) Has(key PublicKey) bool {
	return slices.ContainsFunc(r.Keys, func(k RootKey) bool { return k.Key == key })
}

// A Charter is the root keys' word on whose signatures count. It can be checked without
// any history, so both sides of a fork judge it alike.
type Charter struct {
	Number uint64 // from 1; a policy takes only a higher one than it has
	// Roots are all the sets that there have been, oldest first. The last signs the charter.
	Roots  []RootSet
	Admins []PublicKey // only these devices can be administrators'
	Nodes  []PublicKey // only these can sign heads of the generation
	// Bearer, unless zero, is one of Admins that may submit the charter although it is
	// no administrator's yet, or not even enrolled.
	Bearer PublicKey

	Generation uint32
	Start      Head // the head that was chosen to go on from
	// Base is the hash of the policy that the generation's first amendment follows, which pins the
	// history up to that policy's place. It is zero if the generation began without a charter.
	Base Hash

	Signatures []RootSignature
}

func (h *Charter) body(c *codec.Coder) {
	codec.Uint(c, &h.Number)
	codec.Each(c, &h.Roots, MaxRootSets, func(c *codec.Coder, r *RootSet) { r.body(c) })
	codec.List(c, &h.Admins, MaxAdmins)
	codec.List(c, &h.Nodes, MaxNodes)
	h.Bearer.Code(c)
	codec.Uint(c, &h.Generation)
	h.Start.Code(c)
	h.Base.Code(c)
}

func (h *Charter) Code(c *codec.Coder) {
	h.body(c)
	for i := range h.Roots {
		codec.List(c, &h.Roots[i].Signatures, 2*MaxRootKeys)
	}
	codec.List(c, &h.Signatures, MaxRootKeys)
	if len(h.Roots) == 0 {
		c.Fail("a charter has no root keys")
	}
}

// Hash covers all but the signatures.
func (h *Charter) Hash() Hash { return SumOf(DomainCharter, codec.Func(h.body)) }

// RootsHash names the first n sets of root keys. No charter has that hash, for none has the number 0.
func (h *Charter) RootsHash(n int) Hash { return (&Charter{Roots: h.Roots[:n]}).Hash() }

// CurrentRoots returns the set that signs the charter.
func (h *Charter) CurrentRoots() *RootSet { return &h.Roots[len(h.Roots)-1] }

// Clone returns a copy that shares nothing with h.
func (h *Charter) Clone() *Charter {
	clone := *h
	clone.Admins = slices.Clone(h.Admins)
	clone.Nodes = slices.Clone(h.Nodes)
	clone.Signatures = slices.Clone(h.Signatures)
	clone.Roots = nil
	for _, r := range h.Roots {
		clone.Roots = append(clone.Roots, RootSet{slices.Clone(r.Keys), r.Threshold, slices.Clone(r.Signatures)})
	}
	return &clone
}

// Next returns an unsigned draft of the charter after h. To change the root keys, append a set to its Roots.
func (h *Charter) Next() *Charter {
	next := h.Clone()
	next.Number++
	next.Bearer = PublicKey{}
	next.Signatures = nil
	return next
}

// An approval is something in a charter that sets of root keys must sign.
type approval struct {
	digest     Hash
	sets       []RootSet
	signatures *[]RootSignature
}

// approvals returns each change of the root keys, and then the charter itself.
func (h *Charter) approvals() (all []approval) {
	for i := 1; i < len(h.Roots); i++ {
		all = append(all, approval{h.RootsHash(i + 1), h.Roots[i-1 : i+1], &h.Roots[i].Signatures})
	}
	return append(all, approval{h.Hash(), h.Roots[len(h.Roots)-1:], &h.Signatures})
}

func (a approval) admits(key PublicKey) bool {
	return slices.ContainsFunc(a.sets, func(r RootSet) bool { return r.Has(key) })
}

func (a approval) isSignedBy(key PublicKey) bool {
	return slices.ContainsFunc(*a.signatures, func(s RootSignature) bool { return s.Key == key })
}

// isMet reports whether each set has as many signatures as it needs, good or not.
func (a approval) isMet() bool {
	for _, set := range a.sets {
		var signers uint32
		for _, k := range set.Keys {
			if a.isSignedBy(k.Key) {
				signers++
			}
		}
		if signers < set.Threshold {
			return false
		}
	}
	return true
}

// Sign adds a root key's signature wherever one is still wanted of it: to the charter, and to a
// change of the root keys. It reports whether there was such a place.
func (h *Charter) Sign(fs Hash, key PrivateKey) (signed bool) {
	for _, a := range h.approvals() {
		if a.isMet() || !a.admits(key.Public()) || a.isSignedBy(key.Public()) {
			continue
		}
		*a.signatures = append(*a.signatures, RootSignature{key.Public(), key.Sign(Claim{DomainCharter, fs, a.digest})})
		signed = true
	}
	return signed
}

// Verify checks that the charter is well formed, and signed as its own root keys demand.
// Whether those are the file system's is for Follows to say.
func (h *Charter) Verify(fs Hash) error {
	if err := h.checkForm(); err != nil {
		return err
	}
	var tooFew error
	for _, a := range h.approvals() {
		for _, s := range *a.signatures {
			if !a.admits(s.Key) || !s.Key.Signed(Claim{DomainCharter, fs, a.digest}, s.Signature) {
				return fmt.Errorf("%w: it has a signature that is wrong, of another file system, or by no root key", ErrCharter)
			}
		}
		if !a.isMet() {
			tooFew = ErrFewSignatures
		}
	}
	return tooFew
}

func (h *Charter) checkForm() error {
	switch {
	case h.Number == 0 || len(h.Roots) == 0 || len(h.Roots[0].Signatures) > 1:
		return fmt.Errorf("%w: it is malformed", ErrCharter)
	case len(h.Roots) > MaxRootSets:
		return fmt.Errorf("%w: the root keys can be changed at most %d times", ErrCharter, MaxRootSets-1)
	case len(h.Admins) > MaxAdmins || len(h.Nodes) > MaxNodes:
		return fmt.Errorf("%w: it can list at most %d administrators' devices and %d nodes", ErrCharter, MaxAdmins, MaxNodes)
	}
	for _, set := range h.Roots {
		if len(set.Keys) > MaxRootKeys || set.Threshold == 0 || int(set.Threshold) > len(set.Keys) {
			return fmt.Errorf("%w: it needs from 1 to %d root keys, and a threshold from 1 to their number", ErrCharter, MaxRootKeys)
		}
		for i, k := range set.Keys {
			if slices.ContainsFunc(set.Keys[:i], func(other RootKey) bool { return other.Key == k.Key || other.Name == k.Name }) {
				return fmt.Errorf("%w: two root keys are the same, or have one name", ErrCharter)
			}
		}
	}
	return nil
}

// SharesRoots reports whether one charter's sets of root keys are the first of the other's.
func (h *Charter) SharesRoots(other *Charter) bool {
	shared := min(len(h.Roots), len(other.Roots))
	return h.RootsHash(shared) == other.RootsHash(shared)
}

// Follows checks that the charter is signed by the root keys of one that is believed, or by their successors.
func (h *Charter) Follows(fs Hash, believed *Charter) error {
	if !h.SharesRoots(believed) || !slices.Equal(h.Roots[0].Signatures, believed.Roots[0].Signatures) {
		return ErrRivalRoots
	}
	if err := h.Verify(fs); err != nil {
		return err
	}
	if len(h.Roots) < len(believed.Roots) {
		return ErrReplacedRoots
	}
	return nil
}

// IsSignedBy reports whether the charter is in order, and enough keys of a set have signed it, whichever sets it names itself.
func (h *Charter) IsSignedBy(fs Hash, set *RootSet) bool {
	return set.hasSigned(h.Signatures) && h.Verify(fs) == nil
}

// Supersedes reports whether h has later root keys than another charter, or else a later generation, or else a higher number.
func (h *Charter) Supersedes(other *Charter) bool {
	switch {
	case len(h.Roots) != len(other.Roots):
		return len(h.Roots) > len(other.Roots)
	case h.Generation != other.Generation:
		return h.Generation > other.Generation
	}
	return h.Number > other.Number
}
