package client

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/device/rootkey"
)

// RootKeys say where to find the root keys, which sign the charter. It takes a new charter to add a
// node or an administrator's device, to resume, or to change the root keys. The zero value uses the
// files that the home remembers, if they have no passphrase.
type RootKeys struct {
	// Files hold root keys. If there are none, those that the home remembers are tried.
	Files []string
	// Passphrase is called for a file that has one.
	Passphrase func(file string) ([]byte, error)
	// Signed are requests that have come back: see [RootRequired].
	Signed []*RootRequest
	// OnlySigned opens no file and makes none, for a process that acts for another.
	OnlySigned bool
	// OnSign, unless nil, is told of each charter that the keys at hand have completed.
	OnSign func(*RootRequest)
	// First is for a file system that has no root keys yet.
	First FirstRootKeys
}

// ring looks in a home's settings too, unless that is empty.
func (k *RootKeys) ring(dir string) *rootkey.Ring {
	ring := &rootkey.Ring{Passphrase: k.Passphrase}
	if k.OnlySigned {
		return ring
	}
	ring.Given = slices.Clone(k.Files)
	if len(k.Files) == 0 && dir != "" {
		ring.Remembered = RememberedRootKeys(dir)
	}
	return ring
}

// RememberedRootKeys returns the files in which a home looks for root keys. One that has been
// told of none looks at those beside it, where founding puts them by default.
func RememberedRootKeys(dir string) (files []string) {
	settings, err := home.Dir(dir).Settings()
	if err != nil {
		return nil // whoever opens the home is told
	}
	if len(settings.RootKeys) == 0 {
		return rootkey.AllBeside(dir, rootKeySuffix)
	}
	for _, file := range settings.RootKeys {
		if !filepath.IsAbs(file) {
			file = filepath.Join(dir, file)
		}
		files = append(files, file)
	}
	return files
}

// RememberRootKeys replaces those files. A relative path starts at the home.
func RememberRootKeys(dir string, files ...string) error {
	return fail("remember", "root keys", home.Dir(dir).ChangeSettings(func(s *home.Settings) error {
		s.RootKeys = files
		return nil
	}))
}

// A Root is a client with root keys, for the steps that may need them. Each of those fails with a
// [*RootRequired] if too few are at hand. It is not safe for concurrent use.
type Root struct {
	client *Client
	keys   RootKeys
	ring   *rootkey.Ring
}

// WithRoot returns c with other root keys than those of its [Options].
func (c *Client) WithRoot(keys RootKeys) *Root {
	return &Root{client: c, keys: keys, ring: keys.ring(string(c.keys.home))}
}

func (c *Client) root() *Root { return c.WithRoot(c.rootKeys) }

// charter returns the new charter of a draft, for the caller to edit. The draft is then signed by the root keys too.
func (r *Root) charter(d *draft) *format.Charter {
	if d.root == nil {
		d.root = r
		d.Charter = r.above(d.before.DraftCharter())
	}
	return d.Charter
}

// above makes a charter succeed the newest that the device knows, which a restored or forked history may lack.
func (r *Root) above(h *format.Charter) *format.Charter {
	known := r.client.device.Charter()
	if known == nil {
		return h
	}
	h.Number = max(h.Number, known.Number+1)
	if h.Rivals(known) {
		h.Roots = withRoots(h.Roots, known.MergedRoots(h))
	} else if len(known.Roots) > len(h.Roots) {
		h.Roots = known.Clone().Roots
	}
	return h
}

// withRoots returns a line of root keys that ends in a set, but for the keys' order and names.
func withRoots(line []format.RootSet, set format.RootSet) []format.RootSet {
	last := &line[len(line)-1]
	isNew := func(k format.RootKey) bool { return !last.Has(k.Key) }
	if set.Threshold == last.Threshold && len(set.Keys) == len(last.Keys) && !slices.ContainsFunc(set.Keys, isNew) {
		return line
	}
	for i, k := range set.Keys {
		if indexOfRootKey(&set, k.Name) < i { // each side gave that name to another key
			set.Keys[i].Name = "key-" + rootFingerprint(&k)[:9]
		}
	}
	return append(line, set)
}

