package gocache

import (
	"errors"
	"io"
	"net/rpc"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/client"
)

// idleAfter is how long the back is kept without a call. 'go run' and 'go test'
// keep their cache open while programs run, and those may need the home.
const idleAfter = 2 * time.Second

var errStuck = errors.New("another process holds this device's home and does not answer")

// A Backend is the front's way to the back. It starts one when it is needed.
type Backend struct {
	// Run has [ServeBackend] serve the streams, here or in another process. If that
	// process ends it returns nil, and is called again. After an error it is not.
	Run func(in io.Reader, out io.Writer) error
	// Patience is how long calls wait for a back that does not run.
	Patience time.Duration
	// Warn is told when they stop waiting.
	Warn func(error)
	// Confirm returns nil once all results of the home are confirmed. It is nil unless that is a job's.
	Confirm func() error

	running  sync.WaitGroup
	warning  sync.Once
	finished chan struct{}

	mu      sync.Mutex
	link    *link
	calls   int
	idle    *time.Timer
	failure error
}

// A link is the connection to one back.
type link struct {
	*rpc.Client
	ended chan struct{} // is closed when Run has returned
	// silent is set while the back finds the servers silent. A new one would wait for them again.
	silent atomic.Bool

	mu    sync.Mutex
	stuck chan struct{} // is closed while a ping is overdue
}

// call returns when the back has done its work, or cannot. Its reply is then false.
func (b *Backend) call(method string, action ID) (reply bool) {
	b.countCalls(1)
	defer b.countCalls(-1)
	for l := b.connect(); l != nil; l = b.connect() {
		reply, err := l.call(method, action)
		if err == errStuck {
			b.warning.Do(func() { b.Warn(err) })
		}
		if err == nil || err == errStuck {
			return reply
		}
		l.Close()
		<-l.ended
	}
	return false
}

func (b *Backend) countCalls(n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.calls += n
	if b.idle == nil {
		b.idle = time.AfterFunc(idleAfter, b.hangUpIfIdle)
	}
	b.idle.Reset(idleAfter)
}

func (b *Backend) hangUpIfIdle() {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch l := b.link; {
	case l == nil || b.calls > 0:
	case l.isStuck() || l.silent.Load():
		b.idle.Reset(idleAfter)
	default:
		l.Close()
		b.link = nil
	}
}

// connect returns nil once a back has failed.
func (b *Backend) connect() *link {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.link != nil || b.failure != nil {
		return b.link
	}
	backIn, frontOut := io.Pipe()
	frontIn, backOut := io.Pipe()
	l := &link{Client: rpc.NewClient(duplex{frontIn, frontOut, frontOut}), ended: make(chan struct{}), stuck: make(chan struct{})}
	b.link = l
	go l.keepPinging(b.Patience)
	b.running.Go(func() {
		defer close(l.ended)
		err := b.Run(backIn, backOut)
		b.forget(l, err)
		backIn.Close()
		backOut.Close()
	})
	return l
}

func (b *Backend) forget(l *link, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.link == l {
		b.link = nil
	}
	if b.failure == nil {
		b.failure = err
	}
}

// Close ends the back, and returns why it failed, unless that was the servers' silence.
// It waits only briefly, since the back may be running commands that wait for the go command.
func (b *Backend) Close() error {
	b.mu.Lock()
	last := b.link
	b.mu.Unlock()
	stuck := last != nil && last.isStuck()
	if last != nil {
		last.Close()
	}
	b.finished = make(chan struct{})
	go func() {
		defer close(b.finished)
		if !stuck {
			b.running.Wait()
		}
	}()
	select {
	case <-b.finished:
	case <-time.After(2 * b.Patience):
	}
	return b.failed()
}

// failed returns why a back has ended, unless that was the servers' silence.
func (b *Backend) failed() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if errors.Is(b.failure, client.ErrNoAnswer) {
		return nil
	}
	return b.failure
}

// Wait returns once a back that was closed has ended, unless it did not run.
func (b *Backend) Wait() {
	if b.finished != nil {
		<-b.finished
	}
}

func (l *link) call(method string, action ID) (bool, error) {
	if l.isStuck() {
		return false, errStuck
	}
	stuck := l.whenStuck()
	reply := new(bool)
	select {
	case err := <-l.start(method, action, reply):
		return *reply, err
	case <-stuck:
		return false, errStuck
	}
}

// start does not block, as sending does while no back reads.
func (l *link) start(method string, action ID, reply *bool) <-chan error {
	result := make(chan error, 1)
	go func() { result <- l.Call(method, action, reply) }()
	return result
}

// keepPinging notices a back that waits for the home, or whose process is stopped.
func (l *link) keepPinging(patience time.Duration) {
	for err := error(nil); err == nil; time.Sleep(patience / 8) {
		var silent bool
		result := l.start(pingMethod, ID{}, &silent)
		select {
		case err = <-result:
		case <-time.After(patience):
			close(l.whenStuck())
			err = <-result
			l.mu.Lock()
			l.stuck = make(chan struct{})
			l.mu.Unlock()
		}
		l.silent.Store(silent)
	}
}

func (l *link) whenStuck() chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stuck
}

func (l *link) isStuck() bool {
	select {
	case <-l.whenStuck():
		return true
	default:
		return false
	}
}
