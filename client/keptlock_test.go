package client_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/sys/bubble"
)

var firstByte, secondByte = client.Range{End: 1, Exclusive: true}, client.Range{Start: 1, End: 2, Exclusive: true}

func (u user) keptLockOf(path string) *client.Lock {
	return u.NewKeptLock(path, u.stat(path).ID, client.RangeLock)
}

// cycle takes and releases a byte, each time with a new lock.
func (u user) cycle(path string, times int) {
	u.t.Helper()
	id := u.stat(path).ID
	for range times {
		l := u.NewKeptLock(path, id, client.RangeLock)
		u.ok(l.TryLock(u.ctx, firstByte))
		u.ok(l.Unlock(u.ctx, firstByte))
	}
}

// cover returns a lock that holds the first byte under a cover.
func (u user) cover(path string) *client.Lock {
	u.t.Helper()
	u.cycle(path, 5)
	l := u.keptLockOf(path)
	u.ok(l.TryLock(u.ctx, firstByte))
	return l
}

func TestAKeptLockNeedsNoServer(t *testing.T) { faketime.Test(t, testAKeptLockNeedsNoServer) }

func testAKeptLockNeedsNoServer(t *testing.T) {
	cluster, _, _ := start(t, 1)
	alice, cable := onCable(t, cluster, "alice")
	alice.apply(alice.file("/f", "1"))
	l := alice.cover("/f")
	cable.cut(true)
	defer cable.cut(false)
	for range 100 {
		alice.ok(l.Unlock(alice.briefly(), firstByte))
		alice.ok(l.TryLock(alice.briefly(), firstByte))
	}
}

func TestOthersMeetOnlyWhatAKeptLocksOwnerHolds(t *testing.T) {
	faketime.Test(t, testOthersMeetOnlyWhatAKeptLocksOwnerHolds)
}

func testOthersMeetOnlyWhatAKeptLocksOwnerHolds(t *testing.T) {
	_, alice, bob := start(t, 3)
	for i, asker := range []user{bob, alice} {
		for j, ask := range []func(*client.Lock){
			func(l *client.Lock) { asker.ok(l.TryLock(asker.ctx, secondByte)) },
			func(l *client.Lock) { asker.is(l.TryLock(asker.ctx, firstByte), client.ErrLocked) },
			func(l *client.Lock) {
				if holder, err := l.Test(asker.ctx, secondByte); holder != nil || err != nil {
					t.Errorf("a free byte has the holder %+v, %v", holder, err)
				}
			},
			func(l *client.Lock) {
				if holder, err := l.Test(asker.ctx, client.WholeFile(false)); holder == nil || holder.Range != firstByte {
					t.Errorf("the holder is %+v, %v", holder, err)
				}
			},
		} {
			path := fmt.Sprint("/f", i, j)
			alice.apply(alice.file(path, "1"))
			rival := asker.lockOf(path)
			held, began := alice.cover(path), time.Now()
			ask(rival)
			// Only fake time tells a wait for a timer from a busy machine.
			if took := time.Since(began); took > format.LeaseTerm/4 && bubble.Inside() {
				t.Errorf("the answer took %v, so the holder was not asked", took)
			}
			alice.apply(alice.file(path, "2").Under(held))
			alice.ok(held.Unlock(alice.ctx, firstByte))
			asker.ok(rival.TryLock(asker.ctx, firstByte))
		}
	}
}

func TestALostCoverCostsOnlyALockThatIsHeld(t *testing.T) {
	faketime.Test(t, testALostCoverCostsOnlyALockThatIsHeld)
}

func testALostCoverCostsOnlyALockThatIsHeld(t *testing.T) {
	cluster, _, bob := start(t, 3)
	alice, cable := onCable(t, cluster, "alice")
	alice.apply(alice.file("/held", "1"), alice.file("/idle", "1"))
	held, released := alice.cover("/held"), alice.cover("/idle")
	alice.ok(released.Unlock(alice.ctx, firstByte))
	cable.cut(true)
	rivals := []*client.Lock{bob.lockOf("/held"), bob.lockOf("/idle")}
	for _, rival := range rivals {
		bob.ok(rival.TryLock(bob.ctx, firstByte))
	}
	if held.Held() {
		t.Fatal("two owners hold one byte")
	}
	cable.cut(false)
	<-held.Lost()
	_, err := alice.Apply(alice.ctx, alice.file("/held", "2").Under(held))
	alice.is(err, client.ErrLockLost)
	alice.is(released.TryLock(alice.ctx, firstByte), client.ErrLocked)
	alice.ok(released.TryLock(alice.ctx, secondByte))
}

func TestNoCoverBreaksASilentHoldersOtherRange(t *testing.T) {
	faketime.Test(t, testNoCoverBreaksASilentHoldersOtherRange)
}

func testNoCoverBreaksASilentHoldersOtherRange(t *testing.T) {
	cluster, _, bob := start(t, 3)
	alice, cable := onCable(t, cluster, "alice")
	alice.apply(alice.file("/f", "1"))
	silent := alice.lockOf("/f")
	alice.ok(silent.TryLock(alice.ctx, secondByte))
	cable.cut(true)
	bob.stat("/f")
	time.Sleep(2 * format.LeaseTerm)
	bob.cycle("/f", 10)
	cable.cut(false)
	alice.apply(alice.file("/f", "2").Under(silent))
}

func TestKeptLocksNeverOverlap(t *testing.T) { faketime.Test(t, testKeptLocksNeverOverlap) }

func testKeptLocksNeverOverlap(t *testing.T) {
	_, alice, bob := start(t, 3)
	alice.apply(alice.file("/f", "1"))
	var holders [2]atomic.Int32
	var running sync.WaitGroup
	for seed, u := range []user{alice, alice, bob} {
		random, l := rand.New(rand.NewPCG(uint64(seed), 0)), u.keptLockOf("/f")
		running.Go(func() {
			for range 150 {
				at := random.IntN(2)
				r := []client.Range{firstByte, secondByte}[at]
				if err := l.Lock(u.ctx, r); err != nil || holders[at].Add(1) != 1 {
					t.Errorf("byte %d has several holders, or: %v", at, err)
					return
				}
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
				holders[at].Add(-1)
				if err := l.Unlock(u.ctx, r); err != nil {
					t.Error(err)
				}
				if random.IntN(15) == 0 { // for long enough that another takes a cover
					time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
				}
			}
		})
	}
	running.Wait()
}
