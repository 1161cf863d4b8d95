package device

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// A virtual machine can be cloned while it runs. The clone then has the same
// incarnation, and no lease or lock of the original stands in its way.

func TestTheCacheDoesNotOutliveAWriteByAClone(t *testing.T) {
	s, _ := leasedStage(t)
	clone := s.twin()
	write := fx.Update(clone.Policy, fx.Write("d/f", 2))
	write.Incarnation = s.bob.holder.incarnation
	do(s.Server, clone, write)
	do(s.Server, clone, seal) // so the latest structure does not tell of the clone
	s.awaitRenewal()
	s.settle(func() {})
	s.serve(func() {
		if size := fx.Must(s.bob.Read(s.ctx, statFile)).Found[0].Entry.Content.Size; size != 2 {
			t.Errorf("after a renewal, the file still has %d bytes", size)
		}
	})
}

func TestAProcessLeavesItsLocksToItsClone(t *testing.T) {
	s := newStage(t)
	lock := s.bob.NewLock(format.FileLock, nil, 0, func() {})
	s.serve(func() { fx.Must(lock.Acquire([]format.Range{{End: 1, Exclusive: true}})) })
	s.settle(func() {})
	clone := s.twin()
	renewal := format.Structure{Op: format.OpSeal, Incarnation: s.bob.holder.incarnation, Renewal: &format.Renewal{Keep: []uint32{lock.Fence()}}}
	do(s.Server, clone, renewal)
	s.awaitRenewal()
	s.settle(func() {})
	if lock.Remaining() > 0 {
		t.Error("both hold the lock")
	}
	if s.History.Tip().Header.Holders != 1 {
		t.Error("the clone's lock has been released under it")
	}
	fenced := Draft{Changes: []format.Change{fx.Write("f", 1)}, Fences: []uint32{lock.Fence()}}
	pending := fx.Must(s.bob.Submit(s.ctx, func(*state.Policy) (Draft, error) { return fenced, nil }))
	if status := fx.Must(s.wait(pending)).Result.Status; status != format.Lost {
		t.Errorf("an update under the lock is %q", status)
	}
}
