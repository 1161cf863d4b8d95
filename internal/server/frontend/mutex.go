package frontend

import "sync"

// wakingMutex wakes sessions when it is released. Woken sooner, dozens at once would
// run straight into it.
//
// On a busy node hundreds of sessions wait for it, each of which must get a CPU in turn. The work that
// all of them wait for must not queue behind them, or the node would apply more slowly the busier it is.
type wakingMutex struct {
	sync.Mutex
	queue sync.Mutex // is held while Lock waits, so only one of its callers can be ahead of one of lockFirst
	woken []*session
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
	woken := l.woken
	l.woken = nil
	for _, s := range woken {
		s.woken = false
	}
	l.Mutex.Unlock()
	for _, s := range woken {
		s.signal()
	}
}
