//go:build linux

package kernel

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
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
	_           [6]byte
	Address     uint64 // of the buffer, or of an array of iovecs
	Count       uint64 // of bytes, or of iovecs
}

// These are the operations of an iocb that write.
const (
	opWrite     = 1
	opWriteMany = 8
)

// submitsWith reports whether every write in a list of requests to io_submit has
// a flag. Nothing says which of them is being served.
func (t Thread) submitsWith(flag, list, count uint64) bool {
	writes := t.submittedWrites(list, count)
	lacksFlag := func(request iocb) bool { return request.KeyAndFlags>>32&flag == 0 }
	return len(writes) > 0 && !slices.ContainsFunc(writes, lacksFlag)
}

// submittedWrites returns the writes in a list of requests to io_submit, or nil if that cannot be read.
func (t Thread) submittedWrites(list, count uint64) (writes []iocb) {
	const longestList = 1024
	if strconv.IntSize != 64 || count > longestList {
		return nil
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", t))
	if err != nil {
		return nil
	}
	defer memory.Close()
	read := func(address uint64, into any) bool {
		section := io.NewSectionReader(memory, int64(address), int64(binary.Size(into)))
		return binary.Read(section, binary.NativeEndian, into) == nil
	}
	addresses := make([]uint64, count)
	if !read(list, addresses) {
		return nil
	}
	for _, address := range addresses {
		var request iocb
		if !read(address, &request) {
			return nil
		}
		if request.Operation == opWrite || request.Operation == opWriteMany {
			writes = append(writes, request)
		}
	}
	return writes
}
