package crew

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTasksThatBlockHoldUpOthersForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New()
		defer c.Close()
		unblock := make(chan struct{})
		defer close(unblock)
		var ran atomic.Int32
		var tasks []*Task
		for range 100 {
			tasks = append(tasks, NewTask(func() { <-unblock }), NewTask(func() { ran.Add(1) }))
		}
		c.Wake(tasks...)
		time.Sleep(patience)
		if synctest.Wait(); ran.Load() != 100 {
			t.Fatalf("%d of 100 tasks have run", ran.Load())
		}
		time.Sleep(2 * stuckAfter)
		c.Wake(tasks[1])
		if synctest.Wait(); ran.Load() != 101 {
			t.Error("a task waits for workers that have long been blocked")
		}
	})
}

func TestAFewTasksShareOneWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New()
		defer c.Close()
		var order []int // the race detector would see a second worker
		var tasks []*Task
		for i := range tasksPerWorker {
			tasks = append(tasks, NewTask(func() { order = append(order, i) }))
		}
		c.Wake(tasks...)
		if synctest.Wait(); len(order) != tasksPerWorker || len(c.idle) != 1 {
			t.Errorf("%d workers ran %v", len(c.idle), order)
		}
	})
}

func TestStopWaitsForATaskAndEndsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New()
		defer c.Close()
		var began, ended atomic.Int32
		task := NewTask(func() { began.Add(1); time.Sleep(time.Second); ended.Add(1) })
		c.Wake(task)
		synctest.Wait()
		c.Wake(task)
		if c.Stop(task); ended.Load() != 1 {
			t.Error("Stop did not wait")
		}
		c.Wake(task)
		if time.Sleep(time.Minute); began.Load() != 1 {
			t.Error("a stopped task ran")
		}
	})
}

// It hangs if a wake is lost.
func TestEveryWakeIsFollowedByARun(t *testing.T) {
	c := New()
	defer c.Close()
	var wakers sync.WaitGroup
	for i := range 32 {
		wakers.Go(func() {
			var sent, running atomic.Int32
			seen := make(chan int32, 3000)
			task := NewTask(func() {
				if running.Add(1) > 1 {
					t.Error("a task runs twice at once")
				}
				if seen <- sent.Load(); i%8 == 0 {
					time.Sleep(stuckAfter)
				}
				running.Add(-1)
			})
			defer c.Stop(task)
			for range 300 {
				sent.Add(1)
				c.Wake(task)
				last := sent.Add(1)
				for c.Wake(task); <-seen < last; {
				}
			}
		})
	}
	wakers.Wait()
}
