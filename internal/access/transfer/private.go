package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"forkguard.dev/forkguard/client"
)

// Whoever reads a private key can act as its owner, and whoever writes in a home chooses what its
// device trusts and runs. So no transfer touches either. They are known by what they hold, not by
// their paths, which finds those of other devices, copies and bind mounts too.

// ErrPrivate is why a private key, a device's home or a node's folder is left alone.
var ErrPrivate = errors.New("put and get never touch that")

// maxKeyFile is the size of the largest file that is taken as a key.
const maxKeyFile = 64 << 10

var (
	privateKey = regexp.MustCompile(`forkguard-(private|root)-key-\d+:([0-9a-fA-F]{64}|ageage-encryption\.org/)`)
	nodeKey    = regexp.MustCompile(`^\s*[0-9a-fA-F]{64}\s*$`)
)

// holdsKey reports whether a small file holds a device's key or a root key, even wrapped or among other words,
// or the key of one of c's nodes.
func holdsKey(c *client.Client, data []byte) bool {
	if c.IsBareKey(data) {
		return true
	}
	mayHold := len(data) <= maxKeyFile && bytes.Contains(data, []byte("-key-"))
	return mayHold && privateKey.Match(bytes.Join(bytes.Fields(data), nil))
}

func keyError(name string) error { return fmt.Errorf("%s holds a private key: %w", name, ErrPrivate) }

// readSmall returns the start of a regular file, or nil if there is none that can be read.
func readSmall(path string) []byte {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() == 0 { // reading one of /proc can wait for ever
		return nil
	}
	f, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer f.Close()
	data, _ := io.ReadAll(io.LimitReader(f, maxKeyFile+1))
	return data
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// checkFolderIsNotPrivate fails if dir is a device's home or a node's folder.
func checkFolderIsNotPrivate(dir string) error {
	if !exists(dir + "/key") {
		return nil
	}
	key := readSmall(dir + "/key")
	switch {
	case bytes.Contains(readSmall(dir+"/settings.json"), []byte(`"Identity"`)), bytes.HasPrefix(key, []byte("forkguard-private-key-")):
		return fmt.Errorf("%s is a device's home: %w", dir, ErrPrivate)
	case nodeKey.Match(key) && (exists(dir+"/node.toml") || exists(dir+"/genesis") || isDir(dir+"/data")):
		return fmt.Errorf("%s is a node's folder: %w", dir, ErrPrivate)
	}
	return nil
}

// realPath returns an absolute path with no symlink in it. Its end need not exist.
func realPath(local string) (string, error) {
	if !filepath.IsAbs(local) {
		dir, err := syscall.Getwd()
		if err != nil {
			return "", err
		}
		local = dir + "/" + local
	}
	volume := filepath.VolumeName(local)
	real := volume + string(filepath.Separator)
	for name := range strings.SplitSeq(filepath.ToSlash(local[len(volume):]), "/") {
		real = filepath.Join(real, name) // one that is missing may be made, and left again by ".."
		resolved, err := filepath.EvalSymlinks(real)
		if err == nil {
			real = resolved
		} else if errors.Is(err, syscall.ENAMETOOLONG) {
			return "", &fs.PathError{Op: "open", Path: local, Err: syscall.ENAMETOOLONG}
		}
	}
	return real, nil
}

// checkAbove fails if a local path is in a private folder, or is one, unless it is in that folder's child of the name except.
func checkAbove(local, except string) error {
	dir, err := realPath(local)
	for child := ""; err == nil && child != dir; dir = filepath.Dir(dir) {
		if except == "" || filepath.Base(child) != except {
			err = checkFolderIsNotPrivate(dir)
		}
		child = dir
	}
	return err
}

// CheckSource fails if a local path leads to a private folder, or into one. A home's folder "unsaved"
// is not private: it holds the user's own files, which are there to be saved by hand.
func CheckSource(local string) error { return checkAbove(local, "unsaved") }

// CheckTarget fails if a local path leads to a private folder, or into one.
func CheckTarget(local string) error { return checkAbove(local, "") }

// checkReplaceable fails if what is at name is a key, or a symlink by which a home is found.
func (t *target) checkReplaceable(name string) error {
	local := t.path(name)
	old, err := os.Lstat(local)
	if err != nil {
		return nil
	}
	if old.Mode().IsRegular() && old.Size() <= maxKeyFile && holdsKey(t.client, readSmall(local)) {
		return keyError(local)
	}
	if old.Mode().Type() != fs.ModeSymlink {
		return nil
	}
	for dir := filepath.Clean(t.Home); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if step, err := os.Lstat(dir); err == nil && os.SameFile(step, old) {
			return fmt.Errorf("%s leads to this device's home: %w", local, ErrPrivate)
		}
	}
	return checkFolderIsNotPrivate(local)
}
