package node

import (
	"fmt"

	"forkguard.dev/forkguard/internal/sys/diskspace"
)

// disk returns the size of the disk that holds the node's data, and how much of
// it is free. Both are 0 if that cannot be found out.
func (n *Node) disk() (total, free uint64) {
	available, size := diskspace.Of(n.config.DataDir)
	return uint64(size), uint64(available)
}

// allDisks adds the further disks that work.
func (n *Node) allDisks() (total, free uint64) {
	total, free = n.disk()
	for _, d := range n.blocks.Stats().Disks {
		total, free = total+uint64(d.Size), free+uint64(d.Free)
	}
	return total, free
}

// disksOut describes the first disk that is out, if any is.
func (s Stats) disksOut() (text string) {
	for _, d := range s.Blocks.Disks {
		if d.Trouble != nil && text != "" {
			return text + "; so are more"
		}
		if d.Trouble != nil {
			text = fmt.Sprintf("its disk %.200s is out (%.400v)", d.Folder, d.Trouble)
		}
	}
	if text != "" && s.Blocks.Refilling {
		return text + ", and its blocks have yet to be replaced, so replace no other disk for now"
	}
	return text
}
