//go:build linux

package kernel

import (
	"errors"
	"io/fs"
	"path"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// CoveredPaths returns the paths within this file system on which something is mounted in this
// process's mount namespace, by the names that the kernel has for them.
func (c *Conn) CoveredPaths() (paths []string, err error) {
	if c.fd == 0 {
		return nil, nil // Before Mount the kernel has no names.
	}
	<-c.mounted
	mounts, err := mountinfo.GetMounts(nil)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // There is no table without /proc.
	}
	views := map[int]*mountinfo.Info{} // A bind mount may show any part of this file system.
	for _, m := range mounts {
		if unix.Mkdev(uint32(m.Major), uint32(m.Minor)) == c.device {
			views[m.ID] = m
		}
	}
	for _, m := range mounts {
		if view := views[m.Parent]; view != nil {
			paths = append(paths, path.Join(view.Root, strings.TrimPrefix(m.Mountpoint, view.Mountpoint)))
		}
	}
	return paths, err
}
