//go:build linux

package mount

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// mountWithLostMkdir returns a folder of a mount whose home has lost a deferred mkdir of "new" there.
func mountWithLostMkdir(t *testing.T) string {
	ctx, home, quiet := t.Context(), t.TempDir(), slog.New(slog.DiscardHandler)
	alice := inproc.Start(t, 1, "alice").Client("alice")
	fixture.Must(alice.Apply(ctx, client.Mkdir("/d", client.Attr{})))
	queue := fixture.Must(writeback.Open(ctx, writeback.Config{
		Client: alice, Home: home, Logger: quiet, Losses: writeback.NewLosses(writeback.NewKeeper(alice, home)),
		KeepBusy: func() (func(), error) { return func() {}, nil }, CheckRoom: func(int64) error { return nil },
	}))
	mkdir := func() *writeback.Ticket {
		return writeback.NewTicket(writeback.ActionMkdir, "/d/new", client.Mkdir("/d/new", client.Attr{}))
	}
	for !queue.Offer(ctx, mkdir(), func() []writeback.Effect { return []writeback.Effect{{Path: "/d/new"}} }) {
		_, _ = alice.Own(ctx, "/d") // It is refused for a while after a write.
	}
	queue.Close()
	fixture.Must(alice.Apply(ctx, client.Rename("/d", "/old"), client.Mkdir("/d", client.Attr{})))
	fixture.Must(0, writeback.SaveDeferred(ctx, alice, home, quiet))
	dir := t.TempDir()
	m, err := Start(alice, dir, Options{Writeback: true, TempDir: home, Logger: quiet})
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { m.Close(context.Background()) })
	return dir + "/d"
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
