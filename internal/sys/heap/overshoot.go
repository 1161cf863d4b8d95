package heap

import (
	"runtime/debug"
	"runtime/metrics"
)

// mostGarbage is half as much again as a node's room. Go starts no collection
// before seven tenths of the way to its goal, so it normally leaves that to collect.
func mostGarbage(room uint64) uint64 { return max(room, usualRoom) * 3 / 2 }

// limitOvershoot has Go keep the process within mostGarbage of what it needs, and
// within a limit that is given. Go's other backstop is a percentage of
// what is live. Under attack that can treble in one collection, and the goal with it.
func limitOvershoot(live, room uint64, given int64) {
	sizes := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(sizes)
	overhead := sizes[0].Value.Uint64()
	for _, part := range sizes[1:] {
		overhead -= part.Value.Uint64()
	}
	debug.SetMemoryLimit(min(int64(overhead+live+mostGarbage(room)), given))
}
