package pack

import (
	"bytes"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A forgetfulDisk has one pack, and treats it as Linux does: a sync that fails leaves
// the pages readable and calls them clean, so no later sync writes them.
type forgetfulDisk struct {
	vfs.FS
	fails   bool
	dirty   [][]byte
	durable []byte
}

type forgetfulFile struct {
	vfs.File
	disk *forgetfulDisk
}

func (d *forgetfulDisk) wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(name, ".pack1") {
		return f, err
	}
	return forgetfulFile{f, d}, nil
}

func (d *forgetfulDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, c)
	return d.wrap(name, f, err)
}

func (d *forgetfulDisk) OpenReadWrite(name string, c vfs.DiskWriteCategory, o ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, c, o...)
	return d.wrap(name, f, err)
}

func (f forgetfulFile) WriteAt(p []byte, at int64) (int, error) {
	f.disk.dirty = append(f.disk.dirty, bytes.Clone(p))
	return f.File.WriteAt(p, at)
}

func (f forgetfulFile) SyncData() error {
	dirty := f.disk.dirty
	f.disk.dirty = nil
	if f.disk.fails {
		return syscall.EIO
	}
	f.disk.durable = append(f.disk.durable, bytes.Join(dirty, nil)...)
	return nil
}

func TestARestartDoesNotForgetAFailedSync(t *testing.T) {
	disk := &forgetfulDisk{FS: vfs.NewMem(), fails: true}
	s, b := mustOpen(t, disk), newBlock(1000)
	if s.Put([]Block{b}) == nil {
		t.Fatal("the sync did not fail")
	}
	s.Close()

	if _, err := Open(disk, "/blocks"); err == nil {
		t.Fatal("the store opens while its last blocks cannot be made durable")
	}
	disk.fails = false
	s = mustOpen(t, disk)
	defer s.Close()
	if s.Claim(b.Hash, b.Used) && !bytes.Contains(disk.durable, b.Data) {
		t.Fatal("the store counts a copy that is only in the kernel's cache")
	}
}
