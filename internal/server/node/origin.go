package node

import (
	"errors"
	"io/fs"
	"os"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
	"forkguard.dev/forkguard/internal/server/rebuild"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// takenOverFile has an origin besides the cluster's whose further disks go with this data: that which
// the node drew for its own restore before it took a sibling's id, or that of a history which it left by Rejoin.
const takenOverFile = "disks.origin"

func codeOrigin(origin *disks.Origin) codec.Value {
	return codec.Func(func(c *codec.Coder) { codec.Uint(c, origin) })
}

func takeOverDisks(path string, origin disks.Origin) error {
	return durable.WriteFile(path, seal(codeOrigin(&origin)))
}

// takenOver leaves out what it cannot read, which can only keep a disk out of use.
func (n *Node) takenOver() []disks.Origin {
	var origin disks.Origin
	data, err := os.ReadFile(n.path(takenOverFile))
	if err != nil || unseal(data, codeOrigin(&origin)) != nil {
		return nil
	}
	return []disks.Origin{origin}
}

// takeOverOwnDisks is for a node that is about to forget its cluster.
func (n *Node) takeOverOwnDisks() error {
	if !n.has("log") { // it has no history, or has been here before
		return nil
	}
	var own rebuild.Cluster
	data, err := os.ReadFile(n.path(clusterFile))
	if !errors.Is(err, fs.ErrNotExist) && unseal(data, &own) != nil {
		return nil
	}
	return takeOverDisks(n.path(takenOverFile), disks.Origin(own.Origin))
}
