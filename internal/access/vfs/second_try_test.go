//go:build linux

package vfs

import (
	"io/fs"
	"os"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/source"
)

// newStaleBench returns a bench with a stale view, whose file has content.
func newStaleBench(t *testing.T) lockBench {
	b := newLockBench(t)
	b.saveAsBob("/lock", "first")
	b.fs.reader.snapshot = source.NewSnapshot(b.fs.client, nil, source.MaxAge)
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
	var out Entry
	b.wantOK(b.fs.Lookup(&Request{Node: Root, Caller: Caller{PID: b.thread}}, name, &out))
	return out.Node
}

func (b lockBench) tryToOpen(id uint64) syscall.Errno {
	header := Request{Node: id, Caller: Caller{PID: b.thread}}
	return b.fs.Open(&OpenRequest{Request: header, Flags: syscall.O_RDWR}, &Opened{})
}

func TestNoWriterIsRefusedForAModeThatOnlyAStaleViewShows(t *testing.T) {
	b := newStaleBench(t)
	chmod := func(mode fs.FileMode) { b.applyAsBob(client.SetAttr("/lock", client.Attr{Mode: &mode})) }
	open := func(id uint64) syscall.Errno {
		in := &OpenRequest{Request: Request{Node: id}, Flags: syscall.O_RDWR}
		in.UID = 4321
		return b.fs.Open(in, &Opened{})
	}
	chmod(0o444)
	id := b.walkTo("lock")
	chmod(0o666)
	b.wantOK(open(id))
}

func TestAWriterOpensTheNewestVersionWhateverAStaleViewHasShown(t *testing.T) {
	link := []client.Change{client.Link("/lock", "/other")}
	for name, changes := range map[string][]client.Change{"plain": nil, "linked": link} {
		t.Run(name, func(t *testing.T) {
			b := newStaleBench(t)
			if changes != nil {
				b.applyAsBob(changes...)
			}
			id := b.walkTo("lock")
			b.saveAsBob("/lock", "the newest")
			b.wantOK(b.tryToOpen(id))
			b.wantSize(id, "the newest")
		})
	}
}

func TestAWriterIsNotLedToAFileThatHasLeftTheNameWhichAStaleViewShows(t *testing.T) {
	b := newStaleBench(t)
	id := b.walkTo("lock")
	for _, name := range []string{"/first", "/second"} {
		b.applyAsBob(client.Rename("/lock", name))
		b.saveAsBob("/lock", name)
		if name == "/first" {
			b.wantStale(b.tryToOpen(id))
			id = b.walkTo("lock")
		}
	}
	b.wantOK(b.tryToOpen(id)) // There is no third try, and that lookup was fresh.
	b.wantSize(id, "/first")
}

func TestAStaleViewHidesNoFileFromAWriter(t *testing.T) {
	b := newStaleBench(t)
	b.walkTo("new")
	b.saveAsBob("/new", "text")
	if b.walkTo("new") == 0 {
		t.Error("an open for writing would fail with ENOENT")
	}
}

// The lookup is that of a stat. The open is, byte for byte, one that has made it.
func TestAFileThatIsReachedWithNoLookupIsFreshJustAfterAnotherCallsLookup(t *testing.T) {
	b := newLockBench(t)
	b.open()
	b.walkTo("lock")
	b.saveAsBob("/lock", "newer")
	b.open()
	b.wantSize(b.file.id, "newer")
}

// The kernel tries an open twice. Each time, another program opens what the lookup has found, and another machine saves.
func TestASecondTryOpensAFileThatKeepsChangingAndMovesNoDescriptor(t *testing.T) {
	b := newLockBench(t)
	b.saveAsBob("/lock", "the first")
	first := b.walkTo("lock")
	b.wantOK(b.tryToOpen(b.walkTo("lock")))
	b.saveAsBob("/lock", "second")
	b.wantStale(b.tryToOpen(first))

	second := b.walkTo("lock")
	others := b.walkTo("lock")
	b.wantOK(b.tryToOpen(others))
	b.saveAsBob("/lock", "3rd")
	b.wantOK(b.tryToOpen(second))
	b.wantSize(first, "the first")
	b.wantSize(others, "second")
	b.wantSize(second, "3rd")
}

func TestASecondTryHasANodeToItselfHoweverLateItComes(t *testing.T) {
	b := newLockBench(t)
	b.thread = uint32(os.Getpid())
	other := b
	other.thread++
	b.saveAsBob("/lock", "the first")
	first := b.walkTo("lock")
	b.wantOK(other.tryToOpen(other.walkTo("lock")))
	b.saveAsBob("/lock", "second")
	b.wantStale(b.tryToOpen(first))

	clear(b.fs.table.retries.hidden) // as time would
	second := b.walkTo("lock")
	b.wantOK(other.tryToOpen(other.walkTo("lock")))
	b.saveAsBob("/lock", "3rd")
	b.wantOK(b.tryToOpen(second))
	b.wantSize(second, "3rd")
	if b.walkTo("lock") != second || other.walkTo("lock") != second {
		t.Error("the file does not keep its inode once the second try is over")
	}
}

func (b lockBench) wantStale(status syscall.Errno) {
	b.Helper()
	if status != syscall.ESTALE {
		b.Fatalf("the call has ended with %v, want ESTALE", status)
	}
}

func (b lockBench) wantSize(id uint64, of string) {
	b.Helper()
	if size := b.fs.table.infoOf(b.fs.table.nodes[id]).Size; size != int64(len(of)) {
		b.Fatalf("the node shows %d bytes, and not %q", size, of)
	}
}
