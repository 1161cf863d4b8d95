package heap

import (
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
)

// trim has Go give back the memory that a large node does not need. Go would keep
// a tenth more than the whole heap, and beside a large tree that is twice the headroom.
// Only a memory limit makes it keep less, so one is set that follows what is live.
func trim() (stop func()) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return func() {}
	}
	const step = 16 << 20 // setting the limit stops the world
	sizes, set := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/heap/live:bytes"},
	}, uint64(0)
	halt := often(func() {
		metrics.Read(sizes)
		held := sizes[0].Value.Uint64() - sizes[1].Value.Uint64()
		other := held - sizes[2].Value.Uint64() - sizes[3].Value.Uint64()
		if want := limit(held, other, sizes[4].Value.Uint64()); want > set+step || want+step < set {
			debug.SetMemoryLimit(int64(want))
			set = want
		}
	})
	return func() { halt(); debug.SetMemoryLimit(math.MaxInt64) }
}

// limit returns one for a process that holds so many bytes, of which some are neither
// objects nor free, and some are live objects.
func limit(held, other, live uint64) uint64 {
	const spare = 64 << 20
	room := nodeRoom(live)
	if room == mostRoom {
		return math.MaxInt64
	}
	return max(
		(other+live+room+spare)*100/95, // Go gives back, in the background, what is over 95% of it
		(other+live+2*room)*100/97,     // and aims its own collections at 97%, which must stay the backstop
		held+spare,                     // over it, whoever allocates has to give memory back first
	)
}
