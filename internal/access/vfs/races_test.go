//go:build linux

package vfs

import (
	"bytes"
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
)

// The tests in this file put a change into a window that programs hit only by chance.

// beforeUpdate is called ahead of each update of a client.
type beforeUpdate func()

func (do beforeUpdate) BeforeUpdate(context.Context, []string) (done func(), err error) {
	do()
	return func() {}, nil
}

func (b lockBench) wantOK(status syscall.Errno) {
	b.Helper()
	if status != 0 {
		b.Fatal(status)
	}
}

// openToWrite returns a request that writes to a node through a new handle.
func (b lockBench) openToWrite(n *node) *WriteRequest {
	b.Helper()
	header := Request{Node: n.id}
	var out Opened
	b.wantOK(b.fs.Open(&OpenRequest{Request: header, Flags: syscall.O_RDWR}, &out))
	return &WriteRequest{Request: header, Handle: out.Handle}
}

func (b lockBench) write(in *WriteRequest, text string) {
	b.Helper()
	in.Size = uint32(len(text))
	_, status := b.fs.Write(in, []byte(text))
	b.wantOK(status)
}

func (b lockBench) wantSaved(in *WriteRequest, at, want string) {
	b.Helper()
	b.wantOK(b.fs.Fsync(&HandleRequest{Request: in.Request, Handle: in.Handle}))
	got, _, err := b.cluster.Client("carol").ReadFile(b.Context(), at)
	if string(got) != want {
		b.Fatalf("%s holds %.40q, %v; want %.40q", at, got, err, want)
	}
}

func TestAFileThatIsLinkedDuringItsRemovalKeepsItsWrites(t *testing.T) {
	b := newLockBench(t)
	in := b.openToWrite(b.file)
	b.fs.client.OrderUpdates(beforeUpdate(sync.OnceFunc(func() { b.applyAsBob(client.Link("/lock", "/link")) })))
	b.wantOK(b.fs.Unlink(&Request{Node: Root}, "lock"))
	b.write(in, "later")
	b.wantSaved(in, "/link", "later")
}

func TestAFileThatIsLinkedDuringItsRemovalKeepsItsWritesIfTheSearchFails(t *testing.T) {
	b := newLockBench(t)
	in := b.openToWrite(b.file)
	b.fs.client.OrderUpdates(beforeUpdate(sync.OnceFunc(func() { b.applyAsBob(client.Link("/lock", "/link")) })))
	b.removeWithoutSearch("lock")
	b.write(in, "later")
	b.wantSaved(in, "/link", "later")
}

func TestARemovedFileStillTakesWritesIfTheSearchFails(t *testing.T) {
	b := newLockBench(t)
	in := b.openToWrite(b.file)
	b.removeWithoutSearch("lock")
	b.write(in, "later")
	b.wantOK(b.fs.Fsync(&HandleRequest{Request: in.Request, Handle: in.Handle}))
	_, err := b.cluster.Client("carol").Stat(b.Context(), "/lock")
	if !errors.Is(err, client.ErrNotExist) {
		b.Fatalf("the file is back: %v", err)
	}
}

// removeWithoutSearch removes a name from the root, and has the search for other names fail.
func (b lockBench) removeWithoutSearch(name string) {
	b.Helper()
	defer b.loseTrail(b.file)()
	b.wantOK(b.fs.Unlink(&Request{Node: Root}, name))
}

// catchUpUnderAMapping returns a request that writes a mapping's page. Its file has just gone
// from "........" to "----BB--", and the kernel has not dropped the old pages yet.
func (b lockBench) catchUpUnderAMapping() *WriteRequest {
	root := b.fs.table.nodes[Root]
	var requests []*WriteRequest
	var nodes []*node
	for _, version := range []string{"........", "--------"} {
		_, err := b.cluster.Client("bob").WriteFile(b.Context(), "/lock", []byte(version))
		b.check(err)
		n, err := b.fs.names.lookup(b.Context(), 0, root, "lock")
		b.check(err)
		nodes = append(nodes, n)
		requests = append(requests, b.openToWrite(n))
	}
	requests[1].Offset = 4
	b.write(requests[1], "BB")
	b.check(b.fs.saver.saveToTheEnd(b.Context(), nodes[1]))
	b.check(nodes[0].with(b.Context(), func() error { return b.fs.versions.catchUp(b.Context(), nodes[0]) }))
	requests[0].Mapped = true
	return requests[0]
}

