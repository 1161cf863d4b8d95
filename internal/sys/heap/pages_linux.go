package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// In a virtual machine each miss of the page tables' cache costs several reads
// of memory, so huge pages are worth having. But the first touch of one can take
// 30 ms, for which its goroutine cannot even be stopped for a collection.

const (
	hugePage = 2 << 20
	// Go clears all of an allocation if any of it was ever used, so the heap is
	// taken in parts.
	part = 64 << 20
	// A heap of this size is at work, and may fill its headroom faster than pages
	// can be backed.
	busy = 96 << 20
)

// HugePages asks for them in so many bytes of a node's heap that are yet to be used.
// Until ctx ends, it has the kernel back those that will be needed by the next collection.
func HugePages(ctx context.Context, bytes int) {
	release := holdGarbage()
	pages := reserve(bytes)
	release()
	debug.FreeOSMemory() // or Go would do that bit by bit, and undo the backing
	go func() {
		sizes := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}}
		var last survivors
		for backed, tick := 0, time.Tick(100*time.Millisecond); ctx.Err() == nil; <-tick {
			metrics.Read(sizes)
			last.update()
			objects, unused := sizes[0].Value.Uint64(), sizes[1].Value.Uint64()
			for want := min(int(reach(objects, unused, last)/hugePage), len(pages)); backed < want; backed++ {
				back(pages[backed])
			}
		}
	}()
}

// reach guesses how far the heap will extend at the next collection.
func reach(objects, unused uint64, last survivors) uint64 {
	if objects < busy {
		return (objects + unused) * 5 / 4
	}
	const stacksAndGaps = 64 << 20
	return max(objects, last.live+NodeBudget().room(last)) + unused + uint64(Buffer(stacksAndGaps, 0))
}

// Warm is HugePages that has the kernel back all of them now, and the gaps in the
// older heap too, which Go fills first.
func Warm(bytes int) {
	const threads, smallPage = 8, 4 << 10
	defer holdGarbage()()
	pages := reserve(bytes)
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	var backing sync.WaitGroup
	for some := range slices.Chunk(pages, len(pages)/threads+1) {
		backing.Go(func() {
			for _, page := range some {
				back(page)
			}
			for range stats.HeapIdle / threads / (2 * smallPage) {
				gap := new([2 * smallPage]byte) // Go's own page
				gap[0], gap[smallPage] = 1, 1
				onHeap.Store(gap)
			}
		})
	}
	backing.Wait()
}

// onHeap keeps what it is given off the stack.
var onHeap atomic.Value

// holdGarbage turns collection off until release, so that each allocation touches
// new memory.
func holdGarbage() (release func()) {
	percent := debug.SetGCPercent(-1)
	return func() {
		runtime.GC()
		debug.SetGCPercent(percent)
	}
}

// reserve grows the heap, touching nothing, and returns the new pages in the order
// in which Go will use them.
func reserve(bytes int) (pages []uintptr) {
	for range min(bytes, NodeBudget().Whole/3) / part {
		room := make([]byte, part)
		syscall.Madvise(room, syscall.MADV_HUGEPAGE) // without them it is only slower
		for i := 0; i < part; i += hugePage {
			pages = append(pages, uintptr(unsafe.Pointer(&room[i])))
		}
	}
	slices.Sort(pages)
	return pages
}

// back changes no byte, so it does not matter who has the page by now. Kernels
// before 5.14 refuse, which is only slower.
func back(page uintptr) {
	syscall.Syscall(syscall.SYS_MADVISE, page, hugePage, unix.MADV_POPULATE_WRITE)
}
