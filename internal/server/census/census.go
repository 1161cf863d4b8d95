// Package census counts the copies of every live block. A node can speak only for the blocks
// that it holds, so nothing else notices one whose holders are all gone. The leader counts in the
// background, and any node does when an administrator asks, as before a node is removed.
package census

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/blocks"
	"forkguard.dev/forkguard/internal/server/ledger/contents"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// History is the node's ledger, as far as a count needs it.
type History interface {
	// ServedContents visits the files of every state that clients may ask for, up to the last checkpoint,
	// and the blocks of cold history. It reads some of those with get.
	ServedContents(ctx context.Context, get store.BlockFunc, pace func() error, visit contents.ContentFunc) error
	// AwaitCheckpoint returns once a checkpoint holds all that has been applied.
	AwaitCheckpoint(context.Context) error
	// Fence voids the updates whose blocks were checked under an earlier policy.
	Fence(context.Context) error
}

// Config is what a Census works with.
type Config struct {
	Blocks  *blocks.Store
	CatchUp func() error // returns once all that was committed before the call has been applied
	Leads   func() bool
	Logger  *slog.Logger
}

// A Census makes one count at a time. It is safe for concurrent use.
type Census struct {
	Config
	history History
	asked   chan struct{}
	counted atomic.Uint64 // blocks and other steps of a walk, ever

	mu        sync.Mutex
	begun     uint64 // numbers the counts that were asked for
	fence     bool   // the next of those must
	interrupt func() // ends a count that nobody asked for
	answer    outcome
	answered  chan struct{} // is closed and replaced with each answer
	latest    *result
}

// An outcome is how a count ended that was asked for.
type outcome struct {
	number uint64
	result *result
	err    error
}

// New returns a census, which counts once it is Run.
func New(c Config) *Census {
	// A ticket from before a restart must not pass for one of these.
	first := rand.Uint64() / 2
	return &Census{
		Config: c, asked: make(chan struct{}, 1), interrupt: func() {},
		begun: first, answer: outcome{number: first}, answered: make(chan struct{}),
	}
}

const (
	pollEvery = time.Second
	// After a count, the leader rests for at least a time, and for a multiple of what the count took.
	// It hurries if blocks lack copies, or something has happened to a node.
	usualRest, usualMultiple     = time.Hour, 20
	hurriedRest, hurriedMultiple = 5 * time.Second, 4
)

// Run counts the blocks of a history, and returns when ctx ends.
func (c *Census) Run(ctx context.Context, history History) {
	c.history = history
	var (
		ended  = time.Now()
		took   time.Duration
		upsets uint64
		isWell bool
	)
	isDue := func() bool {
		if isWell && upsets == c.Blocks.Upsets() {
			return time.Since(ended) > max(usualRest, usualMultiple*took)
		}
		return time.Since(ended) > max(hurriedRest, hurriedMultiple*took)
	}
	for {
		count := c.countUnasked
		select {
		case <-ctx.Done():
			return
		case <-c.asked:
			count = c.countAsked
		case <-time.After(pollEvery):
			if !c.Leads() {
				isWell = false
				c.publish(nil) // it would only grow stale
				continue
			}
			if !isDue() {
				continue
			}
		}
		began := time.Now()
		upsets = c.Blocks.Upsets()
		r, err := count(ctx)
		ended = time.Now()
		took = ended.Sub(began)
		isWell = err == nil && r.Short == 0 && r.Lost == 0
		if err == nil {
			c.publish(r)
		} else if !errors.Is(err, context.Canceled) {
			c.Logger.Warn("cannot count the blocks for now", "error", err)
		}
	}
}

func (c *Census) countUnasked(ctx context.Context) (*result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mu.Lock()
	c.interrupt = cancel
	c.mu.Unlock()
	if len(c.asked) > 0 {
		return nil, context.Canceled
	}
	return c.count(ctx)
}

func (c *Census) countAsked(ctx context.Context) (r *result, err error) {
	c.mu.Lock()
	c.begun++
	number, fence := c.begun, c.fence
	c.fence = false
	select {
	case <-c.asked: // this count is late enough for that request too
	default:
	}
	c.mu.Unlock()

	err = c.CatchUp()
	if err == nil && fence {
		err = c.history.Fence(ctx)
	}
	if err == nil {
		err = c.history.AwaitCheckpoint(ctx)
	}
	if err == nil {
		r, err = c.count(ctx)
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.answer = outcome{number, r, err}
	close(c.answered)
	c.answered = make(chan struct{})
	return r, err
}

func (c *Census) publish(r *result) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r != nil && r.Lost > 0 && (c.latest == nil || c.latest.Lost != r.Lost) {
		c.Logger.Error("no node that answers has some blocks; 'forkguard cluster lost' names their files", "blocks", r.Lost, "absent", r.Absent)
	}
	c.latest = r
}

// Latest returns the last count if this node leads and has made one, or else nil.
func (c *Census) Latest() *wire.BlockCount {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.latest == nil {
		return nil
	}
	return c.summarize(c.latest)
}

// Answer serves wire.CallCount. The count covers all that was committed before the request that started it.
func (c *Census) Answer(ctx context.Context, request wire.CountRequest) (*wire.CountAnswer, error) {
	ticket := request.Ticket
	if ticket == 0 {
		ticket = c.ask(request.Fence)
	}
	limit := time.NewTimer(pollEvery)
	defer limit.Stop()
	for {
		c.mu.Lock()
		last, answered, begun := c.answer, c.answered, c.begun
		c.mu.Unlock()
		isOver := last.number >= ticket
		switch {
		case ticket > begun+1, isOver && last.result == nil && last.err == nil:
			return nil, errors.New("this node has not begun that count")
		case isOver && last.err != nil:
			return nil, last.err
		case isOver:
			return &wire.CountAnswer{Ticket: ticket, Count: c.summarize(last.result), LostVersions: last.result.lostVersions}, nil
		}
		select {
		case <-answered:
		case <-limit.C:
			return &wire.CountAnswer{Ticket: ticket, Counted: c.counted.Load()}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// ask returns the number of a count that has yet to begin.
func (c *Census) ask(fence bool) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fence = c.fence || fence
	select {
	case c.asked <- struct{}{}:
	default:
	}
	c.interrupt()
	return c.begun + 1
}
