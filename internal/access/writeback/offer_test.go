//go:build linux

package writeback

import (
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

// The lease comes after the mount has stopped waiting for it. A directory that is then
// made as a lock must not guard a view from before.
func TestAChangeUnderALateLeaseEndsTheStaleView(t *testing.T) {
	b := newQueueBench(t)
	for deferred := false; !deferred; {
		b.check(b.view.Advance(t.Context()))
		b.own()
		mkdir := NewTicket(ActionMkdir, "/d/l", client.Mkdir("/d/l", client.Attr{}))
		deferred = b.queue.Offer(t.Context(), mkdir, func() []Effect { return []Effect{{Path: "/d/l"}} })
	}
	if b.view.Usable() {
		t.Error("the view from before the lease is still in use")
	}
}

func TestAChangeWhoseLeaseEndsWhileItIsCheckedCanBeSavedAtOnce(t *testing.T) {
	b := newQueueBench(t)
	b.own()
	mkdir := NewTicket(ActionMkdir, "/d/e", client.Mkdir("/d/e", client.Attr{}))
	checked := false
	deferred := b.queue.Offer(t.Context(), mkdir, func() []Effect {
		checked = true
		fixture.Must(b.cluster.Client("bob").WriteFile(t.Context(), "/d/f", nil))
		return []Effect{{Path: "/d/e"}}
	})
	if !checked || deferred {
		t.Fatalf("checked: %v, deferred: %v", checked, deferred)
	}
	fixture.Must(b.alice.Apply(t.Context(), mkdir.Changes...))
}
