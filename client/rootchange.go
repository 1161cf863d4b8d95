package client

import (
	"context"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/device/rootkey"
	"forkguard.dev/forkguard/internal/device/secret"
)

// A RootKey is the public half of one.
type RootKey struct {
	public format.RootKey
	// file and private are set if the key is on this machine.
	file    string
	private *format.PrivateKey
}

// RootKeyKind is how the text of a [RootKey] goes on after "forkguard-".
const RootKeyKind = "root-public"

// Name is what the charter calls the key, if it is from one.
func (k RootKey) Name() string { return k.public.Name }

// Fingerprint is short enough to read aloud.
func (k RootKey) Fingerprint() string { return rootFingerprint(&k.public) }

func rootFingerprint(k *format.RootKey) string {
	return readable(format.SumOf(format.DomainRequest, &format.RootKey{Key: k.Key, WrapKey: k.WrapKey}))
}

// String returns the public half as one word that survives chat and mail.
func (k RootKey) String() string { return armor(RootKeyKind, k.public.Code) }

// ParseRootKey undoes [RootKey.String].
func ParseRootKey(text string) (k RootKey, err error) {
	err = unarmor(RootKeyKind, text, k.public.Code)
	return k, fail("read", "root key", err)
}

// NewRootKey makes a key in a new file, under a passphrase unless that is empty. The file must not be in the
// home dir, which may be empty for none. The key counts once [Root.AddKey] or [Root.ReplaceKey] is given it.
func NewRootKey(dir, file string, passphrase []byte) (RootKey, error) {
	key := rootkey.New()
	file, err := writeRootKey(home.Dir(dir), file, key, passphrase)
	return RootKey{rootkey.Public("", key), file, &key}, fail("make", "root key", err)
}

// ReadRootKey returns the key in a file, given by its absolute path. passphrase is called if that has one.
func ReadRootKey(file string, passphrase func(file string) ([]byte, error)) (RootKey, error) {
	key, err := (&rootkey.Ring{Passphrase: passphrase}).Read(file)
	if err != nil {
		return RootKey{}, fail("read", "", err)
	}
	return RootKey{rootkey.Public("", key), file, &key}, nil
}

// A Charter is what the root keys have signed, beyond what [Policy] shows.
type Charter struct {
	Number    uint64
	Keys      []RootKey
	Threshold int // how many of them must sign
	// Fingerprint covers these keys and all earlier ones. Colleagues who see the same trust the same keys.
	Fingerprint string
}

func publicCharter(h *format.Charter) *Charter {
	if h == nil {
		return nil
	}
	set := h.CurrentRoots()
	charter := &Charter{Number: h.Number, Threshold: int(set.Threshold), Fingerprint: readable(h.RootsHash(len(h.Roots)))}
	for _, k := range set.Keys {
		charter.Keys = append(charter.Keys, RootKey{public: k})
	}
	return charter
}

// AddKey makes a key one of the root keys. Like every change of those, it gives every zone a new key.
func (r *Root) AddKey(ctx context.Context, name string, key RootKey) error {
	return r.putKey(ctx, "add root key", name, key, func(set *format.RootSet, at int, next format.RootKey) error {
		if at >= 0 {
			return because(ErrExist, "another key has that name")
		}
		set.Keys = append(set.Keys, next)
		return nil
	})
}

// ReplaceKey puts a key in the place of a root key that is lost or stolen.
func (r *Root) ReplaceKey(ctx context.Context, name string, key RootKey) error {
	return r.putKey(ctx, "replace root key", name, key, func(set *format.RootSet, at int, next format.RootKey) error {
		if at < 0 {
			return errNoSuchRootKey
		}
		set.Keys[at] = next
		return nil
	})
}

var errNoSuchRootKey = because(ErrNotExist, "no root key has that name")

func (r *Root) putKey(ctx context.Context, op, name string, key RootKey, put func(set *format.RootSet, at int, next format.RootKey) error) error {
	if err := checkLabel("root key", name); err != nil {
		return fail(op, name, err)
	}
	if _, isUsable := secret.New().Escrow(0, rootkey.Recipient(0, &key.public)); !isUsable {
		return fail(op, name, because(ErrInvalid, "nothing can be encrypted to that key"))
	}
	if key.private != nil {
		if err := r.remember(key.file, *key.private); err != nil {
			return fail(op, name, err)
		}
	}
	next := key.public
	next.Name = name
	return r.changeKeys(ctx, op, name, func(set *format.RootSet) error {
		if slices.Contains(set.Keys, next) {
			return nil
		}
		return put(set, indexOfRootKey(set, name), next)
	})
}

func indexOfRootKey(set *format.RootSet, name string) int {
	return slices.IndexFunc(set.Keys, func(k format.RootKey) bool { return k.Name == name })
}

// RemoveKey takes a key out of the root keys.
func (r *Root) RemoveKey(ctx context.Context, name string) error {
	return r.changeKeys(ctx, "remove root key", name, func(set *format.RootSet) error {
		at := indexOfRootKey(set, name)
		if at >= 0 {
			set.Keys = slices.Delete(set.Keys, at, at+1)
			return nil
		}
		wasOne := func(earlier format.RootSet) bool { return indexOfRootKey(&earlier, name) >= 0 }
		if known := r.client.device.Charter(); known == nil || !slices.ContainsFunc(known.Roots, wasOne) {
			return errNoSuchRootKey
		}
		return nil
	})
}

// SetThreshold says how many root keys must sign. Any one of them can still read everything.
func (r *Root) SetThreshold(ctx context.Context, n int) error {
	return r.changeKeys(ctx, "set", "threshold", func(set *format.RootSet) error {
		if n < 1 || n >= format.MaxRootKeys {
			return because(ErrInvalid, "it must be from 1 to %d", format.MaxRootKeys-1)
		}
		set.Threshold = uint32(n)
		return nil
	})
}

// changeKeys replaces every zone's key even if nothing changes, which finishes an attempt that was interrupted.
func (r *Root) changeKeys(ctx context.Context, op, subject string, change func(*format.RootSet) error) error {
	return r.client.amendAndReplaceKeys(ctx, op, subject, func(d *draft) error {
		if d.before.Charter == nil {
			return because(ErrInvalid, `%v: run "forkguard root init"`, errNoCharter)
		}
		d.rotate = true
		d.repeatable = true
		roots := r.above(d.before.DraftCharter()).Roots
		current := roots[len(roots)-1]
		next := format.RootSet{Keys: slices.Clone(current.Keys), Threshold: current.Threshold}
		if err := change(&next); err != nil {
			return err
		}
		if len(next.Keys) <= int(next.Threshold) {
			return because(ErrInvalid, "%d of %d root keys would have to sign, so losing one would lose them all: add another first", next.Threshold, len(next.Keys))
		}
		if next.Threshold != current.Threshold || !slices.Equal(next.Keys, current.Keys) {
			roots = append(roots, next)
		}
		if len(roots) > len(d.before.Charter.Roots) {
			r.charter(d).Roots = roots
		}
		return nil
	})
}
