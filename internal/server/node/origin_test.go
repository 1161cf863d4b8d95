package node

import (
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
	"forkguard.dev/forkguard/internal/server/rebuild"
)

func TestARestoredNodeKeepsItsDisksThroughAnyChangesOfID(t *testing.T) {
	restore := func() rebuild.Cluster { return rebuild.RestoredCluster(format.Head{Size: 2}, rebuild.Cluster{}) }
	for _, first := range []rebuild.Cluster{restore(), {ID: restore().ID}} { // the second is an earlier release's
		n := &Node{config: Config{DataDir: t.TempDir()}, cluster: first}
		var had []disks.Origin
		for range 3 {
			had = append(had, disks.Origin(n.cluster.Origin))
			fx.Must(0, n.enterSibling(restore().ID))
			fx.Must(0, n.readCluster())
		}
		if taken := takenOver(n.config.DataDir); !slices.Equal(taken, slices.Compact(had)) || (n.cluster.Origin == 0) != (first.Origin == 0) {
			t.Errorf("it has had the origins %v, has %v, and takes over %v", had, n.cluster.Origin, taken)
		}
	}
}
