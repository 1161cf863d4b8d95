package wire

import (
	"net"
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/sys/crew"
	"forkguard.dev/forkguard/internal/sys/socket"
)

// An Inbox takes the frames of many connections on a few goroutines. While it rests, what arrives wakes nobody,
// and waits for Collect. So a node that has no use for requests before some time takes them all in one go.
type Inbox struct {
	crew    *crew.Crew
	sockets *socket.Set[*crew.Task]

	mu        sync.Mutex
	isResting bool
	ready     []*crew.Task // to be woken. Between collections, only those of connections that are not in sockets
}

// A Reception is one connection's place in an inbox, once it has joined.
type Reception struct {
	inbox   *Inbox
	conn    *Conn
	task    *crew.Task
	later   *crew.Task
	member  *socket.Member // or nil, and then a goroutine waits for each frame
	receive func() error
	outcome chan error // of a member's last frame, or of each frame of another

	isServed, isUrgent atomic.Bool
}

// NewInbox returns one that does not rest, and must be closed.
func NewInbox() *Inbox {
	b := &Inbox{crew: crew.New()}
	b.sockets = socket.NewSet[*crew.Task](func() { b.Collect(nil) })
	return b
}

// Close is for when no connection is served any more.
func (b *Inbox) Close() {
	b.sockets.Close()
	b.crew.Close()
}

// Rest starts a rest, or with false ends it.
func (b *Inbox) Rest(isResting bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isResting == isResting {
		return
	}
	b.isResting = isResting
	b.sockets.Mute(isResting)
	if !isResting {
		b.wakeReady()
	}
}

// Collect has all frames taken that have arrived. Unless then is nil, that is begun after them.
func (b *Inbox) Collect(then *crew.Task) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ready = b.sockets.Poll(b.ready); then != nil {
		b.ready = append(b.ready, then)
	}
	b.wakeReady()
}

func (b *Inbox) wakeReady() {
	b.crew.Wake(b.ready...)
	clear(b.ready)
	b.ready = b.ready[:0]
}

// Join must be called while nothing sends or receives on c. That works as before until Serve is called, and after it.
func (r *Reception) Join(b *Inbox, c *Conn) {
	r.inbox, r.conn, r.outcome = b, c, make(chan error, 1)
	r.task = crew.NewTask(r.takeFrames)
	r.member = b.sockets.Add(c.socket, r.task)
}

// SetUrgent says whether the connection's frames are taken at once even during a rest. Calls must not overlap.
func (r *Reception) SetUrgent(isUrgent bool) {
	if r.isUrgent.Swap(isUrgent) != isUrgent && r.member != nil {
		r.member.SetUrgent(isUrgent)
	}
}

// Serve has receive called for each frame that begins to arrive, one call at a time, until that fails or the connection ends.
// receive must take the frame. It may block, which holds up other connections only for a moment. So may later: see Later.
func (r *Reception) Serve(receive func() error, later func()) error {
	r.later = crew.NewTask(later)
	defer r.inbox.crew.Stop(r.later)
	defer r.inbox.crew.Stop(r.task)
	r.receive = receive
	r.isServed.Store(true)
	if r.member == nil {
		return r.awaitFrames()
	}
	r.inbox.crew.Wake(r.task)
	return r.awaitOutcome()
}

// Later is for receive. It has later called once all else that has been collected has begun.
func (r *Reception) Later() { r.inbox.crew.Wake(r.later) }

// awaitFrames does for one connection what the set of sockets does for its members.
func (r *Reception) awaitFrames() error {
	for b := r.inbox; ; {
		if _, _, err := r.conn.Peek(); err != nil {
			return err
		}
		b.mu.Lock()
		if b.ready = append(b.ready, r.task); r.isUrgent.Load() || !b.isResting {
			b.wakeReady()
		}
		b.mu.Unlock()
		if err := r.awaitOutcome(); err != nil {
			return err
		}
	}
}

func (r *Reception) awaitOutcome() error {
	select {
	case err := <-r.outcome:
		return err
	case <-r.conn.open.Done():
		return net.ErrClosed
	}
}

func (r *Reception) takeFrames() {
	for r.isServed.Load() {
		if r.member == nil {
			r.outcome <- r.receive()
			return
		}
		r.member.SetWaits(false)
		_, _, err := r.conn.Peek()
		r.member.SetWaits(true)
		if err == socket.ErrEmpty {
			return
		}
		if err == nil {
			err = r.receive()
		}
		if err != nil {
			r.isServed.Store(false)
			r.outcome <- err
		}
	}
}
