package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// unlockingBefore returns a context in which a lock is released just before the update with a number, from 1.
func unlockingBefore(u user, lock *client.Lock, update int) context.Context {
	var updates int
	return client.WithFences(u.ctx, func(context.Context) ([]client.Fence, func(), error) {
		updates++
		if updates == update {
			u.ok(lock.Unlock(u.ctx, exclusive))
		}
		return nil, func() {}, nil
	})
}

func TestARemovalInPartsStopsWhenItsLockIsLost(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testARemovalInPartsStopsWhenItsLockIsLost)
}

func testARemovalInPartsStopsWhenItsLockIsLost(t *testing.T) {
	_, alice, _ := start(t, 1)
	changes := []client.Change{alice.file("/lock", ""), client.Mkdir("/store", none), client.Mkdir("/project", none)}
	for i := range 5000 {
		stored := fmt.Sprint("/store/", i)
		changes = append(changes, client.Write(stored, nil, none), client.Link(stored, fmt.Sprint("/project/", i)))
	}
	alice.ok(alice.ApplyInParts(alice.ctx, changes...))
	lock := alice.lockOf("/lock")
	removal := client.RemoveAll("/project").Under(lock)

	alice.ok(lock.TryLock(alice.ctx, exclusive))
	alice.is(alice.try(removal), client.ErrTooLarge)
	alice.is(alice.ApplyInParts(unlockingBefore(alice, lock, 2), removal), client.ErrLockLost)
	_, err := alice.Stat(alice.ctx, "/project/0")
	alice.ok(err)

	alice.ok(lock.TryLock(alice.ctx, exclusive))
	alice.ok(alice.ApplyInParts(alice.ctx, removal))
	alice.lists("/", "lock", "store")
}

func TestEveryPartIsUnderTheLockOfAnyChange(t *testing.T) {
	faketime.Test(t, testEveryPartIsUnderTheLockOfAnyChange)
}

func testEveryPartIsUnderTheLockOfAnyChange(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(alice.file("/lock", ""))
	lock := alice.lockOf("/lock")
	alice.ok(lock.TryLock(alice.ctx, exclusive))
	changes := slices.Repeat([]client.Change{client.Check("/lock")}, client.MaxChanges)
	changes[0] = changes[0].Under(lock)
	changes = append(changes, client.Mkdir("/late", none))
	alice.is(alice.ApplyInParts(unlockingBefore(alice, lock, 2), changes...), client.ErrLockLost)
	alice.lists("/", "lock")
}

func TestARemovalInPartsStaysInItsDirectory(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testARemovalInPartsStaysInItsDirectory)
}

func testARemovalInPartsStaysInItsDirectory(t *testing.T) {
	_, alice, bob := start(t, 1)
	changes := []client.Change{client.Mkdir("/store", none), client.Mkdir("/project", none), client.Mkdir("/next", none)}
	for i := range 5000 {
		stored := fmt.Sprint("/store/", i)
		changes = append(changes, client.Write(stored, nil, none), client.Link(stored, fmt.Sprint("/project/", i)))
	}
	alice.ok(alice.ApplyInParts(alice.ctx, append(changes, client.Write("/next/0", nil, none))...))
	removeBeside := func(dir string, colleagues ...client.Change) error {
		var updates int
		ctx := client.WithFences(alice.ctx, func(context.Context) ([]client.Fence, func(), error) {
			if updates++; updates == 2 {
				bob.apply(colleagues...)
			}
			return nil, func() {}, nil
		})
		return alice.ApplyInParts(ctx, client.RemoveAll(dir))
	}

	alice.is(removeBeside("/project", client.Rename("/project", "/old"), client.Rename("/next", "/project")), client.ErrConflict)
	alice.lists("/project", "0")
	alice.ok(removeBeside("/old", client.Unlink("/old/7")))
	alice.lists("/", "project", "store")
}
