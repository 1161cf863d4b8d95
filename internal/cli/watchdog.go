package cli

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/device/home"
)

var errSilence = errors.New("no answer from the servers")

// A watchdog turns --timeout into a bound on the servers' silence, so that a long transfer
// runs for as long as it advances.
//
// It adds that silence up in short steps, and leaves out the time that is not theirs. Waits for a
// pipe or a transfer's disk hold it. A step counts for little more than it should have lasted,
// however long the process was stopped in it, or the home's disk was stalled.
type watchdog struct {
	ctx   context.Context
	bark  context.CancelCauseFunc
	limit time.Duration

	mu         sync.Mutex
	held       int
	fed        time.Time
	quiet      time.Duration // counted since any progress
	unverified time.Duration // counted since any that was not just apparent
	// lastProgress, unless nil, is that of a client: see client.Client.LastProgress.
	lastProgress func() (verified, apparent time.Time)
	// awaitDisk, unless nil, returns once the disk answers that the client may be waiting for.
	awaitDisk func()
	// Once isReached, unless nil, has been true, limitOnceReached replaces limit.
	isReached        func() bool
	limitOnceReached time.Duration
}

// apparentLimits is for how many limits progress may be only apparent.
const apparentLimits = 20

// newWatchdog returns a context that ends with errSilence when the dog barks. The dog lives until ctx ends, or stop is called.
func newWatchdog(ctx context.Context, limit time.Duration) (context.Context, *watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	d := &watchdog{ctx: ctx, bark: cancel, limit: limit}
	go d.run(time.Now())
	return ctx, d
}

func (d *watchdog) stop() { d.bark(context.Canceled) }

// follow has the dog count a client's progress too, and excuse the waits for its home.
func (d *watchdog) follow(lastProgress func() (verified, apparent time.Time), awaitDisk func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lastProgress = lastProgress
	d.awaitDisk = awaitDisk
}

// relentOnce has the dog allow a longer silence of servers that have been reached.
func (d *watchdog) relentOnce(isReached func() bool, limit time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.isReached = isReached
	d.limitOnceReached = limit
}

func (d *watchdog) run(began time.Time) {
	step := min(max(d.limit/8, time.Millisecond), time.Second)
	for left := d.limit; left > 0; {
		select {
		case <-d.ctx.Done():
			return
		case <-time.After(min(step, left)):
		}
		d.mu.Lock()
		awaitDisk, isQuiet := d.awaitDisk, d.quiet >= step
		d.mu.Unlock()
		if awaitDisk != nil && isQuiet {
			awaitDisk()
		}
		now := time.Now()
		left = d.count(began, now, min(now.Sub(began), 2*step))
		began = now
	}
	d.bark(errSilence)
}

// count adds a step that counts for length, and returns how much more silence is allowed.
func (d *watchdog) count(began, now time.Time, length time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	var verified, apparent time.Time
	if d.lastProgress != nil {
		verified, apparent = d.lastProgress()
	}
	if d.isReached != nil && d.isReached() {
		d.limit = d.limitOnceReached
	}
	if d.held > 0 {
		d.fed = now
	}
	since := func(counted time.Duration, events ...time.Time) time.Duration {
		if last := slices.MaxFunc(events, time.Time.Compare); last.After(began) {
			return min(max(now.Sub(last), 0), length)
		}
		return counted + length
	}
	d.unverified = since(d.unverified, d.fed, verified)
	d.quiet = since(d.quiet, d.fed, verified, apparent)
	if d.unverified/apparentLimits >= d.limit {
		return 0
	}
	return d.limit - d.quiet
}

// feed reports progress.
func (d *watchdog) feed() { d.hold(0) }

// hold adds to the number of reasons not to bark.
func (d *watchdog) hold(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fed = time.Now()
	d.held += n
}

// awaitHome returns once the home's disk has taken a write, or refused it.
func (a *app) awaitHome() {
	if dir, err := a.homeDir(); err == nil {
		home.Dir(dir).Touch()
	}
}

// A heldStream holds a watchdog while it waits for a pipe, and gives the wait
// up if ctx ends, which a plain read or write of a pipe would not.
type heldStream struct {
	ctx    context.Context
	dog    *watchdog
	in     io.Reader
	out    io.Writer
	buffer []byte // its own, as a call that was given up may go on using it
}

const streamChunk = 1 << 20

func (s *heldStream) Read(p []byte) (int, error) {
	buffer := s.room(len(p))
	n, err := s.await(func() (int, error) { return s.in.Read(buffer) })
	return copy(p, buffer[:n]), err
}

func (s *heldStream) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		if err := context.Cause(s.ctx); err != nil {
			return written, err
		}
		var n int
		buffer := s.room(len(p) - written)
		copy(buffer, p[written:])
		n, err = s.await(func() (int, error) { return s.out.Write(buffer) })
		written += n
	}
	return written, err
}

func (s *heldStream) room(size int) []byte {
	if size = min(size, streamChunk); len(s.buffer) < size {
		s.buffer = make([]byte, size)
	}
	return s.buffer[:size]
}

func (s *heldStream) await(call func() (int, error)) (int, error) {
	if err := context.Cause(s.ctx); err != nil {
		return 0, err
	}
	s.dog.hold(1)
	defer s.dog.hold(-1)
	var n int
	done := make(chan error, 1)
	go func() {
		var err error
		n, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return n, err
	case <-s.ctx.Done():
		return 0, context.Cause(s.ctx)
	}
}
