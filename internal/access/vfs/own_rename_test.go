//go:build linux

package vfs

import (
	"context"
	"math"
	"os"
	"sync"
	"testing"

	"forkguard.dev/forkguard/client"
)

// deferRename renames a file in /d, and leaves that in the queue.
func (b logBench) deferRename(from, to string) {
	b.Helper()
	dir := b.walk("d").id
	for b.fs.client.Owned("/d/f") == nil { // The lease may have lapsed.
		_, _ = b.fs.client.Own(b.Context(), "/d")
	}
	b.wantOK(b.fs.Rename(&RenameRequest{Request: Request{Node: dir}, NewDir: dir}, from, to))
}

// saveQueue saves what is queued, and calls meanwhile once only the overlay knows the new IDs.
func (b logBench) saveQueue(meanwhile func()) {
	q := b.fs.reader.queue
	first := q.Front(1)[0]
	if created := first.Created; created != nil {
		first.Created = func(id uint64) {
			meanwhile()
			created(id)
		}
	}
	for !q.IsEmpty() {
		q.SaveFront(b.Context(), math.MaxInt)
	}
}

func (b logBench) wantFollowed(n *node, from string) {
	b.Helper()
	b.applyAsBob(client.Rename(from, "/d/theirs"))
	b.wantOK(b.tryToOpen(n.id))
}

func TestAFileIsFollowedThatWasLookedUpAsItsCreationAndRenameWereSaved(t *testing.T) {
	b := newLogBench(t, "old")
	n := b.walk("d", "old")
	b.deferRename("old", "new")
	b.saveQueue(func() { b.walk("d", "new") })
	b.wantFollowed(n, "/d/new")
}

func TestAFileIsFollowedWhoseRenameWasSavedDuringARead(t *testing.T) {
	b := newLogBench(t, "old")
	b.saveQueue(func() {})
	n := b.fs.table.child(b.walk("d"), "old")
	b.deferRename("old", "new")
	read, err := b.fs.reader.planned().Stat(t.Context(), "/d/new", false)
	b.check(err)
	b.saveQueue(func() {})
	b.fs.reader.recognize(n, "/d/new", &read)
	b.wantFollowed(n, "/d/new")
}

func TestAnOpenThatLostTrackOfItsFileGetsNoSecondNode(t *testing.T) {
	b := newLockBench(t)
	b.thread = uint32(os.Getpid())
	b.file.seen.Path, b.file.seen.Epoch = "/nowhere", math.MaxUint64
	b.applyAsBob(client.Rename("/lock", "/away"))
	b.wantStale(b.tryToOpen(b.file.id))
	b.applyAsBob(client.Rename("/away", "/lock"))
	if b.walkTo("lock") != b.file.id {
		t.Error("the file has a second node, whose rewrites can overtake those of the first")
	}
}

// A meddlingContext calls a function before any wait.
type meddlingContext struct {
	context.Context
	meddle func()
}

func (c meddlingContext) Done() <-chan struct{} {
	c.meddle()
	return c.Context.Done()
}

func TestAFileThatIsRenamedThereAndBackDuringASearchKeepsItsName(t *testing.T) {
	b := newLogBench(t, "here")
	b.saveQueue(func() {})
	n := b.walk("d", "here")
	renamed := false
	ctx := meddlingContext{t.Context(), sync.OnceFunc(func() {
		b.deferRename("here", "there")
		b.saveQueue(func() {})
		b.deferRename("there", "here")
		renamed = true
	})}
	b.check(b.fs.reader.relocate(ctx, n, "/d/here"))
	if at := b.fs.table.pathOf(n); at != "/d/here" || !renamed {
		t.Errorf("it is taken to be at %s; the renames have come: %v", at, renamed)
	}
}
