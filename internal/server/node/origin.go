package node

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
	"forkguard.dev/forkguard/internal/server/rebuild"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// takenOverFile has the origins, besides the cluster's, whose further disks go with this data. A node adds its present one whenever
// it changes its cluster and keeps its blocks: for a sibling's id, for a rebuild that goes on from its history, and in a Rejoin.
// It keeps them all, since a disk may have been out meanwhile.
const takenOverFile = "disks.origin"

func codeOrigins(origins *[]disks.Origin) codec.Value {
	return codec.Func(func(c *codec.Coder) { codec.Each(c, origins, math.MaxUint16, codec.Uint) })
}

func takeOverDisks(data string, of rebuild.Cluster) error {
	origins := takenOver(data)
	if slices.Contains(origins, disks.Origin(of.Origin)) {
		return nil
	}
	origins = append(origins, disks.Origin(of.Origin))
	return durable.WriteFile(filepath.Join(data, takenOverFile), seal(codeOrigins(&origins)))
}

// takenOver leaves out what it cannot read, which can only keep a disk out of use.
func takenOver(data string) (origins []disks.Origin) {
	sealed, err := os.ReadFile(filepath.Join(data, takenOverFile))
	if err != nil || unseal(sealed, codeOrigins(&origins)) != nil {
		return nil
	}
	return origins
}

// takeOverOwnDisks is for a node that is about to forget its cluster, and has not read that.
func (n *Node) takeOverOwnDisks() error {
	if !n.has("log") { // it has no history, or has been here before
		return nil
	}
	var own rebuild.Cluster
	data, err := os.ReadFile(n.path(clusterFile))
	if !errors.Is(err, fs.ErrNotExist) && unseal(data, &own) != nil {
		return nil
	}
	return takeOverDisks(n.config.DataDir, own)
}
