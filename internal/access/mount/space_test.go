//go:build linux

package mount_test

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

func TestStatfsShowsTheServersDisks(t *testing.T) {
	root := mountAs(t, startCluster(t), "alice", mount.Options{})
	var shown, disk unix.Statfs_t
	check(t, errors.Join(unix.Statfs(root, &shown), unix.Statfs(t.TempDir(), &disk)))
	if got, want := shown.Blocks*uint64(shown.Bsize), disk.Blocks*uint64(disk.Bsize); got != want {
		t.Errorf("the mount has %d bytes, and its only node's disk %d", got, want)
	}
	if shown.Bavail == 0 || shown.Bavail >= shown.Blocks {
		t.Errorf("%d blocks of %d are free", shown.Bavail, shown.Blocks)
	}
}

func TestHolesAreNotCountedAsUsed(t *testing.T) {
	const megabyte = 1 << 20
	cluster := startCluster(t)
	a := mountAs(t, cluster, "alice", mount.Options{})
	b := mountAs(t, cluster, "bob", mount.Options{})
	wantUsed := func(want int64) {
		t.Helper()
		if got := lstat(t, b+"/f").Blocks * 512; got != want {
			t.Fatalf("the file uses %d bytes, want %d", got, want)
		}
	}
	f := open(t, a+"/f", os.O_WRONLY|os.O_CREATE)
	check(t, errors.Join(f.Truncate(100*megabyte), f.Sync()))
	wantUsed(0)
	for _, offset := range []int64{20, 50, 20} {
		_, err := f.WriteAt([]byte(randomText(1, megabyte)), offset*megabyte)
		check(t, errors.Join(err, f.Sync()))
	}
	wantUsed(2 * megabyte)
	check(t, errors.Join(f.Truncate(30*megabyte), f.Close()))
	wantUsed(megabyte)

	// A save that does not come through a mount leaves the record of holes behind.
	_, err := cluster.Client("carol").WriteFile(t.Context(), "/f", []byte(randomText(2, megabyte)))
	check(t, err)
	wantUsed(megabyte)
}
