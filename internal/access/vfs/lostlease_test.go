//go:build linux

package vfs

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/turns"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

// In these tests nothing saves the queue unasked, so Bob's first save in /d costs it its lease.

// saveAll returns how many batches it took.
func (b logBench) saveAll() (batches int) {
	for size := math.MaxInt; b.queued() > 0; batches++ {
		size = b.fs.reader.queue.SaveFront(b.Context(), size)
	}
	return batches
}

func (b logBench) briefly() context.Context {
	ctx, cancel := context.WithTimeout(b.Context(), 200*time.Millisecond)
	b.Cleanup(cancel)
	return ctx
}

func (b logBench) ownAgain() {
	for b.fs.client.Owned("/d/f") == nil {
		if _, err := b.fs.client.Own(b.Context(), "/d"); !errors.Is(err, client.ErrLocked) {
			b.check(err)
		}
	}
}

func TestAQueueThatHasLostItsLeaseTakesAndAnswersNothing(t *testing.T) {
	b := newLogBench(t)
	q := b.fs.reader.queue
	b.wantOK(b.fs.Mkdir(&MakeRequest{Request: Request{Node: b.walk("d").id}, Mode: 0o755}, "out", new(Entry)))
	b.deferAppend("log", "alice;")
	b.saveAsBob("/d/log", "bob;")
	b.ownAgain()

	mkdir := writeback.NewTicket(writeback.ActionMkdir, "/d/next", client.Mkdir("/d/next", client.Attr{}))
	if q.Offer(b.briefly(), mkdir, func() []writeback.Effect { return []writeback.Effect{{Path: "/d/next"}} }) {
		t.Error("a change was deferred behind those of the lost lease")
	}
	for _, at := range []string{"/d", "/d/log", "/d/out/missing"} {
		if _, err := q.Planned().Stat(b.briefly(), at, false); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a stat of %s gave %v", at, err)
		}
	}
	if _, err := q.Planned().List(b.briefly(), "/d/out", func(client.Info) bool { return true }); err == nil {
		t.Error("a directory was listed from the queue")
	}
	b.saveAll()
	b.wantText("/d/log", "bob;alice;")
}

func TestATruncationDoesNotYieldToItsOwnDeferredWrite(t *testing.T) {
	b := newLogBench(t, "f")
	b.saveAll()
	b.ownAgain()
	n := b.walk("d", "f")
	in := b.openToWrite(n)
	b.write(in, "text")
	b.wantOK(b.fs.Flush(&HandleRequest{Request: in.Request, Handle: in.Handle}))
	var emptier Opened
	b.wantOK(b.fs.Open(&OpenRequest{Request: in.Request, Flags: syscall.O_WRONLY | syscall.O_TRUNC}, &emptier))
	b.saveAsBob("/d/other", "bob")
	b.saveAll()
	b.fs.StopDeferring()
	b.wantSaved(&WriteRequest{Request: in.Request, Handle: emptier.Handle}, "/d/f", "")
}

// A purge stores a file anew, with its bytes and its mtime.
func TestATruncationDoesNotYieldToTheSameVersionStoredAnew(t *testing.T) {
	b := newLockBench(t)
	b.saveAsBob("/lock", "text")
	var emptier Opened
	file := Request{Node: b.file.id}
	b.wantOK(b.fs.Open(&OpenRequest{Request: file, Flags: syscall.O_WRONLY | syscall.O_TRUNC}, &emptier))
	bob := b.cluster.Client("bob")
	old := fixture.Must(bob.Stat(t.Context(), "/lock"))
	b.applyAsBob(client.Write("/lock", fixture.Must(bob.Seal(t.Context(), "/lock", []byte("text"))), client.Attr{ModTime: &old.ModTime}))
	b.wantSaved(&WriteRequest{Request: file, Handle: emptier.Handle}, "/lock", "")
}

func TestAChmodOfALostLeaseLeavesADirectorysTimes(t *testing.T) {
	b := newLogBench(t)
	b.wantOK(b.fs.Mkdir(&MakeRequest{Request: Request{Node: b.walk("d").id}, Mode: 0o755}, "inbox", new(Entry)))
	b.saveAll()
	b.ownAgain()
	b.wantOK(b.fs.SetAttr(&SetAttrRequest{Request: Request{Node: b.walk("d", "inbox").id}, Mode: new(uint32(0o750))}, new(Attr)))
	b.saveAsBob("/d/inbox/new", "bob")
	bob := b.cluster.Client("bob")
	before := fixture.Must(bob.Stat(t.Context(), "/d/inbox"))
	b.saveAll()
	if after := fixture.Must(bob.Stat(t.Context(), "/d/inbox")); !after.ModTime.Equal(before.ModTime) || after.Mode != fs.ModeDir|0o750 {
		t.Errorf("its mtime has gone from %v to %v, and its mode is %v", before.ModTime, after.ModTime, after.Mode)
	}
}

