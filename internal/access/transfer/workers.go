package transfer

import (
	"context"
	"sync"
)

// workers run steps on a bounded number of goroutines. Each stays until its context ends,
// since a new goroutine for each small file would spend longer on growing its stack than on decrypting.
type workers struct {
	ended   <-chan struct{}
	places  chan struct{}
	steps   chan func() // to an idle one
	running sync.WaitGroup
}

func newWorkers(ctx context.Context, limit int) *workers {
	return &workers{ended: ctx.Done(), places: make(chan struct{}, limit), steps: make(chan func())}
}

// try starts a step if there is room.
func (w *workers) try(step func()) bool {
	w.running.Add(1)
	select {
	case w.steps <- step:
		return true
	default:
	}
	select {
	case w.places <- struct{}{}:
		go w.work(step)
		return true
	default:
	}
	w.running.Done()
	return false
}

// run waits for room, and starts a step.
func (w *workers) run(step func()) {
	if w.try(step) {
		return
	}
	w.running.Add(1)
	select {
	case w.steps <- step:
	case w.places <- struct{}{}:
		go w.work(step)
	}
}

func (w *workers) work(step func()) {
	defer func() { <-w.places }()
	for {
		step()
		w.running.Done()
		select {
		case step = <-w.steps:
		case <-w.ended:
			return
		}
	}
}

// wait returns once no step is running.
func (w *workers) wait() { w.running.Wait() }
