package buildcache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/client"
)

const (
	// busyPatience is how many times as long a request may wait while others get answers.
	busyPatience = 10
	// minTraffic is how many bytes count as an answer. On a slow link, one block takes many seconds.
	minTraffic = 64 << 10
	// minDrained is more than the requests that are repeated to silent servers.
	minDrained = 8 << 10
	// maxQueuedAhead is more than the link can have to carry before it gets to a large entry's next block.
	// Until then that is not late, however slow the link is.
	maxQueuedAhead = 4 * turnBytes
)

// A breaker is a circuit breaker. Once a request has waited for too long, all fail
// at once, until a probe in the background gets an answer. So silent servers cost
// a build one wait, and not one for each of its files.
type breaker struct {
	Options
	client  *client.Client
	probed  string // the path that the probe reads
	ctx     context.Context
	stop    func()
	probing sync.WaitGroup

	answered instant     // when any request last made progress
	admitted atomic.Bool // some request was answered, and not denied

	mu        sync.Mutex
	failure   error // not nil while it is tripped
	tampering error // the first, which is never forgotten
	denial    error // the first refusal to let this device in
	warned    map[error]bool
}

func newBreaker(ctx context.Context, o Options, c *client.Client, probed string) *breaker {
	b := &breaker{Options: o, client: c, probed: probed, warned: map[error]bool{}}
	b.ctx, b.stop = context.WithCancel(ctx)
	return b
}

func (b *breaker) close() error {
	b.mu.Lock()
	b.stop()
	b.mu.Unlock()
	b.probing.Wait()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.admitted.Load() {
		return b.tampering
	}
	return cmp.Or(b.tampering, b.denial)
}

func (b *breaker) tripped() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.failure
}

// do runs a request, and ends its context if it makes no progress.
func (b *breaker) do(ctx context.Context, request func(context.Context, *progress) error) error {
	if err := b.tripped(); err != nil {
		return err
	}
	return b.run(ctx, b.Patience, request)
}

// insist is do for a request that a build cannot go on without. It waits for longer, even if the servers are known to be silent.
func (b *breaker) insist(ctx context.Context, request func(context.Context, *progress) error) error {
	if err := b.tripped(); err != nil && !errors.Is(err, client.ErrNoAnswer) {
		return err
	}
	return b.run(ctx, max(b.Patience, promisePatience), request)
}

func (b *breaker) run(ctx context.Context, patience time.Duration, request func(context.Context, *progress) error) error {
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	untilSilence, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	p := &progress{breaker: b, untilSilence: untilSilence, insists: patience > b.Patience}
	p.waiting.set()
	defer p.endTurn()
	defer p.watch(patience, func() {
		cancel()
		giveUp()
	})()

	var err error
	if b.Before != nil {
		err = b.Before(limited)
	}
	if err == nil {
		err = request(limited, p)
	}
	switch {
	case ctx.Err() != nil && !errors.Is(err, client.ErrTampering): // the caller has gone
		return err
	case err != nil && limited.Err() != nil && ctx.Err() == nil:
		err = b.trip(err)
	case err == nil || errors.Is(err, client.ErrNotExist):
		b.answered.set()
		b.admitted.Store(true)
	}
	b.warnOnce(err)
	return err
}

