//go:build linux

package vfs

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
)

// filesWith returns the files below a folder that have some text.
func (b lockBench) filesWith(dir, text string) (names []string) {
	b.check(filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(name)
		if bytes.Contains(data, []byte(text)) {
			names = append(names, name)
		}
		return err
	}))
	return names
}

func TestTheLogOfDeferredChangesIsEncrypted(t *testing.T) {
	const name = "the-name-of-a-secret"
	b := newLogBench(t, name)
	if found := b.filesWith(b.home, name); len(found) > 0 {
		t.Errorf("%v show the name", found)
	}
	b.replay()
	b.wantNames(map[string]bool{name: true})
}

func TestACopyOfUnsavedWritesIsEncrypted(t *testing.T) {
	const text = "the text of a secret"
	b := newLockBench(t)
	b.usePassphrase()
	_, status := b.fs.Write(b.openToWrite(b.file), []byte(text))
	b.wantOK(status)
	b.fs.versions.keepCopy(b.file, client.ErrLockLost)
	if len(writeback.Unsaved(b.fs.TempDir)) == 0 {
		t.Fatal("no copy was kept")
	}
	if found := b.filesWith(b.fs.TempDir, text); len(found) > 0 {
		t.Errorf("%v show the text", found)
	}
}

// usePassphrase gives the mount a home whose key is under one.
func (b lockBench) usePassphrase() {
	b.fs.TempDir = b.TempDir()
	b.check(home.Dir(b.fs.TempDir).SetKey(format.NewPrivateKey([32]byte{}), []byte("words")))
}
