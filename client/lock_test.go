package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"reflect"
	"strconv"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/sys/dial"
)

var exclusive, shared = client.WholeFile(true), client.WholeFile(false)

// A cable is a client's only way to the servers.
type cable struct {
	mu    sync.Mutex
	isCut bool
	conns []net.Conn
}

func (c *cable) dial(ctx context.Context, addr string) (net.Conn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isCut {
		return nil, errors.New("the cable is cut")
	}
	conn, err := dial.TCP(ctx, addr)
	if err == nil {
		c.conns = append(c.conns, conn)
	}
	return conn, err
}

func (c *cable) cut(isCut bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isCut = isCut
	for _, conn := range c.conns {
		conn.Close()
	}
	c.conns = nil
}

func onCable(t *testing.T, cluster *inproc.Cluster, name string) (user, *cable) {
	c := new(cable)
	return reopen(t, cluster, name, client.Options{Dial: c.dial}), c
}

func (u user) until(what string, holds func() bool) {
	u.t.Helper()
	for !holds() {
		select {
		case <-u.ctx.Done():
			u.t.Fatalf("still waiting until %s", what)
		case <-time.After(2 * time.Millisecond):
		}
	}
}

func (u user) briefly() context.Context {
	ctx, cancel := context.WithTimeout(u.ctx, 100*time.Millisecond)
	u.t.Cleanup(cancel)
	return ctx
}

func (u user) lockOf(path string) *client.Lock {
	u.t.Helper()
	return u.NewLock(path, u.stat(path).ID, client.RangeLock)
}

func TestLocksConflictByRangeAndKind(t *testing.T) { faketime.Test(t, testLocksConflictByRangeAndKind) }

func testLocksConflictByRangeAndKind(t *testing.T) {
	_, alice, bob := start(t, 3)
	ctx := alice.ctx
	alice.apply(alice.file("/f", "1"))
	a, again, b := alice.lockOf("/f"), alice.lockOf("/f"), bob.lockOf("/f")
	alice.ok(a.TryLock(ctx, client.Range{Start: 0, End: 100, Exclusive: true}))
	alice.is(again.TryLock(ctx, shared), client.ErrLocked)
	bob.is(b.TryLock(ctx, client.Range{Start: 99, End: 200}), client.ErrLocked)
	bob.ok(b.TryLock(ctx, client.Range{Start: 100, End: 200}))
	bob.ok(bob.NewLock("/f", bob.stat("/f").ID, client.FileLock).TryLock(ctx, exclusive))

	alice.ok(a.Unlock(ctx, client.Range{Start: 10, End: 20}))
	alice.ok(a.TryLock(ctx, client.Range{Start: 90, End: 150}))
	alice.is(a.TryLock(ctx, exclusive), client.ErrLocked)
	want := []client.Range{{Start: 0, End: 10, Exclusive: true}, {Start: 20, End: 90, Exclusive: true}, {Start: 90, End: 150}}
	if got := a.Ranges(); !reflect.DeepEqual(got, want) || !a.Held() {
		t.Fatalf("after a refusal the lock holds %v", got)
	}
	bob.ok(b.TryLock(ctx, client.Range{Start: 10, End: 20, Exclusive: true}))

	// The lock goes with the file, and stands in no update's way.
	bob.apply(bob.file("/f", "2"), client.Rename("/f", "/g"))
	holder, err := bob.lockOf("/g").Test(ctx, client.Range{Start: 50, End: 51})
	if err != nil || holder == nil || *holder != (client.LockHolder{Range: want[1], Device: "alice/test"}) {
		t.Fatalf("the holder is %+v, %v", holder, err)
	}
	if holder, err := a.Test(ctx, want[0]); holder != nil || err != nil {
		t.Fatalf("a lock is in its own way: %+v, %v", holder, err)
	}
	alice.is(again.TryLock(ctx, client.Range{Start: 500, End: 501}), client.ErrNotExist)
	alice.is(alice.NewLock("/g", 12345, client.RangeLock).TryLock(ctx, shared), client.ErrConflict)
	alice.ok(a.Unlock(ctx, exclusive))
	bob.ok(b.TryLock(ctx, exclusive))
}

func TestLocksNeedPermission(t *testing.T) { faketime.Test(t, testLocksNeedPermission) }

