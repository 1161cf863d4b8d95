//go:build linux

package mount

import (
	"context"
	"iter"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

// unlistable is a tree whose listings time out.
type unlistable struct{ source }

func (unlistable) list(context.Context, string) iter.Seq2[client.Info, error] {
	return failed(context.DeadlineExceeded)
}

func TestARotatedLogIsFoundAfterAListingHasFailed(t *testing.T) {
	b := newLockBench(t)
	b.applyAsBob(client.Rename("/lock", "/rotated"))
	number := inode(&b.file.info)
	if _, err := b.fs.trace(t.Context(), unlistable{b.fs.source()}, b.file, number); err == nil {
		t.Fatal("the log was found without a listing")
	}
	_, err := b.fs.trace(t.Context(), b.fs.source(), b.file, number)
	b.check(err)
}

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
