package rootkey

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
)

// A Request asks root keys to sign a charter, or to open escrows for a device. It holds nothing secret.
// Anybody can make one, so only the person who reads it decides.
type Request struct {
	FS      format.Hash
	Charter format.Charter
	// Previous, if there is one, shows what is new. Its sender could have picked an older one.
	Previous *format.Charter
	// Holders and Nodes put names to the charter's keys.
	Holders []Holder
	Nodes   []format.Node

	// Escrows are to be opened, and granted to Recipient.
	Escrows   []Escrow
	Recipient Holder
	Grants    []format.Grant
	// IsTried is set once a root key has opened what it can. A thief's escrow may hold nothing.
	IsTried bool
}

// MaxEscrows keeps a request small enough for mail.
const MaxEscrows = 2048

func (r *Request) Code(c *codec.Coder) {
	r.FS.Code(c)
	r.Charter.Code(c)
	codec.Option(c, &r.Previous)
	codec.List(c, &r.Holders, format.MaxAdmins)
	codec.List(c, &r.Nodes, format.MaxNodes)
	codec.List(c, &r.Escrows, MaxEscrows)
	if len(r.Escrows) > 0 {
		r.Recipient.Code(c)
		codec.List(c, &r.Grants, MaxEscrows)
		c.Bool(&r.IsTried)
	}
}

// A Holder is a device, with all that its fingerprint covers.
type Holder struct {
	User   string
	Device format.Device
}

func (h *Holder) Code(c *codec.Coder) {
	c.String(&h.User, 255)
	h.Device.Code(c)
}

// An Escrow is a zone's secret, wrapped to a root key.
type Escrow struct {
	Check   format.Hash
	Wrapped format.Grant
}

func (e *Escrow) Code(c *codec.Coder) {
	e.Check.Code(c)
	e.Wrapped.Code(c)
}

// Check returns an error unless the request lacks nothing but signatures.
func (r *Request) Check() error {
	err := r.Charter.Verify(r.FS)
	if r.Previous != nil {
		if err := r.Previous.Verify(r.FS); err != nil {
			return fmt.Errorf("the charter before it: %w", err)
		}
		err = r.Charter.Follows(r.FS, r.Previous)
	}
	if errors.Is(err, format.ErrFewSignatures) {
		return nil
	}
	return err
}

// maxLeap is far more charters and generations than a restore can have cut off.
const maxLeap = 1 << 16

// CheckLeap refuses a request that would use up the charters' numbers, or the generations. Nobody could then add a node or resume.
func (r *Request) CheckLeap() error {
	h, from := &r.Charter, cmp.Or(r.Previous, new(format.Charter))
	leap := max(h.Number-min(h.Number, from.Number), uint64(h.Generation-min(h.Generation, from.Generation)))
	if leap > maxLeap && h.Verify(r.FS) != nil {
		return fmt.Errorf("%w: it skips more than %d charters or generations, which no command does", format.ErrCharter, maxLeap)
	}
	return nil
}

// IsComplete reports whether the request needs no more root keys.
func (r *Request) IsComplete() bool {
	return r.Charter.Verify(r.FS) == nil && (len(r.Escrows) == 0 || r.IsTried)
}

// Sign does what a key can for the request, and reports whether that was anything.
func (r *Request) Sign(key format.PrivateKey) bool {
	hasHelped := r.Charter.Sign(r.FS, key)
	if len(r.Escrows) > 0 && !r.IsTried {
		r.IsTried = true
		hasHelped = true
	}
	identity := secret.NewIdentity(key)
	for _, e := range r.Escrows {
		if r.isGranted(e) {
			continue
		}
		s, isOpen := identity.OpenEscrow(e.Wrapped, &format.ZoneKey{Check: e.Check})
		if !isOpen {
			continue
		}
		if grant, err := s.Grant(e.Wrapped.Key, &r.Recipient.Device); err == nil {
			r.Grants = append(r.Grants, grant)
			hasHelped = true
		}
	}
	return hasHelped
}

func (r *Request) isGranted(e Escrow) bool {
	return slices.ContainsFunc(r.Grants, func(g format.Grant) bool { return g.Key == e.Wrapped.Key })
}

// HasOpenedAll reports whether every secret that is asked for has been granted.
func (r *Request) HasOpenedAll() bool {
	return !slices.ContainsFunc(r.Escrows, func(e Escrow) bool { return !r.isGranted(e) })
}

// MergeSignatures gives a charter those of another copy of it.
func MergeSignatures(to, from *format.Charter) {
	merge := func(have *[]format.RootSignature, more []format.RootSignature) {
		for _, s := range more {
			if !slices.ContainsFunc(*have, func(had format.RootSignature) bool { return had.Key == s.Key }) {
				*have = append(*have, s)
			}
		}
	}
	merge(&to.Signatures, from.Signatures)
	for i := 1; i < len(to.Roots); i++ { // no root key signs the first set
		merge(&to.Roots[i].Signatures, from.Roots[i].Signatures)
	}
}