func testLocksNeedPermission(t *testing.T) {
	cluster, alice, bob := start(t, 3)
	alice.apply(client.Mkdir("/d", none))
	alice.ok(alice.rule("/d", nil, who("alice"), false))
	alice.apply(alice.file("/d/f", "1"))
	l := bob.lockOf("/d/f")
	bob.is(l.TryLock(bob.ctx, exclusive), client.ErrPermission)
	bob.ok(l.TryLock(bob.ctx, shared))
	bob.is(l.TryLock(bob.ctx, exclusive), client.ErrPermission)

	// Closing releases, so the first attempt succeeds.
	cluster.CloseClient("bob")
	alice.ok(alice.lockOf("/d/f").TryLock(alice.ctx, exclusive))
	bob.is(l.Confirm(bob.ctx), client.ErrLockLost)
}

func TestAWaitThatEndsLeavesNoLock(t *testing.T) { faketime.Test(t, testAWaitThatEndsLeavesNoLock) }

func testAWaitThatEndsLeavesNoLock(t *testing.T) {
	cluster, alice, _ := start(t, 3)
	bob, cable := onCable(t, cluster, "bob")
	alice.apply(alice.file("/f", "1"))
	a, b := alice.lockOf("/f"), bob.lockOf("/f")
	cable.cut(true)
	bob.is(b.TryLock(bob.briefly(), exclusive), client.ErrNoAnswer)
	cable.cut(false)
	bob.ok(b.Unlock(bob.ctx, client.Range{})) // it comes after the first, and changes nothing
	alice.ok(a.TryLock(alice.ctx, exclusive))
	bob.is(b.Lock(bob.briefly(), exclusive), client.ErrNoAnswer)
}

func TestAHolderThatIsCutOffIsFenced(t *testing.T) { faketime.Test(t, testAHolderThatIsCutOffIsFenced) }

func testAHolderThatIsCutOffIsFenced(t *testing.T) {
	cluster, alice, _ := start(t, 3)
	bob, cable := onCable(t, cluster, "bob")
	alice.apply(alice.file("/f", "0"), alice.file("/other", ""))
	a, b, spared := alice.lockOf("/f"), bob.lockOf("/f"), bob.lockOf("/other")
	bob.ok(b.TryLock(bob.ctx, exclusive))
	bob.ok(spared.TryLock(bob.ctx, exclusive))
	bob.apply(bob.file("/f", "1").Under(b))

	// A holder that renews keeps its lock for longer than a term.
	ctx, cancel := context.WithTimeout(alice.ctx, format.AgedAfter+time.Second)
	defer cancel()
	alice.is(a.Lock(ctx, exclusive), client.ErrNoAnswer)

	cable.cut(true)
	late, err := bob.Submit(bob.ctx, bob.file("/other", "late"), bob.file("/f", "late").Under(b))
	bob.ok(err)
	alice.ok(a.Lock(alice.ctx, exclusive))
	if b.Held() {
		t.Fatal("two owners hold the lock")
	}
	alice.reads("/f", "1")
	alice.apply(alice.file("/f", "2").Under(a))

	cable.cut(false)
	_, err = late.Wait(bob.ctx)
	if refusal := new(client.Error); !errors.As(err, &refusal) || refusal.Kind != client.ErrLockLost || refusal.Change != 1 {
		t.Fatalf("the late update ended with %v", err)
	}
	bob.is(b.Confirm(bob.ctx), client.ErrLockLost)
	bob.is(bob.try(bob.file("/f", "later").Under(b)), client.ErrLockLost)
	bob.reads("/f", "2")
	// Nobody wanted the other lock, so the outage has not cost it.
	bob.ok(spared.Confirm(bob.ctx))
	bob.apply(bob.file("/other", "kept").Under(spared))
}

func TestALockedCounterLosesNoIncrementWhileNodesRestart(t *testing.T) {
	faketime.Test(t, testALockedCounterLosesNoIncrementWhileNodesRestart)
}

func testALockedCounterLosesNoIncrementWhileNodesRestart(t *testing.T) {
	cluster, alice, bob := start(t, 3)
	alice.apply(client.Mkdir("/d", none), alice.file("/d/n", "0"))
	const each = 15
	var running sync.WaitGroup
	for _, u := range []user{alice, alice, bob, as(t, cluster, "carol")} {
		running.Go(func() {
			for done := 0; done < each; {
				switch err := u.increment("/d/n"); {
				case err == nil:
					done++
				case !errors.Is(err, client.ErrLockLost):
					t.Error(err)
					return
				}
			}
		})
	}
	for node := range 3 {
		cluster.Restart(node)
		alice.stat("/d/n")
	}
	running.Wait()
	alice.reads("/d/n", fmt.Sprint(4*each))
}

