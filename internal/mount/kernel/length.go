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

// WriteLength returns how many bytes the thread, which waits for a write, has passed to its
// system call. The kernel may send those in several requests, and does not say so. The answer
// is 0 for asynchronous writes, and if this process may not trace the thread.
func (t Thread) WriteLength() uint64 {
	const arguments = 3
	fields := t.systemCall()
	if len(fields) <= arguments {
		return 0
	}
	address, _ := strconv.ParseUint(fields[2], 0, 64)
	count, _ := strconv.ParseUint(fields[3], 0, 64)
	number, _ := strconv.Atoi(fields[0])
	switch number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		return count
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		return t.vectorLength(address, count)
	}
	return 0
}

// vectorLength adds up the lengths in an array of iovecs, or returns 0 if it cannot be read.
func (t Thread) vectorLength(address, count uint64) (total uint64) {
	const longestVector = 1024
	if strconv.IntSize != 64 || count > longestVector {
		return 0
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", t))
	if err != nil {
		return 0
	}
	defer memory.Close()
	vector := make([]struct{ Base, Length uint64 }, count)
	section := io.NewSectionReader(memory, int64(address), int64(binary.Size(vector)))
	if binary.Read(section, binary.NativeEndian, vector) != nil {
		return 0
	}
	for _, buffer := range vector {
		total += buffer.Length
	}
	return total
}
