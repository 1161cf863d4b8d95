//go:build linux

package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

func TestAFIFOThatIsGivenContentsIsAFileForGood(t *testing.T) {
	cluster := startCluster(t)
	root := mountAs(t, cluster, "alice", mount.Options{})
	wantRegular := func(text string) {
		t.Helper()
		if mode := lstat(t, root+"/f").Mode; mode&unix.S_IFMT != unix.S_IFREG {
			t.Fatalf("the file has mode %o", mode)
		}
		wantFile(t, root+"/f", text)
	}
	check(t, unix.Mkfifo(root+"/f", 0o644))
	_, err := cluster.Client("bob").WriteFile(t.Context(), "/f", []byte("text"))
	check(t, err)
	wantRegular("text")
	check(t, os.Truncate(root+"/f", 0))
	wantRegular("")
}