func (u user) increment(path string) error {
	info, err := u.Stat(u.ctx, path)
	if err != nil {
		return err
	}
	l := u.NewLock(path, info.ID, client.FileLock)
	if err := l.Lock(u.ctx, exclusive); err != nil {
		return err
	}
	defer l.Unlock(u.ctx, exclusive)
	data, _, err := u.ReadFile(u.ctx, path)
	if err != nil {
		return err
	}
	n, _ := strconv.Atoi(string(data))
	return u.try(u.file(path, fmt.Sprint(n+1)).Under(l))
}

func TestTheOnlyUserTakesOverItsCrashedProcessesLock(t *testing.T) {
	faketime.Test(t, testTheOnlyUserTakesOverItsCrashedProcessesLock)
}

func testTheOnlyUserTakesOverItsCrashedProcessesLock(t *testing.T) {
	faketime.Parallel(t)
	cluster := inproc.Start(t, 1, "alice")
	alice := reopen(t, cluster, "alice", client.Options{})
	alice.apply(alice.file("/f", "1"))
	alice.ok(alice.lockOf("/f").TryLock(alice.ctx, exclusive))
	ended, end := context.WithCancel(alice.ctx)
	end()
	alice.Close(ended)
	alice = as(t, cluster, "alice")
	l := alice.lockOf("/f")
	alice.is(l.TryLock(alice.ctx, exclusive), client.ErrLocked)
	alice.ok(l.Lock(alice.ctx, exclusive))
	alice.apply(alice.file("/f", "2").Under(l))
}

func TestCopiesOfOneHomeExcludeEachOther(t *testing.T) {
	skip.Slow(t)
	cluster, _, bob := startAlone(t, 1)
	bob.apply(bob.file("/n", "0"))
	copyHome(t, cluster, "bob", "twin")
	var running sync.WaitGroup
	for _, u := range []user{as(t, cluster, "bob"), as(t, cluster, "twin")} {
		running.Go(func() {
			for range 10 {
				if err := u.increment("/n"); err != nil {
					t.Error(err)
				}
			}
		})
	}
	running.Wait()
	as(t, cluster, "alice").reads("/n", "20")
}

// Each client numbers its holds from one, and so does a client that has recovered
// from an alarm. A fence must not pass because some other hold has its number.
func TestAFenceIsNotMistakenForAnotherHold(t *testing.T) {
	faketime.Test(t, testAFenceIsNotMistakenForAnotherHold)
}

func testAFenceIsNotMistakenForAnotherHold(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(alice.file("/f", "0"), alice.file("/other", ""))
	theirs, own := alice.lockOf("/f"), bob.lockOf("/other")
	alice.ok(theirs.TryLock(alice.ctx, exclusive))
	bob.ok(own.TryLock(bob.ctx, exclusive))
	bob.is(bob.try(bob.file("/f", "1").Under(theirs)), client.ErrLockLost)
}

func TestSnapshotsChangeOnlyWhileTheirFencesHold(t *testing.T) {
	faketime.Test(t, testSnapshotsChangeOnlyWhileTheirFencesHold)
}

func testSnapshotsChangeOnlyWhileTheirFencesHold(t *testing.T) {
	cluster, _, bob := start(t, 1)
	alice, cable := onCable(t, cluster, "alice")
	alice.apply(alice.file("/f", ""))
	held := alice.lockOf("/f")
	alice.ok(held.TryLock(alice.ctx, exclusive))
	fenced := client.WithFences(alice.ctx, func(context.Context) ([]client.Fence, func(), error) {
		return []client.Fence{held}, func() {}, nil
	})
	now, err := alice.ViewOf(alice.ctx)
	alice.ok(err)
	alice.ok(alice.AddSnapshot(fenced, "kept", now))

	cable.cut(true)
	bob.ok(bob.lockOf("/f").Lock(bob.ctx, exclusive))
	cable.cut(false)
	alice.is(alice.RemoveSnapshot(fenced, "kept"), client.ErrLockLost)
	_, err = bob.ViewSnapshot(bob.ctx, "kept")
	bob.ok(err)
	alice.ok(alice.RemoveSnapshot(alice.ctx, "kept"))
}
