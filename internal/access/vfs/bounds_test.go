//go:build linux

package vfs

import (
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/turns"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// The tests in this file go past the counts and sizes at which the mount's bookkeeping has a bound.

func TestNoFormerEndIsForgotten(t *testing.T) {
	random := seeded.Rand(t)
	n := &node{info: client.Info{Size: 1 << 40}}
	var all []formerEnd
	for serial := uint64(1); serial < 20*maxFormerEnds; serial++ {
		if random.IntN(10) == 0 {
			n.handles = append(n.handles, serial)
		}
		e := formerEnd{offset: random.Int64N(1 << 30), serial: serial}
		all = append(all, e)
		n.formerEnds = joinFormerEnds(append(n.formerEnds, e), n.handles)
	}
	if most := max(maxFormerEnds, len(n.handles)+1); len(n.formerEnds) > most {
		t.Errorf("%d are kept for %d handles", len(n.formerEnds), len(n.handles))
	}
	for _, e := range all {
		for _, handle := range n.handles {
			if handle <= e.serial && !n.isAtFormerEnd(&WriteRequest{Handle: handle, Offset: uint64(e.offset), Size: 1}) {
				t.Fatalf("handle %d may write at the former end %+v", handle, e)
			}
		}
	}
}

func TestAnEditErasesNoAppendWhateverItsSize(t *testing.T) {
	for _, size := range []int64{1, 1<<32 - 1, 1 << 32, 1<<32 + 1, 3 << 32} {
		b := newLockBench(t)
		b.saveAsBob("/lock", "old header")
		b.check(b.fs.locker.showNewest(t.Context(), b.file))
		in := b.openToWrite(b.file)
		b.write(in, "new")

		// Bob's mount saves its append in two parts. Holes stand in for the bytes.
		bob := b.cluster.Client("bob")
		for _, part := range []int64{size - 1, 1} {
			old := fixture.Must(bob.Stat(t.Context(), "/lock"))
			content := fixture.Must(bob.OpenInfo(old).Rewrite(t.Context(), "/lock", client.Edit{Size: old.Size + part, Kept: old.Size, Bytes: draftReader{t.Context(), &draft{base: bob.OpenInfo(old), kept: old.Size, size: old.Size + part}}}))
			counts := (&draft{appendedBytes: part}).countsOnto(&old, false)
			b.applyAsBob(client.Write("/lock", content, client.Attr{Xattrs: counts.Encode(false).ApplyTo(old.Xattrs)}))
		}
		b.wantOK(b.fs.Fsync(&HandleRequest{Request: in.Request, Handle: in.Handle}))
		saved := fixture.Must(bob.Stat(t.Context(), "/lock"))
		if saved.Size != int64(len("old header"))+size || meta.SaveCountsOf(&saved).Appends != uint64(size) {
			t.Errorf("after an append of %d bytes the file has %d, and counts %+v", size, saved.Size, meta.SaveCountsOf(&saved))
		}
	}
}

func TestAMountWithAllItsLocksTakenStillLocksAFilesEnd(t *testing.T) {
	b := newLockBench(t)
	for range format.MaxHolds {
		b.check(b.fs.client.NewLock("/lock", b.file.info.ID, client.FileLock).TryLock(t.Context(), client.WholeFile(false)))
	}
	in := b.openToWrite(b.file)
	in.Flags = syscall.O_APPEND | syscall.O_SYNC
	var holder *client.LockHolder
	b.fs.client.OrderUpdates(beforeUpdate(func() { holder, _ = b.bob.Test(t.Context(), turns.End) }))
	b.write(in, string(make([]byte, pageSize)))
	if holder == nil {
		t.Error("a part of an append was saved with the file's end free")
	}
}
