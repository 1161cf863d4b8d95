// Package heap sets how much memory a long-running process trades for fewer
// and gentler garbage collections.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// Headroom lets the heap grow between collections by a share of what is live,
// or by least bytes if that is more. Go's default of doubling collects a small
// heap many times a second, and wastes gigabytes on a large one. GOGC overrules
// it.
//
// Left to itself, Go starts a collection at the last moment, and makes every
// goroutine that allocates help to finish in time. So they are started from
// here, and Go's own goal is only a backstop at twice the distance.
func Headroom(least, percent uint64) (stop func()) {
	return collect(func(live uint64) uint64 { return max(least, live*percent/100) })
}

// ForNode is Headroom for a node, whose collections cost the same however large
// its tree is. One that is nearing 4 GB collects more often, to stay under that.
// It also keeps to a ceiling, see limitOvershoot, and to its NodeBudget.
func ForNode() (stop func()) {
	given := debug.SetMemoryLimit(-1)
	budget, ceiling := NodeBudget(), given
	if budget.Whole > 0 {
		ceiling = min(given, int64(budget.forGo()))
	}
	debug.SetMemoryLimit(ceiling) // even if GOGC is set
	stopCollecting := collect(func(live uint64) uint64 {
		limitOvershoot(live, ceiling)
		return budget.room(live)
	})
	return func() {
		stopCollecting()
		debug.SetMemoryLimit(given)
	}
}

// room is how much garbage a node lets build up.
func (b Budget) room(live uint64) uint64 {
	const (
		least, most = 160 << 20, 512 << 20 // where memory is ample
		aim         = 3 << 30              // for what is live and the garbage together
		scarce      = 16 << 20             // with less, it would do little but collect
	)
	room := min(max(aim-min(live, aim), least), most)
	if b.Whole == 0 {
		return room
	}
	left := b.forGo() - min(live, b.forGo())
	return min(room, max(left/3, scarce))
}

// collect starts a collection whenever the heap has used up its room.
func collect(roomFor func(live uint64) uint64) (stop func()) {
	// GOGC hands the pacing back to Go and the operator; no gain from that was measured. It is unset by default,
	// for the reasons given at Headroom. Set it only to try another trade of memory against pauses. See
	// journal/garbage-and-locks.md.
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	var running sync.WaitGroup
	done := make(chan struct{})
	running.Go(func() {
		ticker := time.NewTicker(50 * time.Millisecond)
		defer ticker.Stop()
		defer debug.SetGCPercent(100)
		sizes, set := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}, uint64(100)
		for {
			metrics.Read(sizes)
			live, used := max(sizes[0].Value.Uint64(), 32<<20), sizes[1].Value.Uint64()
			room := roomFor(live)
			// Setting it stops the world, so small changes are not worth it.
			if want := 200 * room / live; want > set*5/4 || want < set*4/5 {
				debug.SetGCPercent(int(want))
				set = want
			}
			if used > live+room {
				runtime.GC()
			}
			select {
			case <-ticker.C:
			case <-done:
				return
			}
		}
	})
	return func() { close(done); running.Wait() }
}
