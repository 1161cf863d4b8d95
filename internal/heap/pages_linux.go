package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// In a virtual machine the first touch of a page can cost tens of microseconds,
// and each miss of the page tables' cache several reads of memory.

// HugePages asks for them in so many bytes of the heap that is yet to be used.
// It takes next to no memory.
func HugePages(bytes int) { prepare(bytes, func([]byte) {}) }

// Warm is HugePages that also has the kernel back that memory now, and not in
// the middle of the work.
func Warm(bytes int) {
	prepare(bytes, func(room []byte) {
		for i := 0; i < len(room); i += os.Getpagesize() {
			room[i] = 1
		}
	})
}

// Go clears all of an allocation if any of it was ever used, so the heap is
// taken in parts.
const part = 64 << 20

func prepare(bytes int, use func(room []byte)) {
	var machine syscall.Sysinfo_t
	if syscall.Sysinfo(&machine) != nil {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var using errgroup.Group
	using.SetLimit(8)
	for range min(uint64(bytes), uint64(machine.Totalram)*uint64(machine.Unit)/4) / part {
		room := make([]byte, part)
		syscall.Madvise(room, syscall.MADV_HUGEPAGE) // without them it is only slower
		using.Go(func() error { use(room); return nil })
	}
	using.Wait()
	runtime.GC()
}
