// Package rootkey keeps root keys, and carries requests to those that are elsewhere.
//
// Root keys sign the charter, and every zone's secrets are in escrow to each of them.
// They live in files outside every home, since homes are copied and stolen.
package rootkey

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/keyfile"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/sys/durable"
	"forkguard.dev/forkguard/internal/sys/owneronly"
)

// New returns a random key.
func New() format.PrivateKey { return format.NewPrivateKey(secret.New()) }

// Public returns a key as a charter lists it.
func Public(name string, key format.PrivateKey) format.RootKey {
	return format.RootKey{Name: name, Key: key.Public(), WrapKey: secret.NewIdentity(key).Public()}
}

// Recipient returns the root key at some place in its set, in the form that an escrow is made for.
func Recipient(index int, key *format.RootKey) *format.Device {
	return &format.Device{ID: format.RootRecipient(index), WrapKey: key.WrapKey}
}

// IsRecipient reports whether an escrow is for a root key.
func IsRecipient(escrow format.Grant) bool { return escrow.Device >= format.RootRecipient(0) }

// Write puts a key into a new file, under a passphrase unless that is empty. It replaces nothing.
func Write(path string, key format.PrivateKey, passphrase []byte) error {
	text, err := keyfile.Root.Encode(key, passphrase)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	f, err := owneronly.Create(path)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	if err := errors.Join(err, f.Sync(), f.Close(), durable.SyncDir(filepath.Dir(path))); err != nil {
		os.Remove(path)
		return err
	}
	return nil
}

// Beside returns an unused path next to a folder: its own, with a suffix, and a number if need be.
func Beside(dir, suffix string) string {
	first := filepath.Clean(dir) + suffix
	path := first
	for n := 2; ; n++ {
		if _, err := os.Lstat(path); err != nil {
			return path
		}
		path = fmt.Sprint(first, "-", n)
	}
}

// AllBeside returns the files next to a folder whose names hold a suffix that Beside was given.
func AllBeside(dir, suffix string) (paths []string) {
	parent := filepath.Dir(resolve(dir))
	entries, _ := os.ReadDir(parent) // then there are none to be had
	for _, e := range entries {
		if e.Type().IsRegular() && strings.Contains(e.Name(), suffix) {
			paths = append(paths, filepath.Join(parent, e.Name()))
		}
	}
	return paths
}

// IsInside reports whether a path, which need not exist, leads into a folder.
func IsInside(path, dir string) bool {
	inner, err := filepath.Rel(resolve(dir), resolve(path))
	return err == nil && filepath.IsLocal(inner)
}

// resolve follows the symlinks in as much of a path as exists.
func resolve(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path, _ = filepath.Abs(resolved)
		return path
	}
	path, _ = filepath.Abs(path)
	if filepath.Dir(path) == path {
		return path
	}
	return filepath.Join(resolve(filepath.Dir(path)), filepath.Base(path))
}

// A Ring is the root keys that may be at hand. It opens each file only when it must, and only once.
type Ring struct {
	// Given files must hold keys that fit. Remembered ones may have been moved away or replaced.
	Given, Remembered []string
	Passphrase        func(path string) ([]byte, error)

	opened  map[string]format.PrivateKey
	missing []string
}

// Read returns the key in a file.
func (r *Ring) Read(path string) (format.PrivateKey, error) {
	if key, isOpen := r.opened[path]; isOpen {
		return key, nil
	}
	var passphrase func() ([]byte, error)
	if r.Passphrase != nil {
		passphrase = func() ([]byte, error) { return r.Passphrase(path) }
	}
	key, err := keyfile.Root.Read(path, passphrase)
	if err != nil {
		return key, fmt.Errorf("the root key in %s: %w", path, err)
	}
	r.Hold(path, key)
	return key, nil
}

// Hold spares the ring from opening a file whose key the caller has.
func (r *Ring) Hold(path string, key format.PrivateKey) {
	if r.opened == nil {
		r.opened = map[string]format.PrivateKey{}
	}
	r.opened[path] = key
}

// ErrForeign means that a file holds a root key, but none that the charter has ever listed.
var ErrForeign = errors.New("it is none of this file system's root keys")

// Use calls use with one key of a charter's after the other, until isDone.
func (r *Ring) Use(charter *format.Charter, isDone func() bool, use func(format.PrivateKey)) error {
	r.missing = nil
	for i, path := range append(r.Given[:len(r.Given):len(r.Given)], r.Remembered...) {
		if isDone() {
			return nil
		}
		key, err := r.Read(path)
		if err == nil && !hasEver(charter, key.Public()) {
			err = fmt.Errorf("the root key in %s: %w", path, ErrForeign)
		}
		isRemembered := i >= len(r.Given)
		isAway := errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, ErrForeign)
		switch {
		case err == nil:
			use(key)
		case isRemembered && isAway:
			r.missing = append(r.missing, path)
		default:
			return err
		}
	}
	return nil
}

func hasEver(charter *format.Charter, key format.PublicKey) bool {
	for i := range charter.Roots {
		if charter.Roots[i].Has(key) {
			return true
		}
	}
	return false
}

// Missing lists the remembered files in which the last Use found none of the charter's keys.
func (r *Ring) Missing() string { return strings.Join(r.missing, ", ") }
