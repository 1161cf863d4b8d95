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

// A Write is what a thread has passed to a system call. The kernel may send it in several
// requests, and does not say so.
type Write struct {
	Length  uint64
	pages   uint64 // of memory, counted for each buffer apart
	buffers []unix.RemoteIovec
}

func (w *Write) add(address, length uint64) {
	if length == 0 {
		return
	}
	page := uint64(os.Getpagesize())
	w.buffers = append(w.buffers, unix.RemoteIovec{Base: uintptr(address), Len: int(length)})
	w.Length += length
	w.pages += (address%page + length + page - 1) / page
}

// FitsOneRequest reports whether the kernel sends all that it will of w at once, if it bypasses the file's pages.
func (w Write) FitsOneRequest() bool { return w.pages <= uint64(maxTransfer/os.Getpagesize()) }

// Write returns the call for which the thread waits. It is empty if this process may not trace the
// thread, and for an asynchronous write unless that is alone in its io_submit and goes through pages.
// The thread does not wait for one that bypasses them, and may be making another call by now.
func (t Thread) Write(throughPages bool) (w Write) {
	const arguments = 3
	fields := t.systemCall()
	if len(fields) <= arguments {
		return w
	}
	address, _ := strconv.ParseUint(fields[2], 0, 64)
	count, _ := strconv.ParseUint(fields[3], 0, 64)
	number, _ := strconv.Atoi(fields[0])
	switch number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		w.add(address, count)
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		return t.vectorWrite(address, count)
	case unix.SYS_IO_SUBMIT:
		if throughPages {
			return t.submittedWrite(count, address) // Its list comes after its count.
		}
	}
	return w
}

// submittedWrite returns the only write in a list of requests to io_submit. It is empty if there are several.
func (t Thread) submittedWrite(list, count uint64) (w Write) {
	writes := t.submittedWrites(list, count)
	if len(writes) != 1 {
		return w
	}
	only := writes[0]
	if only.Operation == opWriteMany {
		return t.vectorWrite(only.Address, only.Count)
	}
	w.add(only.Address, only.Count)
	return w
}

// FaultsAt reports whether the byte at an offset in the thread's write is known to be unreadable.
// Unlike /proc/PID/mem, process_vm_readv obeys the protection of pages.
func (t Thread) FaultsAt(w Write, offset uint64) bool {
	for _, buffer := range w.buffers {
		if offset >= uint64(buffer.Len) {
			offset -= uint64(buffer.Len)
			continue
		}
		faults, _ := askWithin(longestLook, func() (yes, known bool) {
			local := []unix.Iovec{{Base: new(byte), Len: 1}}
			remote := []unix.RemoteIovec{{Base: buffer.Base + uintptr(offset), Len: 1}}
			_, err := unix.ProcessVMReadv(int(t), local, remote, 0)
			return err == unix.EFAULT, true
		})
		return faults
	}
	return false
}

// MayWriteAt reports whether the thread's limit on the size of files lets it write at an offset.
func (t Thread) MayWriteAt(offset uint64) bool {
	var limit unix.Rlimit
	return unix.Prlimit(int(t), unix.RLIMIT_FSIZE, nil, &limit) != nil || offset < limit.Cur
}

// vectorWrite adds up an array of iovecs. The result is empty if that cannot be read.
func (t Thread) vectorWrite(address, count uint64) (w Write) {
	const longestVector = 1024
	if strconv.IntSize != 64 || count > longestVector {
		return w
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", t))
	if err != nil {
		return w
	}
	defer memory.Close()
	vector := make([]struct{ Base, Length uint64 }, count)
	section := io.NewSectionReader(memory, int64(address), int64(binary.Size(vector)))
	if binary.Read(section, binary.NativeEndian, vector) != nil {
		return w
	}
	for _, buffer := range vector {
		w.add(buffer.Base, buffer.Length)
	}
	return w
}
