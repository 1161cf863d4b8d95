package node

import "syscall"

// disk returns the size of the disk that holds the node's data, and how much of
// it is free. Both are 0 if that cannot be found out.
func (n *Node) disk() (total, free uint64) {
	var s syscall.Statfs_t
	if syscall.Statfs(n.config.DataDir, &s) != nil {
		return 0, 0
	}
	return uint64(s.Blocks) * uint64(s.Bsize), uint64(s.Bavail) * uint64(s.Bsize)
}
