//go:build linux

package mount

import (
	"io/fs"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
)

// newStaleBench returns a bench with a stale view, whose file has content.
func newStaleBench(t *testing.T) lockBench {
	b := newLockBench(t)
	b.saveAsBob("/lock", "first")
	b.fs.snapshot = &snapshot{client: b.fs.client, age: maxAge, lastUpdate: b.fs.client.LastUpdate()}
	return b
}

func (b lockBench) saveAsBob(at, text string) {
	b.Helper()
	_, err := b.cluster.Client("bob").WriteFile(b.Context(), at, []byte(text))
	b.check(err)
}

// walkTo looks a name up in the root as the kernel does, and returns its node's number, or 0.
func (b lockBench) walkTo(name string) uint64 {
	b.Helper()
	var out fuse.EntryOut
	b.wantOK(b.fs.Lookup(nil, &fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}, name, &out))
	return out.NodeId
}

func (b lockBench) tryToOpen(id uint64) fuse.Status {
	return b.fs.Open(nil, &fuse.OpenIn{InHeader: fuse.InHeader{NodeId: id}, Flags: syscall.O_RDWR}, &fuse.OpenOut{})
}

// leaveMark has an open told to try again. It does not, as when its second lookup fails.
func (b lockBench) leaveMark() {
	b.Helper()
	id := b.walkTo("lock")
	b.saveAsBob("/lock", "second")
	if status := b.tryToOpen(id); status != fuse.Status(syscall.ESTALE) {
		b.Fatalf("the first try has ended with %v", status)
	}
}

func TestALeftoverMarkLetsNoOpenTakeAnOldVersion(t *testing.T) {
	link := []client.Change{client.Link("/lock", "/other")}
	cases := map[string]struct{ before, after []client.Change }{
		"linked before": {before: link},
		"linked since":  {after: link},
		"moved since":   {before: link, after: []client.Change{client.Unlink("/lock")}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			b := newStaleBench(t)
			if c.before != nil {
				b.applyAsBob(c.before...)
			}
			b.leaveMark()
			if c.after != nil {
				b.applyAsBob(c.after...)
			}
			b.walkTo("other")
			b.walkTo("lock")
			b.saveAsBob("/other", "the newest")

			id := b.walkTo("other")
			if !b.tryToOpen(id).Ok() {
				id = b.walkTo("other")
				b.wantOK(b.tryToOpen(id))
			}
			if size := b.fs.infoOf(b.fs.nodes[id]).Size; size != int64(len("the newest")) {
				t.Fatalf("the open has taken a version of %d bytes", size)
			}
		})
	}
}

func TestALeftoverMarkDoesNotEndTheViewAtEveryLookup(t *testing.T) {
	b := newStaleBench(t)
	b.applyAsBob(client.Link("/lock", "/other"))
	b.leaveMark()
	before := b.fs.snapshot.ended
	b.walkTo("unrelated")
	if b.fs.snapshot.ended != before {
		t.Fatal("a lookup of another name has ended the view")
	}
}

func TestASecondTryOpensALinkedFileThatKeepsChanging(t *testing.T) {
	b := newStaleBench(t)
	b.applyAsBob(client.Link("/lock", "/other"))
	b.leaveMark()
	id := b.walkTo("other")
	b.saveAsBob("/other", "the newest")
	b.wantOK(b.tryToOpen(id))
}

func TestNoWriterIsRefusedForAModeThatOnlyAStaleViewShows(t *testing.T) {
	b := newStaleBench(t)
	chmod := func(mode fs.FileMode) { b.applyAsBob(client.SetAttr("/lock", client.Attr{Mode: &mode})) }
	open := func(id uint64) fuse.Status {
		in := &fuse.OpenIn{InHeader: fuse.InHeader{NodeId: id}, Flags: syscall.O_RDWR}
		in.Uid = 4321
		return b.fs.Open(nil, in, &fuse.OpenOut{})
	}
	chmod(0o444)
	id := b.walkTo("lock")
	chmod(0o666)
	if status := open(id); status != fuse.Status(syscall.ESTALE) {
		t.Fatalf("the first try has ended with %v", status)
	}
	b.wantOK(open(b.walkTo("lock")))
}

// The bench's lookups cannot be told from a reader's, so only the creation can notice the file.
func TestACreationIsTriedAgainIfAStaleViewHidesItsFile(t *testing.T) {
	b := newStaleBench(t)
	b.walkTo("new")
	b.saveAsBob("/new", "text")
	in := &fuse.CreateIn{InHeader: fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}, Flags: syscall.O_RDWR, Mode: 0o644}
	if status := b.fs.Create(nil, in, "new", &fuse.CreateOut{}); status != fuse.Status(syscall.ESTALE) {
		t.Fatalf("the first try has ended with %v", status)
	}
	b.wantOK(b.tryToOpen(b.walkTo("new")))
}

// The bench's requests come from no thread.
func TestAFileThatIsReachedWithNoLookupIsFreshForAThreadThatCannotBeSeen(t *testing.T) {
	b := newLockBench(t)
	b.open()
	b.saveAsBob("/lock", "newer")
	b.open()
	if b.fs.infoOf(b.file).Size == 0 {
		t.Error("the open shows the old version")
	}
}

func TestAnOpenLongAfterALookupNeitherShowsAnOldVersionNorMovesOtherDescriptors(t *testing.T) {
	for _, thread := range []uint32{0, uint32(os.Getpid())} {
		b := newLockBench(t)
		b.open()
		root := &fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}
		root.Pid = thread
		b.wantOK(b.fs.Lookup(nil, root, "lock", new(fuse.EntryOut)))
		b.saveAsBob("/lock", "newer")
		time.Sleep(lookupLife)
		in := &fuse.OpenIn{InHeader: *root}
		in.NodeId = b.file.id
		status := b.fs.Open(nil, in, new(fuse.OpenOut))
		if size := b.fs.infoOf(b.file).Size; status != fuse.Status(syscall.ESTALE) || size != 0 {
			t.Fatalf("thread %d: the first try gave %v, and left the open file with %d bytes", thread, status, size)
		}
		b.wantOK(b.fs.Open(nil, in, new(fuse.OpenOut)))
		if b.fs.infoOf(b.file).Size == 0 {
			t.Errorf("thread %d: a second try with no lookup shows the old version", thread)
		}
	}
}
