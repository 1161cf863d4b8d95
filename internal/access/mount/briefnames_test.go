//go:build linux

package mount_test

import (
	"fmt"
	"os"
	"testing"

	"forkguard.dev/forkguard/client"
)

func TestNoNameThatTheKernelKeepsOutlastsItsLease(t *testing.T) {
	cluster := startCluster(t)
	a := mountAs(t, cluster, "alice", modes["build"])
	for round := range 10 {
		top := fmt.Sprint("/", round)
		check(t, os.MkdirAll(a+top+"/out", 0o755))
		for i := range 5 {
			write(t, fmt.Sprint(a, top, "/out/", i), "object")
			check(t, fsync(a+top+"/out"))
		}
		_, err := cluster.Client("bob").Apply(t.Context(), client.Rename(top+"/out", top+"/old"), client.Write(top+"/out", nil, client.Attr{}))
		check(t, err)
		write(t, a+"/marker", top) // An update ends any stale view.

		write(t, a+top+"/out", "file") // The kernel would refuse this for a directory, with no request.
		wantFile(t, a+top+"/old/0", "object")
	}
}
