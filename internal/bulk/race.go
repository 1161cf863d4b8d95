package bulk

import (
	"context"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/format"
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

// lagging reports whether n is down, or has yet to answer a call that it was
// overtaken on.
func (p *Pool) lagging(n *format.Node) bool {
	peer := p.peer(n)
	return peer.stands(&peer.failed) || peer.stands(&peer.outrun)
}

// A race asks nodes one after another until one succeeds, moving on when a node
// fails or takes unusually long. Calls that lose are left to finish, because a
// late answer clears a node's name.
type race[T any] struct {
	client *Client
	near   format.Hash // the nodes are asked in this block's order
	watch  *stopwatch
	least  time.Duration // patience
	ask    func(*format.Node) (T, error)

	outcomes chan outcome[T]
	running  []format.NodeID // calls carry over from round to round
}

type outcome[T any] struct {
	node  format.NodeID
	value T
	err   error
	took  time.Duration
}

// run starts round after round until one has a winner, ctx ends, or judge
// makes a final verdict of a round's errors.
func (r *race[T]) run(ctx context.Context, judge func(errs []error, nodes int) (bool, error)) (value T, err error) {
	r.outcomes = make(chan outcome[T], maxRunning)
	err = r.client.pool.Retry(ctx, func() (bool, error) {
		nodes := r.client.order(r.near)
		winner, errs := r.round(ctx, nodes)
		if winner == nil {
			return judge(errs, len(nodes))
		}
		r.watch.observe(winner.took)
		value = winner.value
		return true, nil
	})
	return value, err
}

const maxRunning = 8

func (r *race[T]) round(ctx context.Context, nodes []*format.Node) (winner *outcome[T], errs []error) {
	patience := r.watch.patience(r.least)
	timer := time.NewTimer(patience)
	defer timer.Stop()
	for ctx.Err() == nil {
		for len(nodes) > 0 && slices.Contains(r.running, nodes[0].ID) {
			nodes = nodes[1:]
		}
		var asked *format.Node
		if len(nodes) > 0 && len(r.running) < maxRunning {
			asked, nodes = nodes[0], nodes[1:]
			r.start(asked)
			timer.Reset(patience)
		} else if len(r.running) > 0 {
			timer.Reset(patience + 250*time.Millisecond)
		} else {
			break
		}
		select {
		case o := <-r.outcomes:
			if o.err == nil {
				return &o, nil
			}
			r.running = slices.DeleteFunc(r.running, func(id format.NodeID) bool { return id == o.node })
			errs = append(errs, o.err)
		case <-timer.C:
			if asked == nil { // only silent nodes are left, and the others may have news by now
				return nil, errs
			}
			r.client.pool.peer(asked).outrun.mark()
			patience *= 2 // if all are slow, more calls only make it worse
		case <-ctx.Done():
		}
	}
	return nil, errs
}

func (r *race[T]) start(n *format.Node) {
	r.running = append(r.running, n.ID)
	go func() {
		began := time.Now()
		value, err := r.ask(n)
		r.outcomes <- outcome[T]{n.ID, value, err, time.Since(began)}
	}()
}
