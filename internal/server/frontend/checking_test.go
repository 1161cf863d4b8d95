package frontend

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// A device that starts again after a crash may save for hours, and never renews the locks that it had.
func TestACheckProtectsOnlyTheLocksOfItsOwnIncarnation(t *testing.T) {
	const holder, waiter = 0, 2
	const crashed, restarted = 1, 2
	server := team.Server()
	defer server.Close()
	lock := &format.Renewal{Acquire: &format.Acquire{Serial: 1, Kind: format.RangeLock, Ranges: []format.Range{{End: 1, Exclusive: true}}}}
	server.OrderOps(team.Client(holder).SignCounted(format.Structure{Op: format.OpSeal, Incarnation: crashed, Renewal: lock}))
	f := bareFront()
	f.tip = server.History.Tip()
	f.leases.tip = f.tip
	f.leases.checking = map[Checking]time.Time{}
	take := &format.Structure{Device: waiter, Op: format.OpSeal, Incarnation: 3, Renewal: lock}
	take.View = server.History.Head(server.Size())
	take.Aged = take.View.Size

	now := time.Now()
	f.HearChecking(Checking{holder, restarted})
	if f.leases.breaksHeldUpLock(take, now) {
		t.Error("the lock of a process that has crashed is kept for it")
	}
	f.HearChecking(Checking{holder, crashed})
	if !f.leases.breaksHeldUpLock(take, now) {
		t.Error("the lock of the process whose update is being checked can be broken")
	}
	if f.leases.breaksHeldUpLock(take, time.Now().Add(format.LeaseTerm)) {
		t.Error("the lock is still kept a term after the last word of the check")
	}
}