func TestAPageThatIsDirtiedWhileItsFileCatchesUpUndoesNoWrite(t *testing.T) {
	b := newLockBench(t)
	in := b.catchUpUnderAMapping()
	// A read that bypasses the pages leaves the old one in place.
	_, status := b.fs.Read(&ReadRequest{Request: in.Request, Direct: true}, make([]byte, 8))
	b.wantOK(status)
	b.write(in, "AA......")
	b.wantSaved(in, "/lock", "AA--BB--")
}

func TestAPageThatIsReadWhileItsFileCatchesUpCanSetAByteBack(t *testing.T) {
	b := newLockBench(t)
	in := b.catchUpUnderAMapping()
	_, status := b.fs.Read(&ReadRequest{Request: in.Request}, make([]byte, 8))
	b.wantOK(status)
	b.write(in, "----..--")
	b.wantSaved(in, "/lock", "----..--")
}

func TestAnAppendThatFollowsATruncatingOpenLateOverwritesNothing(t *testing.T) {
	b := newLockBench(t)
	in := b.openToWrite(b.file)
	in.Flags = syscall.O_APPEND
	b.wantOK(b.fs.Open(&OpenRequest{Request: in.Request, Flags: syscall.O_WRONLY | syscall.O_TRUNC}, new(Opened)))
	b.write(in, "first;")
	b.wantSaved(in, "/lock", "first;")

	// Only now does the kernel take in the answer to the open, so the next offset is 0 again.
	_, err := b.cluster.Client("bob").WriteFile(t.Context(), "/lock", []byte("first;theirs;"))
	b.check(err)
	b.write(in, "ours;")
	b.wantSaved(in, "/lock", "first;theirs;ours;")
}

// The bench's requests come from no thread, so the mount cannot see that the call is ftruncate.
func TestATruncationAfterAFailedWriteIsNotIgnored(t *testing.T) {
	b := newLockBench(t)
	in := b.openToWrite(b.file)
	b.write(in, "old")
	b.fs.scratch.home = "/dev/null" // as if the home were full
	b.wantSaved(in, "/lock", "old")
	if _, status := b.fs.Write(in, make([]byte, 2*draftMemory)); status == 0 {
		t.Fatal("the write has succeeded")
	}
	truncate := SetAttrRequest{Request: in.Request, Size: new(uint64(0)), Handle: in.Handle}
	b.wantOK(b.fs.SetAttr(&truncate, new(Attr)))
	b.wantSaved(in, "/lock", "")
}

func TestAnAppendOverwritesNothingAfterTheKernelHasEvictedItsInode(t *testing.T) {
	b := newLockBench(t)
	slow := &Request{Node: Root}
	b.wantOK(b.fs.Lookup(slow, "lock", new(Entry)))
	in := b.openToWrite(b.file)
	in.Flags = syscall.O_APPEND
	b.write(in, "first;")
	b.wantSaved(in, "/lock", "first;")
	b.fs.Release(&HandleRequest{Request: in.Request, Handle: in.Handle})

	// The kernel evicts the inode, and makes another from the answer to the slow lookup.
	// That had the size 0. Its word of the eviction may come after the next write.
	in = b.openToWrite(b.file)
	in.Flags = syscall.O_APPEND
	b.write(in, "second;")
	b.wantSaved(in, "/lock", "first;second;")
}

func TestAWriteWithNoAppendGoesToTheStartOfAFileThatItsOpenHasEmptied(t *testing.T) {
	b := newLockBench(t)
	header := Request{Node: b.file.id}
	const flags = syscall.O_WRONLY | syscall.O_APPEND
	var out Opened
	b.wantOK(b.fs.Open(&OpenRequest{Request: header, Flags: flags | syscall.O_TRUNC}, &out))
	in := &WriteRequest{Request: header, Handle: out.Handle, Flags: flags}
	b.write(in, "count=0;record;")
	b.write(in, "count=1") // Only RWF_NOAPPEND can give it the offset 0.
	b.wantSaved(in, "/lock", "count=1;record;")
}

