package blockrpc

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// A stopwatch learns how long one kind of call takes, as TCP does, to tell
// when it is worth asking a second node.
type stopwatch struct {
	mu              sync.Mutex
	mean, deviation time.Duration
}

func (s *stopwatch) observe(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mean == 0 {
		s.mean = d
	}
	d = min(d, 8*s.mean) // one stall must not teach it to wait
	s.deviation += ((d - s.mean).Abs() - s.deviation) / 16
	s.mean += (d - s.mean) / 16
}

func (s *stopwatch) patience(least time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mean == 0 {
		return least + 100*time.Millisecond // the first call has to connect
	}
	return least + 2*s.mean + 4*s.deviation
}

// Prefer moves the nodes that shun picks behind the others, keeping the order
// within each part.
func Prefer(nodes []*format.Node, shun func(*format.Node) bool) []*format.Node {
	var last []*format.Node
	first := nodes[:0]
	for _, n := range nodes {
		if shun(n) {
			last = append(last, n)
		} else {
			first = append(first, n)
		}
	}
	return append(first, last...)
}

// largeTransfer is the size from which a call is slow mostly because the client's own link is.
const largeTransfer = 128 << 10

// A permit lets one large transfer at a time be made twice. If the client's link is what
// holds them up, each second copy only makes the others later still.
type permit chan struct{}

// hedgedCall asks nodes one after another until one succeeds, moving on when a node
// fails or takes unusually long. Calls that lose are left to finish, because a
// late answer clears a node's name.
type hedgedCall[T any] struct {
	client   *Client
	near     format.Hash // the nodes are asked in this block's order
	rtt      *stopwatch
	minDelay time.Duration // patience
	grace    time.Duration // for which all nodes must go on denying
	isLong   bool          // a call may well take longer than a user would wait for a dead node: see watchForSilence
	ask      func(*format.Node) (T, error)
	except   *format.NodeID // if set, a node that is not asked
	// duplicates, if set, is needed to ask a node while another may still answer.
	duplicates permit

	started int           // calls
	release func()        // gives duplicates back, once. It is nil until that is taken
	winner  format.NodeID // whose answer run has returned

	outcomes chan outcome[T]
	running  []format.NodeID // calls carry over from round to round
	troubled []format.NodeID
}

type outcome[T any] struct {
	node  format.NodeID
	value T
	err   error
	took  time.Duration
	final bool
}

// run starts round after round until one has a winner, ctx ends, or enough
// nodes report the same lasting trouble. It also gives up, with ErrMissing,
// once no node has had a good copy for its grace.
func (r *hedgedCall[T]) run(ctx context.Context) (value T, err error) {
	r.outcomes = make(chan outcome[T], maxRunning)
	var deniedSince time.Time
	began := time.Now()
	defer func() {
		if r.release != nil { // The second call may hang.
			time.AfterFunc(time.Since(began), r.release)
		}
	}()
	err = r.client.pool.Retry(ctx, func() (bool, error) {
		nodes := r.nodes()
		last, denied := r.round(ctx, nodes)
		if last.final {
			value = last.value
			r.winner = last.node
			return true, last.err
		}
		mayHave := func(n *format.Node) bool { return !slices.Contains(denied, n.ID) }
		if len(nodes) > 0 && !slices.ContainsFunc(nodes, mayHave) {
			deniedSince = cmp.Or(deniedSince, time.Now())
			return time.Since(deniedSince) >= r.grace, ErrMissing
		}
		deniedSince = time.Time{}
		if err := r.client.review(began); err != nil {
			return true, err
		}
		if len(denied) > 0 && r.client.IsPurged != nil && r.client.IsPurged(r.near) {
			return true, ErrMissing
		}
		if last.denies() {
			return false, errors.New("some nodes do not answer")
		}
		return false, last.err
	})
	return value, err
}

// nodes returns those that may be asked, in order.
func (r *hedgedCall[T]) nodes() []*format.Node {
	isLeftOut := func(n *format.Node) bool { return r.except != nil && n.ID == *r.except }
	return slices.DeleteFunc(r.client.order(r.near), isLeftOut)
}

func (o *outcome[T]) denies() bool { return o.err == ErrMissing || o.err == ErrCorrupt }

// judge decides whether an outcome ends the race.
func (r *hedgedCall[T]) judge(o *outcome[T], nodes int) {
	r.running = slices.DeleteFunc(r.running, func(id format.NodeID) bool { return id == o.node })
	if o.final = o.err == nil; o.final {
		r.rtt.observe(o.took)
	} else if errors.Is(o.err, ErrFull) || errors.Is(o.err, ErrBackend) {
		if !slices.Contains(r.troubled, o.node) {
			r.troubled = append(r.troubled, o.node)
		}
		o.final = len(r.troubled) >= min(Replicas, nodes/2+1)
	}
}

const (
	maxRunning = 8
	// denialGrace is for a block that is changing hands: one round may ask its new
	// holders too early and its old ones too late.
	denialGrace = time.Second
)

// round asks each node once. It returns the last outcome, and the nodes that
// had no good copy.
func (r *hedgedCall[T]) round(ctx context.Context, nodes []*format.Node) (last outcome[T], denied []format.NodeID) {
	all := len(nodes)
	patience := r.rtt.patience(r.minDelay)
	timer := time.NewTimer(patience)
	defer timer.Stop()
	watching, stopWatching := context.WithCancel(context.Background())
	defer stopWatching()
	overtake := func(n *format.Node) {
		peer := r.client.pool.peer(n)
		peer.noteMissed(&peer.overtaken)
		nodes = Prefer(nodes, r.client.pool.lagging)
	}
	isSilent := false // a node that was asked is, so that no link carries its call
	for ctx.Err() == nil {
		for len(nodes) > 0 && slices.Contains(r.running, nodes[0].ID) {
			nodes = nodes[1:]
		}
		var asked *format.Node
		var silent <-chan struct{}
		var awaited permit
		if len(nodes) > 0 && len(r.running) > 0 && r.duplicates != nil && r.release == nil && !isSilent {
			awaited = r.duplicates
			timer.Stop()
		} else if len(nodes) > 0 && len(r.running) < maxRunning {
			asked, nodes = nodes[0], nodes[1:]
			r.start(asked)
			timer.Reset(patience)
			if r.isLong && len(nodes) > 0 {
				silent = r.client.pool.watchForSilence(watching, asked, nodes[0])
			}
		} else if len(r.running) > 0 {
			timer.Reset(patience + 250*time.Millisecond)
		} else {
			break
		}
		select {
		case last = <-r.outcomes:
			if r.judge(&last, all); last.final {
				return last, denied
			}
			if last.denies() {
				denied = append(denied, last.node)
			}
		case awaited <- struct{}{}:
			r.release = sync.OnceFunc(func() { <-r.duplicates })
			nodes = Prefer(nodes, r.client.pool.lagging)
		case <-silent:
			isSilent = true
			overtake(asked)
		case <-timer.C:
			if asked == nil { // only silent nodes are left, and the others may have news by now
				return last, denied
			}
			overtake(asked)
			patience *= 2 // if all are slow, more calls only make it worse
		case <-ctx.Done():
		}
	}
	return last, denied
}

func (r *hedgedCall[T]) start(n *format.Node) {
	r.running = append(r.running, n.ID)
	r.started++
	release := r.release
	go func() {
		began := time.Now()
		value, err := r.ask(n)
		if release != nil {
			release()
		}
		r.outcomes <- outcome[T]{node: n.ID, value: value, err: err, took: time.Since(began)}
	}()
}
