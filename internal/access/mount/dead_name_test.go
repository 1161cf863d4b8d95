//go:build linux

package mount

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
)

// newLinkedBench has a file that was last looked up as "other".
func newLinkedBench(t *testing.T) lockBench {
	b := newLockBench(t)
	b.applyAsBob(client.Link("/lock", "/other"))
	b.walkTo("other")
	return b
}

func TestAChangeByPathGoesByTheNameThatWasLookedUp(t *testing.T) {
	b := newLinkedBench(t)
	b.applyAsBob(client.Unlink("/other"))
	var chmod fuse.SetAttrIn
	chmod.NodeId = b.walkTo("lock")
	chmod.Valid = fuse.FATTR_MODE
	chmod.Mode = 0o600
	b.wantOK(b.fs.SetAttr(nil, &chmod, &fuse.AttrOut{}))
}

func TestAnOpenFileIsSavedByAnotherOfItsNames(t *testing.T) {
	b := newLinkedBench(t)
	in := b.openToWrite(b.file)
	b.write(in, "text")
	b.applyAsBob(client.Unlink("/other"))
	b.wantSaved(in, "/lock", "text")
}