func TestAWriteThatHasFailedUndoesNoSaveOfAnotherMachine(t *testing.T) {
	b := newLockBench(t)
	in := b.openToWrite(b.file)
	_, err := b.cluster.Client("bob").WriteFile(t.Context(), "/lock", []byte("theirs"))
	b.check(err)
	b.fs.scratch.home = "/dev/null" // as if the home were full
	if _, status := b.fs.Write(in, make([]byte, 2*draftMemory)); status == 0 {
		t.Fatal("the write has succeeded")
	}
	b.wantSaved(in, "/lock", "theirs")
}

func TestAMappedWriteThatHasFailedUndoesNoSaveOfAnotherMachine(t *testing.T) {
	b := newLockBench(t)
	in := b.openToWrite(b.file)
	in.Mapped = true
	in.Offset = draftMemory
	b.file.pagesFrom = []pageSource{{version: b.fs.reader.saved(b.file)}} // as after another descriptor's save
	_, err := b.cluster.Client("bob").WriteFile(t.Context(), "/lock", []byte("theirs"))
	b.check(err)
	b.fs.scratch.home = "/dev/null" // as if the home were full
	if _, status := b.fs.Write(in, []byte("ours")); status == 0 {
		t.Fatal("the write has succeeded")
	}
	if status := b.fs.Fsync(&HandleRequest{Request: in.Request, Handle: in.Handle}); status != syscall.EIO {
		t.Fatalf("the first fsync has ended with %v", status)
	}
	closed := b.fs.Flush(&HandleRequest{Request: in.Request, Handle: in.Handle})
	if closed != syscall.EIO {
		t.Fatalf("the close has ended with %v", closed)
	}
	b.wantSaved(b.openToWrite(b.file), "/lock", "theirs")
}

func TestAWriteThatFailsHalfwayLeavesEarlierWritesAlone(t *testing.T) {
	const size = 4 << 20 // more than the kernel writes in one step
	fd, err := unix.MemfdCreate("draft", unix.MFD_ALLOW_SEALING|unix.MFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	d := &draft{scratch: newScratch(t.TempDir())}
	d.scratch.file = os.NewFile(uintptr(fd), "draft")
	defer d.discard()
	earlier := bytes.Repeat([]byte("a"), size)
	if err := d.write(earlier, 0); err != nil {
		t.Fatal(err)
	}
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_GROW); err != nil { // as if the home were full
		t.Fatal(err)
	}
	if d.write(bytes.Repeat([]byte("b"), 2*size), 0) == nil {
		t.Fatal("the write has succeeded")
	}
	got := make([]byte, size)
	_, err = d.ReadAt(t.Context(), got, 0)
	if !bytes.Equal(got, earlier) {
		t.Fatalf("the draft holds %.10q, %v", got, err)
	}
}

// If the file grew unasked, a write for its end could be on its way with the old size, and fail.
func TestOnlyAReaderHasItsFileGrowUnasked(t *testing.T) {
	b := newLockBench(t)
	writer := b.openToWrite(b.file)
	b.fs.mu.Lock()
	watched := b.fs.editor.watcher.files[b.file] != nil
	b.fs.editor.watcher.files[b.file] = &watch{isLooking: true} // The test takes the watcher's place.
	b.fs.mu.Unlock()
	if watched {
		t.Error("a file with no reader is watched")
	}
	var reader Opened
	b.wantOK(b.fs.Open(&OpenRequest{Request: writer.Request, Flags: syscall.O_RDONLY}, &reader))
	text, _, err := b.cluster.Client("bob").ReadFile(b.Context(), "/lock")
	b.check(err)
	grows := func() bool {
		text = append(text, "more;"...)
		_, err := b.cluster.Client("bob").WriteFile(b.Context(), "/lock", text)
		b.check(err)
		b.fs.mu.Lock()
		b.file.checked = time.Time{}
		b.fs.mu.Unlock()
		return b.fs.saver.follows(b.Context(), b.file, false)
	}
	for tries := 1; !grows(); tries++ { // One look waits only briefly.
		if tries == 10 {
			t.Fatal("a reader's file does not grow")
		}
	}
	b.fs.Release(&HandleRequest{Request: writer.Request, Handle: reader.Handle})
	if grows() {
		t.Error("the file grew after its reader had left")
	}
}
