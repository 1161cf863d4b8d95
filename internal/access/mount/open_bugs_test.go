//go:build linux

package mount

import (
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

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
