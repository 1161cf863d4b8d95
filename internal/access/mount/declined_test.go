//go:build linux

package mount

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestAChangeWhoseLeaseEndsWhileItIsCheckedCanBeSavedAtOnce(t *testing.T) {
	cluster, ctx := inproc.Start(t, 1, "alice", "bob"), t.Context()
	alice := cluster.Client("alice")
	fixture.Must(alice.Apply(ctx, client.Mkdir("/d", client.Attr{})))
	_, err := alice.Own(ctx, "/d")
	for errors.Is(err, client.ErrLocked) {
		_, err = alice.Own(ctx, "/d")
	}
	f := newFileSystem(ctx, alice, Options{})
	f.queue = newQueue(alice, f.Options, nil)
	mkdir := newTicket(actionMkdir, "/d/e", client.Mkdir("/d/e", client.Attr{}))
	checked := false
	deferred := f.deferChange(ctx, mkdir, func() []effect {
		checked = true
		fixture.Must(cluster.Client("bob").WriteFile(ctx, "/d/f", nil))
		return []effect{{path: "/d/e"}}
	})
	if !checked || deferred {
		t.Fatalf("checked: %v, deferred: %v, and the lease came with %v", checked, deferred, err)
	}
	if _, err := alice.Apply(ctx, mkdir.changes...); err != nil {
		t.Fatal(err)
	}
}
