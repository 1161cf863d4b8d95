package heap

import (
	"runtime"
	"runtime/metrics"
	"testing"
)

func TestANodesGoalDoesNotMultiplyWithWhatIsLive(t *testing.T) {
	t.Setenv("GOGC", "")
	defer ForNode()()
	sizes := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	for metrics.Read(sizes); sizes[0].Value.Uint64() < 1000; metrics.Read(sizes) {
		runtime.Gosched() // until the percentage has been set for a small heap
	}
	sudden := make([]byte, 256<<20)
	runtime.GC()
	metrics.Read(sizes)
	runtime.KeepAlive(sudden)
	live, goal := sizes[1].Value.Uint64(), sizes[2].Value.Uint64()
	if goal > live+mostGarbage(usualRoom)+64<<20 {
		t.Errorf("with %d MB live, the heap may grow to %d MB", live>>20, goal>>20)
	}
}
