//go:build linux

package kernel

import (
	"encoding/binary"
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file asks Linux for the mount tables of containers. See listmount(2) and statmount(2), which x/sys does not wrap.

const (
	nextNamespace     = 0x8010b70b // NS_MNT_GET_NEXT
	previousNamespace = 0x8010b70c // NS_MNT_GET_PREV

	statNumbers = 0x03 // STATMOUNT_SB_BASIC and STATMOUNT_MNT_BASIC
	statPaths   = 0x18 // STATMOUNT_MNT_ROOT and STATMOUNT_MNT_POINT
)

// A namespace is the ID of a mount namespace.
type namespace uint64

// otherNamespaces yields the mount namespaces but this process's own. Linux lists them from 6.12 on, and only
// for root outside any container. A refusal ends the list as its last entry does.
func otherNamespaces(yield func(namespace) bool) {
	for _, direction := range []uintptr{nextNamespace, previousNamespace} {
		fd, err := unix.Open("/proc/thread-self/ns/mnt", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return
		}
		for {
			var info struct { // mnt_ns_info
				_  [2]uint32
				id namespace
			}
			next, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), direction, uintptr(unsafe.Pointer(&info)))
			unix.Close(fd)
			if errno != 0 {
				break
			}
			fd = int(next) // This keeps the namespace in being.
			if !yield(info.id) {
				unix.Close(fd)
				return
			}
		}
	}
}

// A mountRequest is a struct mnt_id_req.
type mountRequest struct {
	size, _          uint32
	mount, parameter uint64
	namespace        namespace
}

// ask makes a listmount or a statmount call.
func ask[T uint64 | byte](call uintptr, request mountRequest, answer []T) (int, error) {
	request.size = unix.MNT_ID_REQ_SIZE_VER1
	n, _, errno := unix.Syscall6(call, uintptr(unsafe.Pointer(&request)), uintptr(unsafe.Pointer(&answer[0])), uintptr(len(answer)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// table returns the mounts of a device, and those that stand on them.
func (ns namespace) table(device uint64) ([]tableEntry, error) {
	ids, err := ns.list()
	if err != nil {
		return nil, err
	}
	all, err := ns.describe(ids, statNumbers)
	if err != nil {
		return nil, err
	}
	isView := map[uint64]bool{}
	for _, m := range all {
		isView[m.id] = m.device == device
	}
	var wanted []uint64
	for _, m := range all {
		if isView[m.id] || isView[m.parent] {
			wanted = append(wanted, m.id)
		}
	}
	return ns.describe(wanted, statNumbers|statPaths)
}

func (ns namespace) list() (ids []uint64, err error) {
	request := mountRequest{mount: math.MaxUint64, namespace: ns} // LSMT_ROOT
	for batch := make([]uint64, 256); ; request.parameter = ids[len(ids)-1] {
		n, err := ask(unix.SYS_LISTMOUNT, request, batch)
		if err != nil && err != unix.ENOENT { // A namespace may have no root.
			return nil, os.NewSyscallError("listmount", err)
		}
		ids = append(ids, batch[:n]...)
		if n < len(batch) {
			return ids, nil
		}
	}
}

// describe leaves out the mounts that have gone meanwhile.
func (ns namespace) describe(ids []uint64, fields uint64) (table []tableEntry, err error) {
	answer := make([]byte, 1024)
	for _, id := range ids {
		request := mountRequest{mount: id, parameter: fields, namespace: ns}
		_, err := ask(unix.SYS_STATMOUNT, request, answer)
		for err == unix.EOVERFLOW {
			answer = make([]byte, 2*len(answer))
			_, err = ask(unix.SYS_STATMOUNT, request, answer)
		}
		if err == nil {
			table = append(table, decodeStatmount(answer))
		} else if err != unix.ENOENT {
			return nil, os.NewSyscallError("statmount", err)
		}
	}
	return table, nil
}

func decodeStatmount(answer []byte) tableEntry {
	const major, minor, id, parent, root, point, texts = 16, 20, 40, 48, 104, 108, 512 // offsets in struct statmount
	order := binary.NativeEndian
	text := func(field int) string { return unix.ByteSliceToString(answer[texts+order.Uint32(answer[field:]):]) }
	return tableEntry{
		id:     order.Uint64(answer[id:]),
		parent: order.Uint64(answer[parent:]),
		device: unix.Mkdev(order.Uint32(answer[major:]), order.Uint32(answer[minor:])),
		root:   text(root),
		point:  text(point),
	}
}
