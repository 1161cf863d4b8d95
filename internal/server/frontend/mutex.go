package frontend

import (
	"sync"

	"forkguard.dev/forkguard/internal/sys/crew"
)

// wakingMutex wakes sessions when it is released, all together. Woken sooner, they would
// run straight into it.
//
// On a busy node hundreds of sessions wait for it, each of which must get a CPU in turn. The work that
// all of them wait for must not queue behind them, or the node would apply more slowly the busier it is.
type wakingMutex struct {
	sync.Mutex
	queue sync.Mutex // is held while Lock waits, so only one of its callers can be ahead of one of lockFirst

	repliers *crew.Crew
	woken    []*crew.Task
}

func (l *wakingMutex) Lock() {
	if l.TryLock() { // or all would wait whenever the first in the queue has no CPU
		return
	}
	l.queue.Lock()
	defer l.queue.Unlock()
	l.Mutex.Lock()
}

// lockFirst is Lock for epochs, vouches and timers.
func (l *wakingMutex) lockFirst() { l.Mutex.Lock() }

func (l *wakingMutex) Unlock() {
	if len(l.woken) == 0 {
		l.Mutex.Unlock()
		return
	}
	woken := append(make([]*crew.Task, 0, 64), l.woken...) // on the stack
	clear(l.woken)
	l.woken = l.woken[:0]
	l.Mutex.Unlock()
	l.repliers.Wake(woken...)
}
