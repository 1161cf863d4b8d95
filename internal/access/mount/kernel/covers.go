//go:build linux

package kernel

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A mountID names a mount within one table.
type mountID uint64

// A tableEntry is one mount in the table of a mount namespace.
type tableEntry struct {
	id, parent mountID
	device     uint64
	root       string // the path within its own file system that it shows
	point      string // where it shows that
}

// CoveredPaths returns the paths within this file system on which something is mounted, by the names that the
// kernel has for them. It knows this process's mount namespace, and the others that Linux shows it: see namespaces.go.
func (c *Conn) CoveredPaths() ([]string, error) {
	if c.fd == 0 {
		return nil, nil // Before Mount the kernel has no names.
	}
	<-c.mounted
	own, err := readTable("/proc/self/mountinfo")
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // There is no table without /proc.
	}
	if err != nil {
		return nil, err
	}
	elsewhere, err := c.coveredElsewhere()
	return append(coveredIn(own, c.device), elsewhere...), err
}

func readTable(name string) (table []tableEntry, err error) {
	text, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	mounts, err := mountinfo.GetMountsFromReader(bytes.NewReader(text), nil)
	for _, m := range mounts {
		device := unix.Mkdev(uint32(m.Major), uint32(m.Minor))
		table = append(table, tableEntry{mountID(m.ID), mountID(m.Parent), device, m.Root, m.Mountpoint})
	}
	return table, err
}

// coveredIn returns the paths within a device that a table's mounts cover.
func coveredIn(table []tableEntry, device uint64) (paths []string) {
	views := map[mountID]tableEntry{} // A bind mount may show any part of the device.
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
