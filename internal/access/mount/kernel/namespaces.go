//go:build linux

package kernel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/sys/proc"
)

// This file finds the covers that containers have made. From 6.12 on, Linux lists the mount namespaces to root
// outside any container. Any other mount reads the tables of the processes that it can see. Two rules hold:
//
//   - What Linux refuses to show, or has unmounted meanwhile, is left out. Otherwise lookups would fail for good.
//   - A lack of memory or descriptors is an error. Otherwise a cover would go that could have been kept.
//
// See journal/reading-the-mount-tables-of-containers.md.

// These are missing from package unix. See ioctl_nsfs(2), listmount(2) and statmount(2).
const (
	nextNamespace     = unix.NS_GET_MNTNS_ID&^0xff00ff | 16<<16 | 11 // NS_MNT_GET_NEXT: the same kind of ioctl, with its own size and number
	previousNamespace = nextNamespace + 1                            // NS_MNT_GET_PREV

	wholeNamespace mountID = math.MaxUint64 // LSMT_ROOT

	statNumbers = 0x03 // STATMOUNT_SB_BASIC and STATMOUNT_MNT_BASIC
	statPaths   = 0x18 // STATMOUNT_MNT_ROOT and STATMOUNT_MNT_POINT
)

// mountDevices has the device that each mount shows. That never changes, and listmount never gives an id to a second mount.
type mountDevices map[mountID]uint64

// coveredElsewhere returns the paths that are covered in other namespaces.
func (c *Conn) coveredElsewhere() (paths []string, err error) {
	if !listsNamespaces() {
		return c.coveredForProcesses()
	}
	known, _ := c.otherMounts.Load().(mountDevices)
	seen := make(mountDevices, len(known))
	err = visitOtherNamespaces(func(ns namespace) error {
		ids, err := ns.mountsBelow(wholeNamespace)
		if err != nil {
			return err
		}
		for _, id := range ids {
			device, ok := known[id]
			if !ok {
				m, err := ns.describe(id, statNumbers)
				if isShortage(err) {
					return err
				} else if err != nil {
					continue
				}
				device = m.device
			}
			seen[id] = device
			if device == c.device {
				table, err := ns.steadyTable(id)
				if err != nil {
					return err
				}
				paths = append(paths, coveredIn(table, c.device)...)
			}
		}
		return nil
	})
	c.otherMounts.Store(seen)
	return paths, os.NewSyscallError("reading the tables of mounts", err)
}

// listsNamespaces reports whether Linux shows this process the list. Where that cannot be asked, it is taken not to.
func listsNamespaces() bool {
	fd, err := unix.Open("/proc/self/ns/mnt", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	next, _, err := stepNamespace(fd, nextNamespace)
	if err == nil {
		unix.Close(next)
	}
	return err == nil || err == unix.ENOENT
}

// coveredForProcesses returns the paths that are covered for any process in sight.
func (c *Conn) coveredForProcesses() (paths []string, err error) {
	ids, err := proc.Processes()
	seen := map[string]bool{viewOf(proc.Self().ID): true}
	othersMayEnter := slices.Contains(c.options, "allow_other")
	for _, id := range ids {
		view := viewOf(id)
		if isStranger := view == ""; isStranger && !othersMayEnter || !isStranger && seen[view] {
			continue
		}
		table, err := readTable(fmt.Sprintf("/proc/%d/mountinfo", id))
		if isShortage(err) {
			return nil, err
		}
		seen[view] = err == nil // It may have ended meanwhile.
		paths = append(paths, coveredIn(table, c.device)...)
	}
	return paths, onlyShortage(err)
}

// viewOf returns what all processes with one table of mounts have in common, or "" for another user's.
func viewOf(process uint32) string {
	namespace, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", process))
	root, _ := os.Readlink(fmt.Sprintf("/proc/%d/root", process))
	return namespace + root
}

func isShortage(err error) bool {
	return errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE)
}

// onlyShortage returns nil for any other error.
func onlyShortage(err error) error {
	if isShortage(err) {
		return err
	}
	return nil
}

// A namespace is the id of a mount namespace.
type namespace uint64

