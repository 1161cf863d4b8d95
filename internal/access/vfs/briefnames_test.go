//go:build linux

package vfs

import (
	"io/fs"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
)

// forgetfulKernel counts the notices to drop attributes.
type forgetfulKernel struct {
	noKernel
	drops int
}

func (k *forgetfulKernel) DropAttributes(uint64) error {
	k.drops++
	return nil
}

func TestLentAttributesAreTakenBackBeforeOthersAreGiven(t *testing.T) {
	b := newLockBench(t)
	lookup := func() (out Entry) {
		b.wantOK(b.fs.Lookup(&Request{Node: Root}, "lock", &out))
		return out
	}
	if lookup().AttrTimeout != 0 {
		t.Error("a default mount lends attributes")
	}
	kernel := new(forgetfulKernel)
	b.fs = newFS(t.Context(), b.cluster.Client("carol"), kernel, Options{Stale: time.Second})
	for range 2 {
		if out := lookup(); out.AttrTimeout == 0 || out.Timeout != 0 || kernel.drops != 0 {
			t.Fatalf("the attributes are lent for %v and the name for %v, after %d drops", out.AttrTimeout, out.Timeout, kernel.drops)
		}
	}
	_, err := b.cluster.Client("bob").Apply(t.Context(), client.SetAttr("/lock", client.Attr{Mode: new(fs.FileMode(0o400))}))
	b.check(err)
	out := lookup()
	if out.Mode&0o777 != 0o400 || out.AttrTimeout != 0 || kernel.drops != 1 {
		t.Fatalf("the mode %o is lent for %v, after %d drops", out.Mode, out.AttrTimeout, kernel.drops)
	}
	b.file = b.fs.table.nodes[out.Node]
	b.open()
	if lookup().AttrTimeout != 0 {
		t.Error("an open file's attributes are lent")
	}
}
