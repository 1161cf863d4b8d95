//go:build linux

package kernel

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/sys/proc"
)

// startRingWorker has io_uring make a worker for this thread, by a request that does nothing. The numbers are from linux/io_uring.h.
func startRingWorker(t *testing.T) {
	const (
		tailInParams = 11
		entriesAt    = 0x10000000
		flagsInEntry = 1
		async        = 1 << 4
	)
	var params [30]uint32
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&params)), 0)
	if errno != 0 {
		t.Skip("no io_uring: ", errno)
	}
	t.Cleanup(func() { unix.Close(int(ring)) })
	page := func(offset int64) []byte {
		memory, err := unix.Mmap(int(ring), offset, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			t.Skip("no io_uring: ", err)
		}
		t.Cleanup(func() { unix.Munmap(memory) })
		return memory
	}
	page(entriesAt)[flagsInEntry] = async
	*(*uint32)(unsafe.Pointer(&page(0)[params[tailInParams]])) = 1
	if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, 1, 0, 0, 0, 0); errno != 0 {
		t.Skip("no io_uring: ", errno)
	}
}

func TestTheCallOfARingsWorkerIsNotKnown(t *testing.T) {
	runtime.LockOSThread()
	startRingWorker(t)
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		threads, _ := os.ReadDir("/proc/self/task") // If that fails, none is found.
		for _, entry := range threads {
			id, _ := strconv.Atoi(entry.Name())
			if worker := proc.Thread(id); strings.HasPrefix(worker.Status()["Name"], "iou-wrk") {
				if c, known := worker.Call(5 * time.Second); known {
					t.Errorf("it is taken to be in call %d", c.Number)
				}
				return
			}
		}
	}
	t.Skip("this kernel's workers are no threads")
}
