package home

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"filippo.io/age"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/durable"
)

const (
	keyFile   = "key"
	keyPrefix = "forkguard-private-key-1:"
	agePrefix = "age-encryption.org/"
)

// Create makes a home for a new device. It never replaces a key.
func (d Dir) Create(key format.PrivateKey, passphrase []byte, s *Settings) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	unlock, _ := d.lockFolder(syscall.LOCK_EX)
	defer unlock()
	if d.unfinished() {
		os.Remove(d.path(keyFile))
	}
	f, err := os.OpenFile(d.path(keyFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s: a device's key %w", d, os.ErrExist)
	}
	if err != nil {
		return err
	}
	err = errors.Join(f.Close(), os.Chmod(string(d), 0o700), d.writeSettings(s))
	if err == nil {
		err = d.writeKey(key, passphrase) // last, since it finishes the home
	}
	if err != nil {
		os.Remove(d.path(keyFile))
		os.Remove(d.path(settingsFile))
	}
	return err
}

// unfinished reports whether a Create was cut short. An empty key is damage only in a home that has been used.
func (d Dir) unfinished() bool {
	key, err := os.Stat(d.path(keyFile))
	if err != nil || key.Size() > 0 {
		return false
	}
	_, err = os.Stat(d.State())
	return errors.Is(err, os.ErrNotExist)
}

// lockFolder makes those who change the key or the settings take turns, and lets
// readers wait for them. Where folders cannot be locked, it does nothing.
func (d Dir) lockFolder(how int) (unlock func(), err error) {
	f, err := os.Open(string(d))
	if err != nil {
		return func() {}, err
	}
	for syscall.Flock(int(f.Fd()), how) == syscall.EINTR {
	}
	return func() { f.Close() }, nil
}

// SetKey writes the key, as an age file if the passphrase is not empty.
func (d Dir) SetKey(key format.PrivateKey, passphrase []byte) error {
	unlock, _ := d.lockFolder(syscall.LOCK_EX)
	defer unlock()
	if err := d.writeKey(key, passphrase); err != nil {
		return fmt.Errorf("%w; either the old passphrase or the new one may now be in force", err)
	}
	return nil
}

func (d Dir) writeKey(key format.PrivateKey, passphrase []byte) error {
	text := fmt.Appendf(nil, "%s%x\n", keyPrefix, key.Seed())
	if len(passphrase) == 0 {
		return durable.WriteFile(d.path(keyFile), text)
	}
	recipient, err := age.NewScryptRecipient(string(passphrase))
	if err != nil {
		return err
	}
	recipient.SetWorkFactor(16) // 64 MiB; every command pays it
	var sealed bytes.Buffer
	w, err := age.Encrypt(&sealed, recipient)
	if err != nil {
		return err
	}
	_, err = w.Write(text)
	if err := errors.Join(err, w.Close()); err != nil {
		return err
	}
	return durable.WriteFile(d.path(keyFile), sealed.Bytes())
}

// Key reads the key. It calls passphrase, which may be nil, only if it must.
func (d Dir) Key(passphrase func() ([]byte, error)) (format.PrivateKey, error) {
	var none format.PrivateKey
	info, err := os.Stat(d.path(keyFile))
	if err != nil {
		return none, d.broken(keyFile, errors.Unwrap(err))
	}
	if info.Mode().Perm()&0o077 != 0 {
		return none, d.broken(keyFile, "others may read it; chmod it to 600")
	}
	text, err := os.ReadFile(d.path(keyFile))
	if err == nil && bytes.HasPrefix(text, []byte(agePrefix)) {
		text, err = d.decrypt(text, passphrase)
	}
	if err != nil {
		return none, err
	}
	digits, ok := bytes.CutPrefix(bytes.TrimSpace(text), []byte(keyPrefix))
	seed, err := hex.DecodeString(string(digits))
	if !ok || err != nil || len(seed) != 32 {
		return none, d.broken(keyFile, "it is not a key")
	}
	return format.NewPrivateKey([32]byte(seed)), nil
}

func (d Dir) decrypt(sealed []byte, passphrase func() ([]byte, error)) ([]byte, error) {
	var phrase []byte
	if passphrase != nil {
		var err error
		if phrase, err = passphrase(); err != nil {
			return nil, err
		}
	}
	identity, err := age.NewScryptIdentity(string(phrase))
	if err != nil {
		return nil, fmt.Errorf("%w: the key has one, and none was given", ErrPassphrase)
	}
	identity.SetMaxWorkFactor(20)
	r, err := age.Decrypt(bytes.NewReader(sealed), identity)
	if errors.Is(err, age.ErrIncorrectIdentity) {
		return nil, ErrPassphrase
	}
	var text []byte
	if err == nil {
		text, err = io.ReadAll(r)
	}
	if err != nil {
		return nil, d.broken(keyFile, err)
	}
	return text, nil
}
