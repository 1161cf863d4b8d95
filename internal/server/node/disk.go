package node

import "forkguard.dev/forkguard/internal/sys/diskspace"

// disk returns the size of the disk that holds the node's data, and how much of
// it is free. Both are 0 if that cannot be found out.
func (n *Node) disk() (total, free uint64) {
	available, size := diskspace.Of(n.config.DataDir)
	return uint64(size), uint64(available)
}
