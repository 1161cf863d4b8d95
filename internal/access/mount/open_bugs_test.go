//go:build linux

package mount

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// The lookup is that of a stat. The second open is, byte for byte, one that has made it.
func TestAFileThatIsReachedWithNoLookupIsFreshJustAfterAnotherCallsLookup(t *testing.T) {
	openbug.Expect(t)
	b := newLockBench(t)
	b.open()
	b.walkTo("lock")
	b.saveAsBob("/lock", "newer")
	b.file.hiddenLookup = time.Now() // however long that save has taken
	b.open()
	if b.fs.infoOf(b.file).Size == 0 {
		openbug.Shown(t, "the open shows the old version")
	}
}

// The bench's requests come from no thread, so this lookup is, byte for byte, that of a reader.
func TestAStaleViewHidesNoFileFromAWriterWhoseCallCannotBeSeen(t *testing.T) {
	openbug.Expect(t)
	b := newStaleBench(t)
	b.walkTo("new")
	b.saveAsBob("/new", "text")
	if b.walkTo("new") == 0 {
		openbug.Shown(t, "the open would fail with ENOENT")
	}
}

// The kernel refuses to open a directory for writing, and sends no request but the lookup.
func TestAStaleViewShowsAWriterNoDirectoryThatAFileHasReplaced(t *testing.T) {
	openbug.Expect(t)
	b := newStaleBench(t)
	b.applyAsBob(client.Mkdir("/new", client.Attr{}))
	b.walkTo("new")
	b.applyAsBob(client.Rmdir("/new"))
	b.saveAsBob("/new", "text")
	if b.fs.infoOf(b.fs.nodes[b.walkTo("new")]).IsDir() {
		openbug.Shown(t, "the open would fail with EISDIR")
	}
}
