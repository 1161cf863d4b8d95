package client_test

import (
	"fmt"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// Updates in a protected directory wait unsigned for those before them, so a lock's change can get ahead.
func TestNoPartOfALockPassesOnAheadOfAnUpdateUnderIt(t *testing.T) {
	both, firstShared := client.Range{End: 2, Exclusive: true}, client.Range{End: 1}
	ways := map[string]func(user, *client.Lock) error{
		"all":       func(u user, l *client.Lock) error { return l.Unlock(u.ctx, both) },
		"one range": func(u user, l *client.Lock) error { return l.Unlock(u.ctx, firstByte) },
		"downgrade": func(u user, l *client.Lock) error { return l.TryLock(u.ctx, firstShared) },
	}
	for way, giveUp := range ways {
		for _, kind := range []string{"plain", "kept", "kept for the same client"} {
			faketime.Run(t, way+", "+kind, func(t *testing.T) {
				_, alice, next := start(t, 1)
				alice.apply(client.Mkdir("/keys", client.Attr{}), alice.file("/lock", ""))
				alice.ok(alice.rule("/keys", nil, []string{client.Everyone}, true))
				alice.apply(alice.file("/keys/list", "old"))
				l := alice.lockOf("/lock")
				if kind != "plain" {
					l = alice.cover("/lock")
				}
				if kind == "kept for the same client" {
					next = alice
				}
				alice.ok(l.TryLock(alice.ctx, both))
				other := next.keptLockOf("/lock")
				var earlier []*client.Pending
				for i := range 30 {
					earlier = append(earlier, must(alice.Submit(alice.ctx, alice.file(fmt.Sprint("/keys/", i), ""))))
				}
				under := must(alice.Submit(alice.ctx, alice.file("/keys/list", "new").Under(l)))

				alice.ok(giveUp(alice, l))
				next.ok(other.Lock(next.ctx, firstShared))
				seen, _, err := next.ReadFile(next.ctx, "/keys/list")
				next.ok(err)
				for _, p := range earlier {
					must(p.Wait(alice.ctx))
				}
				if _, err := under.Wait(alice.ctx); err != nil {
					alice.is(err, client.ErrLockLost)
				}
				next.reads("/keys/list", string(seen))
			})
		}
	}
}

func TestAnUpdateThatChangesNothingInAProtectedDirectoryNeedsItsLock(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		cluster, _, bob := start(t, 1)
		alice, cable := onCable(t, cluster, "alice")
		alice.apply(client.Mkdir("/keys", client.Attr{}), alice.file("/lock", ""))
		alice.ok(alice.rule("/keys", nil, []string{client.Everyone}, true))
		alice.apply(client.Mkdir("/keys/d", client.Attr{}))
		l := alice.lockOf("/lock")
		alice.ok(l.TryLock(alice.ctx, exclusive))
		nothing := client.EnsureDir("/keys/d", client.Attr{}).Under(l)
		alice.apply(nothing)
		cable.cut(true)
		bob.ok(bob.lockOf("/lock").Lock(bob.ctx, exclusive))
		time.AfterFunc(100*time.Millisecond, func() { cable.cut(false) })
		alice.is(alice.try(nothing), client.ErrLockLost)
	})
}

func TestAKeptLockThatWasTakenCannotBeDowngraded(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		cluster, _, bob := start(t, 1)
		alice, cable := onCable(t, cluster, "alice")
		alice.apply(alice.file("/f", ""))
		l := alice.cover("/f")
		alice.ok(l.TryLock(alice.ctx, client.Range{End: 1 << 20, Exclusive: true}))
		cable.cut(true)
		defer cable.cut(false)
		other, taken := bob.lockOf("/f"), make(chan error, 1)
		go func() { taken <- other.Lock(bob.ctx, exclusive) }()
		for end := uint64(1); ; end++ { // Each use keeps the whole file locked for longer.
			wasTaken := other.Held()
			err := l.TryLock(alice.briefly(), client.Range{End: end})
			if wasTaken {
				if bob.ok(<-taken); err == nil {
					t.Error("a shared lock was granted beside an exclusive one")
				}
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestLocksBeyondAFilesBytesHaveRoomOfTheirOwn(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		_, alice, bob := start(t, 1)
		id := alice.apply(alice.file("/f", "")).Version(0)
		for range format.MaxHolds {
			alice.ok(alice.NewLock("/f", id, client.FileLock).TryLock(alice.ctx, shared))
		}
		alice.is(alice.lockOf("/f").TryLock(alice.ctx, firstByte), client.ErrTooManyLocks)
		beyond, l := client.Range{Start: 1 << 63, End: 1<<63 + 1, Exclusive: true}, alice.lockOf("/f")
		alice.ok(l.TryLock(alice.ctx, beyond))
		bob.is(bob.lockOf("/f").TryLock(bob.ctx, beyond), client.ErrLocked)
		alice.ok(l.Unlock(alice.ctx, beyond))
		bob.ok(bob.lockOf("/f").TryLock(bob.ctx, beyond))
	})
}
