package home

import (
	"errors"
	"fmt"
	"os"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/keyfile"
	"forkguard.dev/forkguard/internal/sys/durable"
	"forkguard.dev/forkguard/internal/sys/filelock"
	"forkguard.dev/forkguard/internal/sys/owneronly"
)

const keyFile = "key"

// Create makes a home for a new device. It never replaces a key.
func (d Dir) Create(key format.PrivateKey, passphrase []byte, s *Settings) error {
	if err := durable.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	unlock, _ := d.lockFolder(filelock.Wait)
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
	err = errors.Join(f.Close(), owneronly.Folder(string(d)), d.writeSettings(s))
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
func (d Dir) lockFolder(lock func(*os.File) error) (unlock func(), err error) {
	f, err := filelock.OpenFolder(string(d))
	if err != nil {
		return func() {}, err
	}
	lock(f)
	return func() { f.Close() }, nil
}

// SetKey writes the key, as an age file if the passphrase is not empty.
func (d Dir) SetKey(key format.PrivateKey, passphrase []byte) error {
	unlock, _ := d.lockFolder(filelock.Wait)
	defer unlock()
	if err := d.writeKey(key, passphrase); err != nil {
		return fmt.Errorf("%w; either the old passphrase or the new one may now be in force", err)
	}
	return nil
}

func (d Dir) writeKey(key format.PrivateKey, passphrase []byte) error {
	text, err := keyfile.Device.Encode(key, passphrase)
	if err != nil {
		return err
	}
	return durable.WriteFile(d.path(keyFile), text)
}

// Key reads the key. It calls passphrase, which may be nil, only if it must.
func (d Dir) Key(passphrase func() ([]byte, error)) (format.PrivateKey, error) {
	if _, err := os.Stat(d.path(keyFile)); err != nil {
		return format.PrivateKey{}, d.broken(keyFile, errors.Unwrap(err))
	}
	key, err := keyfile.Device.Read(d.path(keyFile), passphrase)
	if errors.Is(err, keyfile.ErrNoKey) || errors.Is(err, keyfile.ErrExposed) {
		err = d.broken(keyFile, err)
	}
	return key, err
}

// HasPassphrase reports whether the key is under one now.
func (d Dir) HasPassphrase() bool {
	file, _ := os.ReadFile(d.path(keyFile)) // A job has no such file.
	return keyfile.LooksSealed(file)
}
