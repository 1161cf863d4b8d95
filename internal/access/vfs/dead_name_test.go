//go:build linux

package vfs

import (
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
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
	var chmod SetAttrRequest
	chmod.Node = b.walkTo("lock")
	chmod.Mode = new(uint32(0o600))
	b.wantOK(b.fs.SetAttr(&chmod, &Attr{}))
}

func TestAnOpenFileIsSavedByAnotherOfItsNames(t *testing.T) {
	b := newLinkedBench(t)
	in := b.openToWrite(b.file)
	b.write(in, "text")
	b.applyAsBob(client.Unlink("/other"))
	b.wantSaved(in, "/lock", "text")
}

// The node is a working directory's. Another machine has made a directory of that name.
func TestADirectoryWhoseMkdirWasLostIsNotTheOneThatHasItsName(t *testing.T) {
	b := newLockBench(t)
	info := client.Info{Mode: meta.RootMode}
	meta.ChooseInode(&info)
	lost := b.fs.table.add(b.fs.table.nodes[Root], "new", info)
	b.applyAsBob(client.Mkdir("/new", client.Attr{}))
	header := Request{Node: lost.id}
	lookup := b.fs.Lookup(&header, "sub", new(Entry))
	mkdir := b.fs.Mkdir(&MakeRequest{Request: header}, "sub", new(Entry))
	if lookup != syscall.EIO || mkdir != syscall.EIO {
		t.Errorf("a lookup and a mkdir have ended with %v and %v", lookup, mkdir)
	}
}
