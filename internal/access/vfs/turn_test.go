//go:build linux

package vfs

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/turns"
)

// Bob changes the file before each of Alice's attempts, for as long as the turn is free.
func TestALargeAppendGetsItsTurnAndIsSentAboutOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it is about sizes")
	}
	const size = 24 << 20
	b := newLockBench(t)
	bob := b.cluster.Client("bob")
	_, err := bob.WriteFile(t.Context(), "/lock", []byte("first;"))
	b.check(err)
	b.check(b.fs.locker.showNewest(t.Context(), b.file))
	in := b.openToWrite(b.file)
	large := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(large)

	log := "first;"
	races := 0
	b.fs.client.OrderUpdates(beforeUpdate(func() {
		holder, err := b.bob.Test(t.Context(), turns.Turn)
		if err == nil && holder == nil && races < 20 {
			races++
			log += "line;"
			_, err = bob.WriteFile(t.Context(), "/lock", []byte(log))
		}
		if err != nil {
			t.Error(err)
		}
	}))
	in.Flags = syscall.O_APPEND | syscall.O_SYNC
	in.Offset = uint64(len(log))
	b.write(in, string(large))
	if races == 20 {
		t.Fatal("the append has lost every race")
	}
	// Each lost race sends the first block again, which has up to 4 MB.
	if sent, _, _ := b.fs.client.Traffic(); int(sent) > size+(races+1)*4<<20 {
		t.Errorf("%d MB were sent in %d attempts", sent>>20, races+1)
	}
	b.wantSaved(in, "/lock", log+string(large))
	b.wantHeld(turns.Turn.Start, false)
}

// beginToAppend opens the file and saves a first append, which does not look at the turn.
func (b lockBench) beginToAppend() *WriteRequest {
	in := b.openToWrite(b.file)
	in.Flags = syscall.O_APPEND
	b.write(in, "first;")
	b.wantSaved(in, "/lock", "first;")
	in.Offset = uint64(len("first;"))
	return in
}

func TestAnAppendWaitsWhileAnotherHasTheTurn(t *testing.T) {
	b := newLockBench(t)
	in := b.beginToAppend()
	began := time.Now()
	b.check(b.bob.TryLock(t.Context(), turns.Turn))
	b.write(in, "line;")
	saved := make(chan syscall.Errno, 1)
	go func() { saved <- b.fs.Fsync(&HandleRequest{Request: in.Request, Handle: in.Handle}) }()
	select {
	case status := <-saved:
		if time.Since(began) < time.Second { // On a machine that stalls, the turn may have run out.
			t.Fatalf("the append has ended with %v", status)
		}
	case <-time.After(3 * turns.Interval):
	}
	b.check(b.bob.Unlock(t.Context(), turns.Turn))
	b.wantSaved(in, "/lock", "first;line;")
}

func TestTheTurnAndProgramsLocksLeaveEachOtherAlone(t *testing.T) {
	b := newLockBench(t)
	in := b.beginToAppend()
	b.check(b.bob.TryLock(t.Context(), turns.Turn))
	b.check(b.lock(t.Context(), in.Handle, 0))
	b.fs.locker.unlockHandle(in.Handle)

	b.check(b.bob.TryLock(t.Context(), client.WholeFile(true)))
	b.write(in, "line;")
	b.wantSaved(in, "/lock", "first;line;")
}

func TestATurnThatIsNeverGivenUpStopsNoAppend(t *testing.T) {
	b := newLockBench(t)
	b.fs.saver.longestTurn = turns.Interval
	in := b.beginToAppend()
	b.check(b.bob.TryLock(t.Context(), turns.Turn))
	b.write(in, "line;")
	b.wantSaved(in, "/lock", "first;line;")
}

// Were each attempt slower than the last, a busy writer would soon win every race.
func TestARewriteThatLosesRacesReadsTheHistoryOnlyOnce(t *testing.T) {
	b := newLockBench(t)
	var out Opened
	b.wantOK(b.fs.Open(&OpenRequest{Request: Request{Node: b.file.id}, Flags: syscall.O_WRONLY | syscall.O_TRUNC}, &out))
	in := &WriteRequest{Request: Request{Node: b.file.id}, Handle: out.Handle}
	b.write(in, "alice")
	var calls []uint64 // by each attempt
	b.fs.client.OrderUpdates(beforeUpdate(func() {
		calls = append(calls, b.fs.client.Stats().RoundTrips.Load())
		for i := 0; i < 10 && len(calls) < 12; i++ {
			b.saveAsBob("/lock", "bob")
		}
	}))
	b.wantSaved(in, "/lock", "alice")
	if early, late := calls[5]-calls[4], calls[11]-calls[10]; late > early+5 {
		t.Errorf("the fifth attempt took %d round trips, and the eleventh %d", early, late)
	}
}
