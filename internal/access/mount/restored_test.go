//go:build linux

package mount_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/access/mount"
)

func TestARestoredDirectoryHasAnotherInodeNumberThanTheOneThatWasMovedAside(t *testing.T) {
	cluster := startCluster(t)
	root := mountAs(t, cluster, "alice", mount.Options{Writeback: true})
	run(t, root, "mkdir d; sync .")
	before, err := cluster.Client("bob").View(t.Context())
	check(t, err)
	run(t, root, "mv d aside; sync .")
	check(t, before.Restore(t.Context(), "/d", nil))
	if number := lstat(t, root+"/d").Ino; number == lstat(t, root+"/aside").Ino {
		t.Fatalf("both directories have inode number %d", number)
	}
}
