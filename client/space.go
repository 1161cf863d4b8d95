package client

import (
	"context"

	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// Space is how many bytes of files the servers have room for.
type Space struct{ Total, Free uint64 }

// Space adds up the disks of the active nodes that answer, and divides by the
// number of copies that they keep. It rests on the nodes' word, and does not
// count an object store.
func (c *Client) Space(ctx context.Context) (Space, error) {
	var sum Space
	var active, answered uint64
	for _, node := range c.Nodes(ctx) {
		if NodeState(node.State) != Active {
			continue
		}
		active++
		if node.Up {
			answered++
			sum.Total += node.DiskTotal
			sum.Free += node.DiskFree
		}
	}
	if answered == 0 {
		return Space{}, fail("measure", "free space", ErrNoAnswer)
	}
	copies := min(active, blockrpc.Replicas)
	return Space{Total: sum.Total / copies, Free: min(sum.Free, sum.Total) / copies}, nil
}
