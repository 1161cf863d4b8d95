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
func (t Thread) DeclinesAppending() bool { return t.writesWith(unix.RWF_NOAPPEND) }

// AsksToAppend is like DeclinesAppending, for RWF_APPEND.
func (t Thread) AsksToAppend() bool { return t.writesWith(unix.RWF_APPEND) }

func (t Thread) writesWith(flag uint64) bool {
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
		return argument(6)&flag != 0
	case strconv.Itoa(unix.SYS_IO_SUBMIT):
		return t.submitsWith(flag, argument(3), argument(2))
	}
	return false
}

// An iocb is the start of a request to io_submit (linux/aio_abi.h).
type iocb struct {
	_           uint64
	KeyAndFlags uint64 // The flags are its upper half, in either byte order.
	Operation   uint16
}

// submitsWith reports whether every write in a list of requests to io_submit has
// a flag. Nothing says which of them is being served.
func (t Thread) submitsWith(flag, list, count uint64) bool {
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
		if request.KeyAndFlags>>32&flag == 0 {
			return false
		}
		found = true
	}
	return found
}
