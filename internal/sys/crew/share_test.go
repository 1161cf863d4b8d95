package crew

import (
	"sync/atomic"
	"testing"
)

func TestShareDoesEachTaskOnceAndKeepsLanesApart(t *testing.T) {
	for lanes := range 8 {
		for _, tasks := range []int{0, 1, 2, 7, 500} {
			done, inLane := make([]int, tasks), make([]atomic.Bool, max(lanes, 1))
			Share(lanes, tasks, func(lane, task int) {
				if inLane[lane].Swap(true) {
					t.Errorf("two tasks were in lane %d at once", lane)
				}
				done[task]++
				inLane[lane].Store(false)
			})
			for task, times := range done {
				if times != 1 {
					t.Fatalf("with %d lanes, task %d of %d was done %d times", lanes, task, tasks, times)
				}
			}
		}
	}
}

func TestShareRunsTasksSideBySide(t *testing.T) {
	const lanes = 6
	var arrived atomic.Int32
	all := make(chan struct{})
	Share(lanes, lanes, func(_, _ int) {
		if arrived.Add(1) == lanes {
			close(all)
		}
		<-all
	})
}