// visitOtherNamespaces visits those on both sides of this process's own in the kernel's list.
func visitOtherNamespaces(visit func(namespace) error) error {
	if err := visitNamespaces(previousNamespace, visit); err != nil {
		return err
	}
	return visitNamespaces(nextNamespace, visit)
}

func visitNamespaces(direction uintptr, visit func(namespace) error) error {
	fd, err := unix.Open("/proc/self/ns/mnt", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return onlyShortage(err)
	}
	defer func() { unix.Close(fd) }()
	for {
		next, id, err := stepNamespace(fd, direction)
		if err != nil {
			return onlyShortage(err)
		}
		unix.Close(fd)
		fd = next // It keeps the namespace in the list.
		if err := visit(id); err != nil {
			return err
		}
	}
}

// stepNamespace opens the neighbour of a namespace in the kernel's list.
func stepNamespace(fd int, direction uintptr) (next int, id namespace, err error) {
	var info struct { // mnt_ns_info
		_  [2]uint32
		id namespace
	}
	opened, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), direction, uintptr(unsafe.Pointer(&info)))
	if errno != 0 {
		return 0, 0, errno
	}
	return int(opened), info.id, nil
}

// steadyTable reads a table until two readings agree. Each mount takes a call of its own, and paths
// from before a rename or a pivot_root do not fit those from after it.
func (ns namespace) steadyTable(top mountID) ([]tableEntry, error) {
	var last []tableEntry
	for {
		table, err := ns.table(top)
		if err != nil || slices.Equal(table, last) {
			return table, err
		}
		last = table
	}
}

// table returns a mount and all below it, or nothing if there are none below it.
func (ns namespace) table(top mountID) (table []tableEntry, err error) {
	ids, err := ns.mountsBelow(top)
	if len(ids) == 0 {
		return nil, err
	}
	for _, id := range append(ids, top) {
		m, err := ns.describe(id, statNumbers|statPaths)
		if isShortage(err) {
			return nil, err
		} else if err == nil {
			table = append(table, m)
		}
	}
	return table, nil
}

func (ns namespace) mountsBelow(top mountID) (ids []mountID, err error) {
	var batch [256]mountID
	request := mountRequest{mount: top, namespace: ns}
	for {
		n, err := ask(unix.SYS_LISTMOUNT, request, batch[:])
		if err != nil {
			return nil, onlyShortage(err)
		}
		ids = append(ids, batch[:n]...)
		if n < len(batch) {
			return ids, nil
		}
		request.parameter = uint64(batch[n-1])
	}
}

func (ns namespace) describe(id mountID, fields uint64) (tableEntry, error) {
	request := mountRequest{mount: id, parameter: fields, namespace: ns}
	for size := 1024; ; size *= 2 {
		answer := make([]byte, size)
		if _, err := ask(unix.SYS_STATMOUNT, request, answer); err == nil {
			return decodeStatmount(answer), nil
		} else if err != unix.EOVERFLOW {
			return tableEntry{}, err
		}
	}
}

// A mountRequest is a struct mnt_id_req.
type mountRequest struct {
	size, _   uint32
	mount     mountID
	parameter uint64 // the id after which to list, or the fields to describe
	namespace namespace
}

// ask makes a listmount or a statmount call.
func ask[T mountID | byte](call uintptr, request mountRequest, answer []T) (int, error) {
	request.size = unix.MNT_ID_REQ_SIZE_VER1
	n, _, errno := unix.Syscall6(call, uintptr(unsafe.Pointer(&request)), uintptr(unsafe.Pointer(&answer[0])), uintptr(len(answer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func decodeStatmount(answer []byte) tableEntry {
	const major, minor, id, parent, root, point, texts = 16, 20, 40, 48, 104, 108, 512 // offsets in struct statmount
	order := binary.NativeEndian
	text := func(field int) string { return unix.ByteSliceToString(answer[texts+order.Uint32(answer[field:]):]) }
	return tableEntry{
		id:     mountID(order.Uint64(answer[id:])),
		parent: mountID(order.Uint64(answer[parent:])),
		device: unix.Mkdev(order.Uint32(answer[major:]), order.Uint32(answer[minor:])),
		root:   text(root),
		point:  text(point),
	}
}
