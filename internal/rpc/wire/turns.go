package wire

import (
	"container/list"
	"errors"
	"runtime"
	"sync"
)

var errAbandoned = errors.New("the peer gave up before its handshake had a turn")

// handshakeTurns keeps a crowd that connects at once from taking a listener's cores. It keeps these true:
//
//   - At most half of the cores work on the costly step of handshakes, from the peer's hello to the answer.
//   - No turn is held while waiting for a peer, and none is spent on a peer that has hung up.
//   - Turns go to the oldest and the newest waiter alternately. So none starves, and however
//     long the queue is, some are served before they give up.
type handshakeTurns struct {
	mu         sync.Mutex
	taken      int
	waiting    list.List // of chan struct{}, the oldest first
	newestNext bool
}

func (t *handshakeTurns) take() {
	t.mu.Lock()
	if t.taken < max(runtime.GOMAXPROCS(0)/2, 1) {
		t.taken++
		t.mu.Unlock()
		return
	}
	turn := make(chan struct{})
	t.waiting.PushBack(turn)
	t.mu.Unlock()
	<-turn
	runtime.Gosched() // Go runs a goroutine that was just woken ahead of all others
}

func (t *handshakeTurns) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	next := t.waiting.Front()
	if next == nil {
		t.taken--
		return
	}
	if t.newestNext {
		next = t.waiting.Back()
	}
	t.newestNext = !t.newestNext
	close(t.waiting.Remove(next).(chan struct{}))
}

// awaitTurn is called once the peer's hello has been read. The turn lasts until the next write.
func (s *untrustedSocket) awaitTurn() error {
	s.set.turns.take()
	s.hasTurn.Store(true)
	if hasHungUp(s.Conn) {
		return errAbandoned
	}
	return nil
}

func (s *untrustedSocket) endTurn() {
	if s.hasTurn.CompareAndSwap(true, false) {
		s.set.turns.release()
	}
}

func (s *untrustedSocket) Write(b []byte) (int, error) {
	s.endTurn()
	return s.Conn.Write(b)
}
