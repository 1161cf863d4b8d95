//go:build linux

package mount

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// mountWithLostMkdir returns the folder of a mount that has lost a deferred mkdir of /new.
func mountWithLostMkdir(t *testing.T) string {
	dir := t.TempDir()
	options := Options{Writeback: true, TempDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	m, err := Start(inproc.Start(t, 1, "alice").Client("alice"), dir, options)
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { m.Close(context.Background()) }) // It reports the loss.
	m.fs.losses.Add(writeback.NewTicket(writeback.ActionMkdir, "/new"), errors.New("the lease was lost"))
	return dir
}

func TestCallsBelowALostMkdirReportTheLoss(t *testing.T) {
	dir := mountWithLostMkdir(t)
	for call, err := range map[string]error{
		"create": os.WriteFile(dir+"/new/file", nil, 0o644),
		"mkdir":  os.Mkdir(dir+"/new/sub", 0o755),
		"chmod":  os.Chmod(dir+"/new/file", 0o644),
	} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("%s gave %v, want EIO", call, err)
		}
	}
	root, err := os.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	if err := root.Sync(); !errors.Is(err, syscall.EIO) {
		t.Errorf("fsync gave %v, want EIO", err)
	}
	if err := errors.Join(os.Mkdir(dir+"/new", 0o755), os.WriteFile(dir+"/new/file", nil, 0o644)); err != nil {
		t.Fatal(err)
	}
}

// The node is a working directory's. Another machine has made a directory of that name.
func TestADirectoryWhoseMkdirWasLostIsNotTheOneThatHasItsName(t *testing.T) {
	b := newLockBench(t)
	info := client.Info{Mode: meta.RootMode}
	meta.ChooseInode(&info)
	lost := b.fs.add(b.fs.nodes[fuse.FUSE_ROOT_ID], "new", info)
	b.applyAsBob(client.Mkdir("/new", client.Attr{}))
	header := fuse.InHeader{NodeId: lost.id}
	lookup := b.fs.Lookup(nil, &header, "sub", new(fuse.EntryOut))
	mkdir := b.fs.Mkdir(nil, &fuse.MkdirIn{InHeader: header}, "sub", new(fuse.EntryOut))
	if lookup != fuse.EIO || mkdir != fuse.EIO {
		t.Errorf("a lookup and a mkdir have ended with %v and %v", lookup, mkdir)
	}
}
