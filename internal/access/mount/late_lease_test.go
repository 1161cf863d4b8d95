//go:build linux

package mount

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// The lease comes after the mount has stopped waiting for it. A directory that is then
// made as a lock must not guard a view from before.
func TestAChangeUnderALateLeaseEndsTheStaleView(t *testing.T) {
	cluster, ctx := inproc.Start(t, 1, "alice"), t.Context()
	alice := cluster.Client("alice")
	fixture.Must(alice.Apply(ctx, client.Mkdir("/locks", client.Attr{})))
	f := newFileSystem(ctx, alice, Options{Stale: maxAge, Writeback: true})
	f.queue = newQueue(alice, f.Options, nil) // Nothing saves it, which would end the view too.
	f.leaser = f.newLeaser()
	f.snapshot.noteUpdate()
	for deferred := false; !deferred; {
		if err := f.snapshot.advance(ctx); err != nil {
			t.Fatal(err)
		}
		if _, err := alice.Own(ctx, "/locks"); err != nil && !errors.Is(err, client.ErrLocked) {
			t.Fatal(err)
		}
		mkdir := newTicket(actionMkdir, "/locks/l", client.Mkdir("/locks/l", client.Attr{}))
		deferred = f.deferChange(ctx, mkdir, func() []effect { return []effect{{path: "/locks/l"}} })
	}
	if f.snapshot.usable() {
		t.Error("the view from before the lease is still in use")
	}
}