func (b *breaker) trip(err error) error {
	if !errors.Is(err, client.ErrTampering) && !IsDenial(err) {
		err = fmt.Errorf("%w within %v", client.ErrNoAnswer, b.Patience)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.failure == nil && b.ctx.Err() == nil {
		b.failure = err
		b.probing.Go(b.resetWhenAnswered)
	}
	return err
}

// resetWhenAnswered leaves the retrying to the client.
func (b *breaker) resetWhenAnswered() {
	_, err := b.client.Stat(b.ctx, b.probed)
	if b.ctx.Err() != nil {
		return
	}
	b.mu.Lock()
	b.failure = nil
	delete(b.warned, client.ErrNoAnswer)
	b.mu.Unlock()
	b.warnOnce(err)
}

// IsDenial reports whether an error means that this device may not use the cache at all.
func IsDenial(err error) bool {
	return errors.Is(err, client.ErrNotEnrolled) || errors.Is(err, client.ErrPermission) && !errors.Is(err, errReadOnly)
}

var (
	// routine errors are answers, and no trouble with the cache.
	routine = []error{client.ErrNotExist, errReadOnly, ErrBrokenUpload, ErrWrongHash}
	// troubles each get one warning, and all other errors share one.
	troubles = []error{client.ErrTampering, client.ErrNoAnswer, client.ErrPermission, client.ErrNoSpace, client.ErrOverQuota, client.ErrNotEnrolled, ErrTooLarge, errNotScratch, errNotCreated}
)

func (b *breaker) warnOnce(err error) {
	isKind := func(kind error) bool { return errors.Is(err, kind) }
	var kind error
	if i := slices.IndexFunc(troubles, isKind); i >= 0 {
		kind = troubles[i]
	}
	if err == nil || kind != client.ErrTampering && slices.ContainsFunc(routine, isKind) {
		return
	}
	b.mu.Lock()
	repeated := b.warned[kind]
	b.warned[kind] = true
	if kind == client.ErrTampering && !repeated {
		b.tampering = err
	}
	if IsDenial(err) && b.denial == nil {
		b.denial = err
	}
	b.mu.Unlock()
	if !repeated {
		b.Warn(err)
	}
}

// progress is that of one request.
type progress struct {
	breaker   *breaker
	insists   bool
	waiting   instant      // since when it has waited for the servers
	paused    atomic.Int32 // it waits for the build tool, and not for the servers
	pausedAt  instant
	uploading atomic.Bool
	isLarge   atomic.Bool
	turn      atomic.Pointer[turn]
	// untilSilence is the request's context, but outlasts its caller.
	untilSilence context.Context
}

// report says that the servers have answered.
func (p *progress) report() {
	p.waiting.set()
	p.breaker.answered.set()
}

func (p *progress) pause() (resume func()) {
	p.pausedAt.set()
	p.paused.Add(1)
	return func() {
		p.waiting.set()
		p.paused.Add(-1)
	}
}

// watch calls cancel once the request has waited for too long, unless stop is called first.
func (p *progress) watch(patience time.Duration, cancel func()) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer
	link := linkWatch{client: p.breaker.client}
	link.sent, link.received, _ = link.client.Traffic()
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(patience/8, func() {
		mu.Lock()
		defer mu.Unlock()
		if timer == nil {
			return
		}
		if p.hasWaitedTooLong(patience, &link) {
			cancel()
		}
		timer.Reset(patience / 8)
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	}
}

func (p *progress) hasWaitedTooLong(patience time.Duration, link *linkWatch) bool {
	if p.paused.Load() > 0 {
		if p.pausedAt.age() > toolPatience {
			p.endTurn()
		}
		return false
	}
	waited := p.waiting.age()
	if waited < patience/8 {
		link.whileWaiting = 0
	}
	if hasMoved, isDraining := link.moved(p.uploading.Load()), link.drained(); hasMoved || isDraining {
		p.breaker.answered.set()
		link.lastMoved = time.Now()
	}
	allSilent := waited > patience && p.breaker.answered.age() > patience
	mayBeQueued := p.isLarge.Load() && link.whileWaiting < maxQueuedAhead && time.Since(link.lastMoved) < patience
	return allSilent || waited > busyPatience*patience && !mayBeQueued
}

// A linkWatch follows the traffic of the whole client, for one request.
type linkWatch struct {
	client         *client.Client
	sent, received int64 // when it last moved
	undelivered    int64
	lastMoved      time.Time
	whileWaiting   int64 // bytes, since the request last made progress
}

func (w *linkWatch) moved(countsSent bool) bool {
	sent, received, _ := w.client.Traffic()
	if received-w.received <= minTraffic && (!countsSent || sent-w.sent <= minTraffic) {
		return false
	}
	w.whileWaiting += sent - w.sent + received - w.received
	w.sent, w.received = sent, received
	return true
}

// drained reports whether some of what was waiting in the sockets' buffers has since arrived. Those hold many seconds of a slow link.
func (w *linkWatch) drained() bool {
	was := w.undelivered
	w.undelivered = w.client.Undelivered()
	return was > minDrained && w.undelivered < was
}

// An instant is a time on the monotonic clock that any goroutine may set.
type instant struct{ sinceStart atomic.Int64 }

var start = time.Now()

func (i *instant) set()               { i.sinceStart.Store(int64(time.Since(start))) }
func (i *instant) age() time.Duration { return time.Since(start) - time.Duration(i.sinceStart.Load()) }
