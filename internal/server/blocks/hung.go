package blocks

import (
	"errors"
	"sync"
	"time"
)

// hungAfter is how long the disk may finish no write before the node refuses pings, so that the others do without it.
const hungAfter = 10 * time.Second

var errDiskHangs = errors.New("the node's disk hangs")

// diskWrites watches the writes that are under way. One that hangs returns no error.
type diskWrites struct {
	mu      sync.Mutex
	running int
	moved   time.Time // when the last one ended, or the first of those began
}

func (w *diskWrites) do(write func() error) error {
	w.add(1)
	defer w.add(-1)
	return write()
}

func (w *diskWrites) add(change int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running == 0 || change < 0 {
		w.moved = time.Now()
	}
	w.running += change
}

func (w *diskWrites) hang() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.running > 0 && time.Since(w.moved) > hungAfter
}
