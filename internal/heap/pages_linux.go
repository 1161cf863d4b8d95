package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
)

// In a virtual machine the first touch of a page can cost tens of microseconds,
// and each miss of the page tables' cache several reads of memory.

// HugePages asks for them in so many bytes of the heap that is yet to be used.
// It takes no memory.
func HugePages(bytes int) { prepare(bytes, func([]byte) {}) }

// Warm is HugePages that also has the kernel back that memory now, and not in
// the middle of the work.
func Warm(bytes int) {
	prepare(bytes, func(room []byte) {
		var touching sync.WaitGroup
		for part := range slices.Chunk(room, len(room)/8+1) {
			touching.Go(func() {
				for i := 0; i < len(part); i += os.Getpagesize() {
					part[i] = 1
				}
			})
		}
		touching.Wait()
	})
}

func prepare(bytes int, use func(room []byte)) {
	var machine syscall.Sysinfo_t
	if syscall.Sysinfo(&machine) != nil {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	room := make([]byte, min(uint64(bytes), uint64(machine.Totalram)*uint64(machine.Unit)/4))
	syscall.Madvise(room, syscall.MADV_HUGEPAGE) // without them it is only slower
	use(room)
	runtime.GC()
}
