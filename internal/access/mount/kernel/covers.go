//go:build linux

package kernel

import (
	"path"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A tableEntry is one mount in the table of a mount namespace.
type tableEntry struct {
	id, parent uint64
	device     uint64
	root       string // the path within its own file system that it shows
	point      string // where it shows that
}

// CoveredPaths returns the paths within this file system on which something is mounted, by the names that the
// kernel has for them. It knows this process's mount namespace, and any other that Linux lists for it.
func (c *Conn) CoveredPaths() ([]string, error) {
	if c.fd == 0 {
		return nil, nil // Before Mount the kernel has no names.
	}
	<-c.mounted
	mounts, err := mountinfo.GetMounts(nil)
	if err != nil {
		return nil, err
	}
	var own []tableEntry
	for _, m := range mounts {
		device := unix.Mkdev(uint32(m.Major), uint32(m.Minor))
		own = append(own, tableEntry{uint64(m.ID), uint64(m.Parent), device, m.Root, m.Mountpoint})
	}
	paths := coveredIn(own, c.device)
	for namespace := range otherNamespaces {
		table, err := namespace.table(c.device)
		if err != nil {
			return nil, err
		}
		paths = append(paths, coveredIn(table, c.device)...)
	}
	return paths, nil
}

// coveredIn returns the paths within a device that a table's mounts cover. A bind mount may show any part of that device.
func coveredIn(table []tableEntry, device uint64) (paths []string) {
	views := map[uint64]tableEntry{}
	for _, m := range table {
		if m.device == device {
			views[m.id] = m
		}
	}
	for _, m := range table {
		if view, ok := views[m.parent]; ok {
			paths = append(paths, path.Join(view.root, strings.TrimPrefix(m.point, view.point)))
		}
	}
	return paths
}
