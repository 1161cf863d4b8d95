//go:build linux

package mount

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/openbug"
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
	m.fs.queue.mu.Lock()
	m.fs.queue.losses.add(newTicket(actionMkdir, "/new"), errors.New("the lease was lost"))
	m.fs.queue.mu.Unlock()
	return dir
}

func TestWritingBelowALostMkdirReportsTheLoss(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the mount may not be able to trace this process")
	}
	dir := mountWithLostMkdir(t)
	if err := os.WriteFile(dir+"/new/file", nil, 0o644); !errors.Is(err, syscall.EIO) {
		t.Errorf("creating a file gave %v, want EIO", err)
	}
	if err := os.MkdirAll(dir+"/new", 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(dir+"/new/file", nil, 0o644); err != nil {
		t.Fatal(err)
	}
}

func TestMakingADirectoryBelowALostMkdirReportsTheLoss(t *testing.T) {
	openbug.Expect(t)
	if err := os.Mkdir(mountWithLostMkdir(t)+"/new/sub", 0o755); errors.Is(err, syscall.ENOENT) {
		openbug.Shown(t, "%v", err)
	}
}
