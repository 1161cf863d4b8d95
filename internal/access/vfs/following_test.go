//go:build linux

package vfs

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/source"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

func TestAStaleViewAgesWhileTheMachineSleeps(t *testing.T) {
	b := newLockBench(t)
	f := newFS(t.Context(), b.cluster.Client("carol"), noKernel{}, Options{Stale: source.MaxAge})
	stat := func() error {
		return f.reader.enter(t.Context(), 1, func() error {
			_, err := f.reader.source().Stat(t.Context(), "/later", false)
			return err
		})
	}
	f.reader.snapshot.ExpectReads()
	if err := stat(); !meta.IsMissing(err) {
		t.Fatal(err)
	}
	_, err := b.cluster.Client("bob").WriteFile(t.Context(), "/later", nil)
	b.check(err)
	elapsed.Skip(source.MaxAge + time.Second)
	b.check(stat())
}