// appoint has the charter list a device.
func (r *Root) appoint(d *draft, device *format.Device) {
	if h := r.charter(d); !slices.Contains(h.Admins, device.Key) {
		h.Admins = append(h.Admins, device.Key)
	}
}

// signDraft gives a draft's charter its signatures, and has the rest of the draft follow it.
func (r *Root) signDraft(d *draft) (err error) {
	isOut := func(key format.PublicKey) bool {
		device := deviceWithKey(&d.Policy, key)
		return device == nil || device.Revoked || !d.Users[device.User].Admin
	}
	d.Charter.Admins = slices.DeleteFunc(d.Charter.Admins, isOut)
	d.Charter, err = r.sign(&d.Policy, d.Charter, d.before.Charter)
	if err != nil {
		return err
	}
	d.Settings.Generation = d.Charter.Generation
	d.Settings.Resume = d.Charter.Start
	if d.before.Charter == nil || len(d.Charter.Roots) != len(d.before.Charter.Roots) {
		d.rotate = true // so that the keys in use are in escrow to the new root keys, and to no others
		d.repeatable = true
	}
	return nil
}

// sign returns a signed charter with the terms of h, whose keys have their names in p.
func (r *Root) sign(p *state.Policy, h, previous *format.Charter) (*format.Charter, error) {
	// An earlier attempt may have got as far as that.
	known := r.client.device.Charter()
	if known != nil && (previous == nil || known.Number > previous.Number) && haveSameTerms(known, h) {
		return known, nil
	}
	request := newRootRequest(p, h, previous)
	signed := &request.body.Charter
	isStale := len(r.keys.Signed) > 0
	for _, back := range r.keys.Signed {
		if back.body.FS == p.FS && back.body.Charter.Hash() == h.Hash() {
			rootkey.MergeSignatures(signed, &back.body.Charter)
			isStale = false
		}
	}
	if err := request.body.Check(); err != nil {
		return nil, err
	}
	hasSigned, err := request.signWith(r.ring)
	if err != nil {
		return nil, err
	}
	if !request.IsComplete() {
		return nil, r.require(request, isStale)
	}
	if hasSigned && r.keys.OnSign != nil {
		r.keys.OnSign(request)
	}
	return signed, nil
}

func (r *Root) require(request *RootRequest, isStale bool) error {
	e := &RootRequired{Request: request}
	switch {
	case isStale:
		e.detail = ": the signed request is for another step, or the policy has changed since"
	case len(request.body.Charter.Signatures) > 0 && len(request.body.Escrows) == 0:
		e.detail = ": too few have signed so far"
	case r.ring.Missing() != "":
		e.detail = ": there is none in " + r.ring.Missing()
	}
	return e
}

// haveSameTerms reports whether two charters differ only in how far each counts up.
func haveSameTerms(a, b *format.Charter) bool {
	a = a.Clone()
	a.Number = b.Number
	if a.Base != (format.Hash{}) { // which fixes the generation that it follows
		a.Generation = b.Generation
	}
	return a.Hash() == b.Hash()
}

var errNoCharter = errors.New("this file system has no root keys yet")

// edit is editAsAdmin, on the client itself or its successor, for an edit that may need a charter.
// A file system from before charters then gets its first.
func (r *Root) edit(ctx context.Context, on *Client, op, subject string, edit func(*draft) error) error {
	chartered := func(d *draft) error {
		err := edit(d)
		if err == nil && d.root != nil && d.before.Charter == nil {
			return errNoCharter
		}
		return err
	}
	err := on.editAsAdmin(ctx, op, subject, chartered)
	if !errors.Is(err, errNoCharter) {
		return err
	}
	if err := r.firstCharter(ctx, on); err != nil {
		return err
	}
	return on.editAsAdmin(ctx, op, subject, chartered)
}