func TestAnAppendOfALostLeaseWaitsForTheEndOfAnothers(t *testing.T) {
	b := newLogBench(t)
	b.deferAppend("log", "alice;")
	bob := b.cluster.Client("bob")
	saveCall := func(text string, isPart bool) client.Saved {
		attr := client.Attr{Xattrs: meta.SaveCounts{Appends: uint64(len(text))}.Encode(isPart)}
		return fixture.Must(bob.Apply(t.Context(), client.Write("/d/log", fixture.Must(bob.Seal(t.Context(), "/d/log", []byte(text))), attr)))
	}
	end := bob.NewLock("/d/log", saveCall("bob's first half", true).Version(0), client.RangeLock)
	b.check(end.TryLock(t.Context(), turns.End))
	saved := make(chan int)
	go func() { saved <- b.saveAll() }()
	time.Sleep(5 * turns.Interval)
	saveCall("bob's first half and second;", false)
	b.check(end.Unlock(t.Context(), turns.End))
	<-saved
	b.wantText("/d/log", "bob's first half and second;alice;")
}

// Bob changes the file before each of the queue's attempts, for as long as the turn is free.
func TestAnAppendOfALostLeaseGetsItsTurn(t *testing.T) {
	b := newLogBench(t)
	b.deferAppend("log", "1;")
	b.deferAppend("log", "2;")
	b.saveAsBob("/d/log", "")
	bob := b.cluster.Client("bob")
	turn := bob.NewLock("/d/log", fixture.Must(bob.Stat(t.Context(), "/d/log")).ID, client.RangeLock)
	races := 0
	b.fs.client.OrderUpdates(beforeUpdate(func() {
		if fixture.Must(turn.Test(t.Context(), turns.Turn)) == nil && races < 20 {
			races++
			b.saveAsBob("/d/log", strings.Repeat("bob;", races))
		}
	}))
	if b.saveAll(); races == 20 {
		t.Error("the append has lost every race")
	}
	b.wantText("/d/log", strings.Repeat("bob;", races)+"1;2;")
}

func TestNoProgramReliesOnWhereADeferredAppendLies(t *testing.T) {
	for _, flags := range []uint32{syscall.O_RDONLY, syscall.O_WRONLY, syscall.O_WRONLY | syscall.O_APPEND | syscall.O_TRUNC} {
		b := newLogBench(t)
		b.deferAppend("log", "alice;")
		n := b.walk("d", "log")
		opened := make(chan syscall.Errno)
		go func() { opened <- b.fs.Open(&OpenRequest{Request: Request{Node: n.id}, Flags: flags}, new(Opened)) }()
		select {
		case <-opened:
			t.Fatalf("an open with flags %#o did not wait for the append", flags)
		case <-time.After(100 * time.Millisecond):
		}
		b.saveAll()
		b.wantOK(<-opened)
		if !b.fs.table.needsOffsets(n) && flags&syscall.O_APPEND == 0 {
			t.Errorf("beside flags %#o, the next append would be deferred", flags)
		}
	}
}

func TestADescriptorGoesOnWithTheFileThatTookItsDeferredAppend(t *testing.T) {
	b := newLogBench(t)
	const flags = syscall.O_WRONLY | syscall.O_APPEND
	var out Entry
	var opened Opened
	b.wantOK(b.fs.Create(&MakeRequest{Request: Request{Node: b.walk("d").id}, Flags: flags, Mode: 0o644}, "log", &out, &opened))
	in := &WriteRequest{Request: Request{Node: out.Node}, Handle: opened.Handle, Flags: flags}
	b.write(in, "1;")
	b.wantOK(b.fs.Flush(&HandleRequest{Request: in.Request, Handle: in.Handle}))
	b.saveAsBob("/d/log", "bob;")
	b.saveAll()
	b.fs.StopDeferring()
	in.Offset = 2
	b.write(in, "2;")
	b.wantSaved(in, "/d/log", "bob;1;2;")
}

func TestAFullQuotaTakesFewUpdatesToRefuseMuch(t *testing.T) {
	b := newLogBench(t)
	b.check(b.fs.client.SetQuotas(t.Context(), client.Usage{Bytes: 2500}, "/d"))
	b.ownAgain()
	for i := range 40 {
		b.deferAppend(string(rune('A'+i)), strings.Repeat("x", 1000))
	}
	b.deferAppend("small", "fits")
	if batches := b.saveAll(); batches > 12 {
		t.Errorf("it took %d updates", batches)
	}
	b.wantNames(map[string]bool{"A": true, "B": true, "C": false, "small": true})
}
