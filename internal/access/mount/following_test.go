//go:build linux

package mount

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/sys/elapsed"
)

func TestAStaleViewAgesWhileTheMachineSleeps(t *testing.T) {
	b := newLockBench(t)
	f := newFileSystem(t.Context(), b.cluster.Client("carol"), Options{Stale: maxAge})
	stat := func() error {
		return f.enter(t.Context(), 1, func() error {
			_, err := f.source().stat(t.Context(), "/later", false)
			return err
		})
	}
	f.snapshot.expectReads()
	if err := stat(); !isMissing(err) {
		t.Fatal(err)
	}
	_, err := b.cluster.Client("bob").WriteFile(t.Context(), "/later", nil)
	b.check(err)
	elapsed.Skip(maxAge + time.Second)
	b.check(stat())
}
