//go:build linux

package kernel

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// DeclinesAppending reports whether the thread, which waits for a write, has asked with
// RWF_NOAPPEND that it go to its offset. The kernel's request does not say so. The answer
// is no for io_uring, and if this process may not trace the thread.
func (t Thread) DeclinesAppending() bool {
	const arguments = 6
	fields := t.systemCall()
	if len(fields) <= arguments {
		return false
	}
	argument := func(number int) uint64 {
		value, _ := strconv.ParseUint(fields[number], 0, 64)
		return value
	}
	switch fields[0] {
	case strconv.Itoa(unix.SYS_PWRITEV2):
		return argument(6)&unix.RWF_NOAPPEND != 0
	case strconv.Itoa(unix.SYS_IO_SUBMIT):
		return t.submitsNoAppends(argument(3), argument(2))
	}
	return false
}

// An iocb is the start of a request to io_submit (linux/aio_abi.h).
type iocb struct {
	_           uint64
	KeyAndFlags uint64 // The flags are its upper half, in either byte order.
	Operation   uint16
}

// submitsNoAppends reports whether every write in a list of requests to io_submit has
// RWF_NOAPPEND. Nothing says which of them is being served.
func (t Thread) submitsNoAppends(list, count uint64) bool {
	const (
		opWrite     = 1
		opWriteMany = 8
		longestList = 1024
	)
	if strconv.IntSize != 64 || count > longestList {
		return false
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", t))
	if err != nil {
		return false
	}
	defer memory.Close()
	read := func(address uint64, into any) bool {
		section := io.NewSectionReader(memory, int64(address), int64(binary.Size(into)))
		return binary.Read(section, binary.NativeEndian, into) == nil
	}
	addresses := make([]uint64, count)
	if !read(list, addresses) {
		return false
	}
	found := false
	for _, address := range addresses {
		var request iocb
		if !read(address, &request) {
			return false
		}
		if request.Operation != opWrite && request.Operation != opWriteMany {
			continue
		}
		if request.KeyAndFlags>>32&unix.RWF_NOAPPEND == 0 {
			return false
		}
		found = true
	}
	return found
}
