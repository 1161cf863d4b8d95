//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"os"
	"path"
	"sync"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
)

// Files that are closed together share updates. Each must have its own outcome,
// and its own ID, or a later write would not find it.
func TestSharedUpdatesKeepFilesApart(t *testing.T) {
	cluster := startCluster(t)
	root, bob := mountAs(t, cluster, "alice", mount.Options{}), cluster.Client("bob")
	// The kernel releases a file some time after its close. The last round leaves time for that,
	// or the mount would end by reporting a doomed file as still open.
	for round, doomed := range []int{-1, 7, 20, -1} {
		files := make([]*os.File, 24)
		name := func(i int) string { return fmt.Sprint("/", round, "-", i, "/f") }
		for i := range files {
			check(t, os.Mkdir(root+path.Dir(name(i)), 0o755))
			files[i] = open(t, root+name(i), os.O_WRONLY|os.O_CREATE)
			if i == doomed {
				_, err := bob.Apply(t.Context(), client.Rmdir(path.Dir(name(i))))
				check(t, err)
			}
		}
		var group sync.WaitGroup
		for i, f := range files {
			group.Go(func() {
				err := f.Sync()
				if i == doomed && errors.Is(err, syscall.ENOENT) {
					f.Close()
					return
				}
				_, errWrite := f.WriteString(name(i))
				errClose := f.Close()
				data, _, errRead := bob.ReadFile(t.Context(), name(i))
				if err := errors.Join(err, errWrite, errClose, errRead); err != nil || string(data) != name(i) {
					t.Errorf("%s holds %q: %v", name(i), data, err)
				}
			})
		}
		group.Wait()
	}
}
