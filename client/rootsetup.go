package client

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/device/keyfile"
	"forkguard.dev/forkguard/internal/device/rootkey"
)

// FirstRootKeys say where a file system's first two root keys go. Either can sign alone. One is for use,
// and the other for recovery, and belongs on another machine or on paper. The zero value puts both beside the home.
type FirstRootKeys struct {
	// File is for the root key, and is remembered in the home. It must not exist.
	File string
	// Passphrase, unless nil, is asked for the one that File is to have.
	Passphrase func() ([]byte, error)
	// RecoveryFile is for the recovery key, which has no passphrase there. Beside the home it has that of File.
	RecoveryFile string
	// ShowRecovery, unless nil, is given the recovery key, which is then written nowhere.
	ShowRecovery func(key string) error
	// Made, unless nil, is told the files, once both keys are kept. The second is empty if that key was shown.
	Made func(file, recoveryFile string)
}

const rootKeySuffix = ".root-key"

// firstKeys are what FirstRootKeys has made.
type firstKeys struct {
	set                format.RootSet
	key                format.PrivateKey
	file, recoveryFile string
}

func (f *FirstRootKeys) make(dir home.Dir) (*firstKeys, error) {
	beside, err := filepath.Abs(string(dir))
	if err != nil {
		return nil, err
	}
	made := &firstKeys{key: rootkey.New()}
	recovery := rootkey.New()
	made.set = format.RootSet{Threshold: 1, Keys: []format.RootKey{rootkey.Public("root", made.key), rootkey.Public("recovery", recovery)}}
	var passphrase []byte
	if f.Passphrase != nil {
		if passphrase, err = f.Passphrase(); err != nil {
			return nil, err
		}
	}
	made.file, err = writeRootKey(dir, cmp.Or(f.File, rootkey.Beside(beside, rootKeySuffix)), made.key, passphrase)
	if err != nil {
		return nil, err
	}
	switch {
	case f.ShowRecovery != nil:
		text, _ := keyfile.Root.Encode(recovery, nil) // only a passphrase can fail
		err = f.ShowRecovery(string(text))
	case f.RecoveryFile != "":
		made.recoveryFile, err = writeRootKey(dir, f.RecoveryFile, recovery, nil)
	default:
		made.recoveryFile, err = writeRootKey(dir, rootkey.Beside(beside, ".recovery-key"), recovery, passphrase)
	}
	if err != nil {
		made.discard()
		return nil, err
	}
	return made, nil
}

// discard is for keys that nothing has come to rest on.
func (k *firstKeys) discard() {
	os.Remove(k.file)
	if k.recoveryFile != "" {
		os.Remove(k.recoveryFile)
	}
}

func (f *FirstRootKeys) announce(made *firstKeys) {
	if f.Made != nil {
		f.Made(made.file, made.recoveryFile)
	}
}

// writeRootKey returns the file's absolute path. The home may be empty, for none.
func writeRootKey(dir home.Dir, file string, key format.PrivateKey, passphrase []byte) (string, error) {
	file, err := filepath.Abs(file)
	if err != nil {
		return "", err
	}
	if dir != "" && rootkey.IsInside(file, string(dir)) {
		return "", because(ErrInvalid, "%s is in the home, and a root key must be kept apart, since homes are copied and stolen", file)
	}
	if err := rootkey.Write(file, key, passphrase); err != nil {
		return "", because(ErrInvalid, "a root key cannot be written, so choose another file for it: %v", err)
	}
	return file, nil
}

// remember has the home look in one more file for root keys, and first.
func (r *Root) remember(file string, key format.PrivateKey) error {
	r.ring.Hold(file, key)
	r.ring.Remembered = slices.Insert(r.ring.Remembered, 0, file)
	return r.client.keys.home.ChangeSettings(func(s *home.Settings) error {
		s.RootKeys = slices.Insert(without(s.RootKeys, file), 0, file)
		return nil
	})
}

// Init gives a file system from before charters its first root keys, as [RootKeys.First] says. The charter
// lists the administrators' devices and every node that there has been. Every zone gets a new key. Any
// administrator can do that once, so do it as soon as the nodes are upgraded. It does nothing if there is a charter.
// Each other device then gives [Client.CompareTrusted] a note of this one, which shows that it has the same root keys.
func (r *Root) Init(ctx context.Context) error { return r.firstCharter(ctx, r.client) }

func (r *Root) firstCharter(ctx context.Context, on *Client) error {
	var made *firstKeys
	return on.amendAndReplaceKeys(ctx, "make", "root keys", func(d *draft) (err error) {
		if d.before.Charter != nil && made != nil && !d.before.Charter.Roots[0].Has(made.key.Public()) {
			return because(ErrExist, "another administrator has just made some, so those in %s are of no use", made.file)
		}
		if d.before.Charter != nil {
			return nil
		}
		h := r.charter(d)
		if len(h.Roots) > 0 { // the servers were restored to before the first charter
			return nil
		}
		if made == nil {
			if made, err = r.makeFirstKeys(); err != nil {
				return err
			}
		}
		h.Roots = []format.RootSet{made.set}
		return nil
	})
}

func (r *Root) makeFirstKeys() (*firstKeys, error) {
	if r.keys.OnlySigned {
		return nil, because(ErrInvalid, `%v: stop whatever holds this home, and run "forkguard root init"`, errNoCharter)
	}
	first := &r.keys.First
	made, err := first.make(r.client.keys.home)
	if err != nil {
		return nil, err
	}
	if err := r.remember(made.file, made.key); err != nil {
		made.discard()
		return nil, err
	}
	r.ring.Given = nil // they cannot be this file system's
	first.announce(made)
	if first.Made == nil {
		r.client.log.Warn("this file system gets its first root keys: move the recovery key to another machine", "root", made.file, "recovery", made.recoveryFile)
	}
	return made, nil
}

// amendAndReplaceKeys is editAsAdmin for an edit after which every zone needs a new key. If that does not
// fit in one amendment, writers refuse to save until the last part has applied.
func (c *Client) amendAndReplaceKeys(ctx context.Context, op, subject string, edit func(*draft) error) error {
	err := c.editAsAdmin(ctx, op, subject, edit)
	if !errors.Is(err, ErrTooLarge) {
		return err
	}
	err = c.editAsAdmin(ctx, op, subject, func(d *draft) error {
		d.isPart = true
		return edit(d)
	})
	if err != nil {
		return err
	}
	return c.replaceKeysInParts(ctx)
}
