//go:build linux

package mount_test

import (
	"math"
	"os"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
)

func TestAnEntryWithAnImpossibleOwnerCanBeRemoved(t *testing.T) {
	cluster := startCluster(t)
	impossible := new(uint32(math.MaxUint32))
	_, err := cluster.Client("bob").Apply(t.Context(),
		client.Write("/user", nil, client.Attr{UID: impossible}), client.Write("/group", nil, client.Attr{GID: impossible}))
	check(t, err)
	dir := mountAs(t, cluster, "alice", mount.Options{})
	check(t, os.Remove(dir+"/user"))
	check(t, os.Remove(dir+"/group"))
}
