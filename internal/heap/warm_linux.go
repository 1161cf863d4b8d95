package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
)

// Warm has the kernel back so many bytes of free heap, with huge pages if it
// can. In a virtual machine the first touch of a page can cost tens of
// microseconds, and a growing heap pays that in the middle of its work.
func Warm(bytes int) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	room := make([]byte, bytes)
	syscall.Madvise(room, syscall.MADV_HUGEPAGE) // without them it is only slower
	var touching sync.WaitGroup
	for part := range slices.Chunk(room, bytes/8+1) {
		touching.Go(func() {
			for i := 0; i < len(part); i += os.Getpagesize() {
				part[i] = 1
			}
		})
	}
	touching.Wait()
	runtime.GC()
}
