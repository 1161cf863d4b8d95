//go:build linux

package kernel

import (
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/sys/proc"
)

// The watchdog may be killed with its mount. Whoever waits for the home then does its work. That may be a command which cannot
// see the mount's process, so the kernel marks the death in the home. See journal/bugs/a-killed-mount-hangs-on-its-own-guest.md.

const (
	// connectionName is a file in the home. It holds a robust futex, and then a connection as JSON.
	connectionName = "connection"
	futexSize      = 4
	// ownerDied is what the kernel makes of a robust futex when the thread whose number it has ends.
	ownerDied = 0x40000000
)

type connection struct {
	Boot   string
	Device uint64
	Inode  uint64 // of the file that aborts it. The next mount of any kind may get the same Device.
}

// A robustList is the struct robust_list_head of linux/futex.h.
type robustList struct {
	next    *robustList
	offset  int
	pending *byte // a futex that counts as held, though the list is empty
}

func inodeOf(file *os.File) uint64 {
	var stat unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &stat) // It is open, and in memory.
	return stat.Ino
}

// recordConnection lets AbortKilled abort c if the caller's thread ends before it has called withdraw. The caller has locked its thread.
func recordConnection(home string, c connection) (withdraw func(), err error) {
	if home == "" {
		return func() {}, nil
	}
	path := filepath.Join(home, connectionName)
	os.Remove(path) // An earlier mount's death must not mark this record. If it stays, the next step fails.
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	owner := binary.NativeEndian.AppendUint32(nil, uint32(unix.Gettid()))
	text, _ := json.Marshal(c) // It has only numbers and a string.
	if _, err := file.Write(append(owner, text...)); err != nil {
		return nil, err
	}
	futex, err := unix.Mmap(int(file.Fd()), 0, futexSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	list := &robustList{pending: &futex[0]}
	list.next = list
	var pinner runtime.Pinner
	pinner.Pin(list)
	setRobustList(list)
	return func() {
		setRobustList(nil)
		pinner.Unpin()
		unix.Munmap(futex)
	}, nil
}

func setRobustList(list *robustList) {
	unix.Syscall(unix.SYS_SET_ROBUST_LIST, uintptr(unsafe.Pointer(list)), unsafe.Sizeof(*list), 0) // If it fails, no death is marked.
}

// AbortKilled aborts the connection of a home's mount, if that has been killed and has yet to end.
func AbortKilled(home string) {
	data, _ := os.ReadFile(filepath.Join(home, connectionName)) // Mostly there is none.
	hasDied := len(data) > futexSize && binary.NativeEndian.Uint32(data) == ownerDied
	var c connection
	if !hasDied || json.Unmarshal(data[futexSize:], &c) != nil || c.Boot != proc.OwnSight().Boot {
		return
	}
	abort, err := openAbort(c.Device)
	if err != nil {
		return
	}
	defer abort.Close()
	if inodeOf(abort) == c.Inode {
		_, _ = abort.WriteString("1") // If it fails, the wait goes on.
	}
}
