//go:build linux

package kernel

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/sys/mounttable"
	"forkguard.dev/forkguard/internal/sys/proc"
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
	own, err := c.ownCovers.read(c.device)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // There is no table without /proc.
	}
	if err != nil {
		return nil, err
	}
	elsewhere, err := c.coveredElsewhere()
	return append(own, elsewhere...), err
}

// ownCovers reads this process's table, which may have thousands of other mounts. If none is a cover, it does so again only after a
// mount has come or gone. Covers themselves also move with renames, of which the table gives no notice.
type ownCovers struct {
	mu      sync.Mutex
	table   *os.File // is only polled, or nil
	hadNone bool
}

func (o *ownCovers) read(device uint64) ([]string, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.table == nil {
		// Package os would have its own poller take the notices.
		fd, err := unix.Open(ownTable, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, os.NewSyscallError("open", err)
		}
		o.table = os.NewFile(uintptr(fd), ownTable)
	}
	changes, err := unix.Poll([]unix.PollFd{{Fd: int32(o.table.Fd()), Events: unix.POLLPRI}}, 0)
	if o.hadNone && changes == 0 && err == nil {
		return nil, nil
	}
	mounts, err := readTable(ownTable)
	paths := coveredIn(mounts, device)
	o.hadNone = err == nil && len(paths) == 0
	return paths, err
}

// mountsPerMillisecond sets the rest after a look at the table, so that a large one takes no larger share of the time.
const mountsPerMillisecond = 10

// WatchCovers calls changed with the paths that are covered in this process's namespace,
// whenever a mount comes or goes there, until stop returns. Without /proc it never does.
func (c *Conn) WatchCovers(changed func(paths []string)) (stop func()) {
	table, errTable := unix.Open(ownTable, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if errTable != nil {
		return func() {}
	}
	stopped, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return sync.OnceFunc(func() { unix.Close(table) })
	}
	look := func() (size int) {
		mounts, err := readTable(ownTable)
		if err == nil {
			changed(coveredIn(mounts, c.device))
		}
		return len(mounts)
	}
	var watching sync.WaitGroup
	watching.Go(func() {
		events := []unix.PollFd{{Fd: int32(stopped), Events: unix.POLLIN}, {Fd: int32(table), Events: unix.POLLPRI}}
		for size := look(); events[0].Revents == 0; size = look() {
			unix.Poll(events[:1], size/mountsPerMillisecond)
			unix.Poll(events, -1)
		}
	})
	return sync.OnceFunc(func() {
		unix.Write(stopped, binary.NativeEndian.AppendUint64(nil, 1))
		watching.Wait()
		unix.Close(stopped)
		unix.Close(table)
	})
}

// DeadCovers returns the paths that are still covered in a dead mount on dir.
func DeadCovers(dir string) []string {
	dead, _ := proc.IsOnDeadMount(dir)
	device, err := deviceOf(dir)
	if !dead || err != nil {
		return nil
	}
	mounts, _ := readTable(ownTable) // There is no table without /proc.
	return coveredIn(mounts, device)
}

const ownTable = mounttable.Own

func readTable(name string) (table []tableEntry, err error) {
	mounts, err := mounttable.Read(name)
	for _, m := range mounts {
		device := unix.Mkdev(m.Major, m.Minor)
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
