//go:build linux

package vfs

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
)

// A secret gets into a log that a daemon keeps open. Another machine empties the log, and the old versions are purged.
func TestAppendsArriveAfterTheirLogIsEmptiedAndPurged(t *testing.T) {
	for _, size := range []int{100, 100_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			b := newLockBench(t)
			daemon := b.openToWrite(b.file)
			daemon.Flags = syscall.O_APPEND
			b.write(daemon, strings.Repeat("s", size))
			b.check(b.fs.saver.flush(t.Context(), b.file))

			b.applyAsBob(client.Write("/lock", nil, client.Attr{}))
			admin := b.cluster.Client("alice")
			plan, err := admin.PlanPurge(t.Context(), "/lock")
			b.check(err)
			b.check(admin.Purge(t.Context(), plan))

			daemon.Offset = uint64(size)
			b.write(daemon, "line;")
			b.wantSaved(daemon, "/lock", "line;")
		})
	}
}

func TestAFileIsTruncatedAfterItsOpenVersionIsPurged(t *testing.T) {
	b := newLockBench(t)
	b.saveAsBob("/lock", strings.Repeat("secret", 20_000))
	in := b.openToWrite(b.file)
	b.saveAsBob("/lock", "public text")
	admin := b.cluster.Client("alice")
	plan, err := admin.PlanPurge(t.Context(), "/lock")
	b.check(err)
	b.check(admin.Purge(t.Context(), plan))
	b.wantOK(b.fs.SetAttr(&SetAttrRequest{Request: in.Request, Handle: in.Handle, Size: new(uint64(6))}, new(Attr)))
	b.wantSaved(in, "/lock", "public")
}
