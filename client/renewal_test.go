package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// Nodes decline a lease where another user keeps writing, and with it the whole renewal.
func TestDeclinedLeasesCostNoLock(t *testing.T) {
	skip.Slow(t)
	_, alice, bob := startAlone(t, 1)
	alice.apply(alice.file("/f", "1"), client.Mkdir("/d", none))
	alice.ok(alice.lockOf("/f").TryLock(alice.ctx, exclusive))
	rival := bob.lockOf("/f")
	bob.apply(bob.file("/d/f", "1"))
	ctx, cancel := context.WithTimeout(alice.ctx, 2*format.LeaseTerm)
	defer cancel()
	var asking sync.WaitGroup
	asking.Go(func() {
		for ctx.Err() == nil {
			alice.Own(ctx, "/d")
		}
	})
	defer asking.Wait()
	for ctx.Err() == nil {
		bob.apply(bob.file("/d/f", "2"))
		if rival.TryLock(bob.ctx, exclusive) == nil {
			t.Fatal("another user has got the lock")
		}
	}
}

// The owner takes longer than a term to save what it had deferred, so the writer breaks the lease.
func TestASlowReleaseOfARecalledLeaseCostsNoLock(t *testing.T) {
	faketime.Test(t, testASlowReleaseOfARecalledLeaseCostsNoLock)
}

func testASlowReleaseOfARecalledLeaseCostsNoLock(t *testing.T) {
	_, alice, bob := startAlone(t, 1)
	alice.apply(alice.file("/f", "1"), client.Mkdir("/d", none))
	alice.ok(alice.lockOf("/f").TryLock(alice.ctx, exclusive))
	rival := bob.lockOf("/f")
	alice.own("/d")
	saved := make(chan struct{})
	defer close(saved)
	defer alice.OnLeaseEnd(func(*client.Lease, bool) { <-saved })()
	bob.apply(bob.file("/d/f", "1"))
	if rival.TryLock(bob.ctx, exclusive) == nil {
		t.Fatal("another user has got the lock")
	}
}

// The large update earns a pause of more than a term, during which the lease is recalled.
func TestAPauseAndARecallCostNoLock(t *testing.T) { faketime.Test(t, testAPauseAndARecallCostNoLock) }

func testAPauseAndARecallCostNoLock(t *testing.T) {
	c, alice, bob := startAlone(t, 1)
	alice.apply(alice.file("/f", "1"), client.Mkdir("/d", none), client.Mkdir("/e", none))
	alice.ok(alice.lockOf("/f").TryLock(alice.ctx, exclusive))
	rival := bob.lockOf("/f")
	alice.own("/d")
	// As a mount does, the owner saves what it deferred when its lease is recalled.
	defer alice.OnLeaseEnd(func(*client.Lease, bool) { alice.Apply(alice.ctx, client.Write("/d/deferred", nil, none)) })()
	attr := client.Attr{Xattrs: map[string][]byte{"user.a": make([]byte, 3000)}}
	var writes []client.Change
	for i := range 400 {
		writes = append(writes, client.Write(fmt.Sprint("/e/f", i), nil, attr))
	}
	c.ReportLag(0)
	alice.apply(writes...)
	bob.apply(bob.file("/d/f", "1"))
	if rival.TryLock(bob.ctx, exclusive) == nil {
		t.Fatal("another user has got the lock")
	}
}
