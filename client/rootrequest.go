package client

import (
	"cmp"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/rootkey"
)

// A RootRequest carries a step to root keys that are elsewhere, and their signatures back.
// It holds nothing secret. Anybody can make one, so read [RootRequest.Describe] before you sign.
type RootRequest struct{ body rootkey.Request }

// RootRequestKind is how the text of a [RootRequest] goes on after "forkguard-".
const RootRequestKind = "signing"

// A RootRequired is the error of a step for which too few root keys are at hand. It is an [ErrPermission].
// Have its request signed, and repeat the call with that in [RootKeys].
type RootRequired struct {
	Request *RootRequest
	detail  string
}

func (e *RootRequired) Error() string { return "that needs a root key which is not here" + e.detail }
func (e *RootRequired) Unwrap() error { return ErrPermission }

// newRootRequest names the keys of a charter as a policy does.
func newRootRequest(p *state.Policy, charter, previous *format.Charter) *RootRequest {
	r := rootkey.Request{FS: p.FS, Charter: *charter.Clone(), Previous: previous}
	for _, d := range p.Devices {
		if slices.Contains(charter.Admins, d.Key) {
			r.Holders = append(r.Holders, rootkey.Holder{User: p.Users[d.User].Name, Device: d})
		}
	}
	r.Nodes = p.Nodes
	return &RootRequest{r}
}

// String returns the request as one word that survives chat and mail.
func (r *RootRequest) String() string { return armor(RootRequestKind, r.body.Code) }

// ParseRootRequest undoes [RootRequest.String], and checks the signatures that it has.
func ParseRootRequest(text string) (*RootRequest, error) {
	r := new(RootRequest)
	err := unarmor(RootRequestKind, text, r.body.Code)
	if err == nil {
		err = cmp.Or(r.body.Check(), r.body.CheckLeap())
	}
	if err != nil {
		return nil, fail("read", "signing request", err)
	}
	return r, nil
}

// IsComplete reports whether the request needs no more root keys.
func (r *RootRequest) IsComplete() bool { return r.body.IsComplete() }

// Sign has the root keys at hand do what the request asks, and reports whether any of them was needed.
// It asks no server. The home, which may be empty, only says where to look if keys names no file.
func (r *RootRequest) Sign(home string, keys RootKeys) (hasSigned bool, err error) {
	hasSigned, err = r.signWith(keys.ring(home))
	return hasSigned, fail("sign", "", err)
}

func (r *RootRequest) signWith(ring *rootkey.Ring) (hasHelped bool, err error) {
	isDone := func() bool { return r.IsComplete() && r.body.HasOpenedAll() }
	err = ring.Use(&r.body.Charter, isDone, func(key format.PrivateKey) {
		hasHelped = r.body.Sign(key) || hasHelped
	})
	return hasHelped, err
}

// Describe says in words all that a signature would agree to. The sender chose the names, and what to
// mark as new. So go by the fingerprints and the keys, and read the lines that are not marked too.
func (r *RootRequest) Describe() []string {
	b := &r.body
	lines := []string{fmt.Sprintf("File system %s", b.FS)}
	if len(b.Escrows) > 0 {
		lines = append(lines, "GIVE the keys that decrypt its directories to "+r.describeHolder(b.Recipient))
	}
	if b.Charter.Verify(b.FS) == nil {
		return append(lines, fmt.Sprintf("Charter %d has all the signatures that it needs.", b.Charter.Number))
	}
	lines = append(lines, fmt.Sprintf("Charter %d:", b.Charter.Number))
	return append(lines, r.markedTerms(true)...)
}

// Changes is the part of [RootRequest.Describe] that is marked.
func (r *RootRequest) Changes() []string { return r.markedTerms(false) }

func (r *RootRequest) markedTerms(withUnchanged bool) (lines []string) {
	now := r.terms(&r.body.Charter)
	var before []string
	if r.body.Previous != nil {
		before = r.terms(r.body.Previous)
	}
	for _, term := range now {
		if !slices.Contains(before, term) {
			lines = append(lines, "  NEW  "+term)
		} else if withUnchanged {
			lines = append(lines, "       "+term)
		}
	}
	for _, term := range before {
		if !slices.Contains(now, term) {
			lines = append(lines, "  ENDS "+term)
		}
	}
	return lines
}

func (r *RootRequest) terms(h *format.Charter) (terms []string) {
	say := func(text string, args ...any) { terms = append(terms, fmt.Sprintf(text, args...)) }
	for i, set := range h.Roots {
		isSettled := r.body.Previous != nil && i < len(r.body.Previous.Roots)
		when := ""
		if i < len(h.Roots)-1 {
			if isSettled {
				continue
			}
			when = fmt.Sprintf(" (in set %d, which is then replaced)", i+1)
		}
		for _, k := range set.Keys {
			say("root key %q, %s, signs charters and can read everything%s", k.Name, rootFingerprint(&k), when)
		}
		say("%d of the root keys must sign%s", set.Threshold, when)
	}
	for _, key := range h.Admins {
		say("%s administers, and can read everything", r.describeDevice(key))
	}
	if h == &r.body.Charter && h.Bearer != (format.PublicKey{}) {
		say("%s may take office without an administrator", r.describeDevice(h.Bearer))
	}
	for _, key := range h.Nodes {
		at := ""
		if i := slices.IndexFunc(r.body.Nodes, func(n format.Node) bool { return n.Key == key }); i >= 0 {
			at = fmt.Sprintf(" at %q", r.body.Nodes[i].Addr)
		}
		say("node %s%s signs heads", key, at)
	}
	if h.Generation > 0 {
		say("generation %d goes on from head %s, and every other history is given up", h.Generation, Head(h.Start))
	}
	if h.Base != (format.Hash{}) {
		say("it goes on through policy %s, which fixes all that came after that head", h.Base)
	}
	return terms
}

func (r *RootRequest) describeDevice(key format.PublicKey) string {
	i := slices.IndexFunc(r.body.Holders, func(h rootkey.Holder) bool { return h.Device.Key == key })
	if i < 0 {
		return "the device with key " + key.String()
	}
	return r.describeHolder(r.body.Holders[i])
}

func (r *RootRequest) describeHolder(h rootkey.Holder) string {
	return fmt.Sprintf("device %q, %s,", h.User+"/"+h.Device.Name, fingerprint(r.body.FS, h.User, &h.Device))
}
