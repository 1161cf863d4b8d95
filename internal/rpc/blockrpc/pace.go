package blockrpc

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	// Flat out, a transfer would fill the queues of the nodes' disks and cores, and every small operation would wait
	// in them. So it starts at SharedRate bytes a second, and speeds up for as long as those stay calm. It falls
	// back to that rate while they are strained, and as far as leastRate while they are overloaded.
	SharedRate, leastRate = 350e6, 50e6
	speedUp, slowDown     = 1.15, 0.7
	// burst is how far ahead of that rate it may be.
	burst = 12 * time.Millisecond
	// A block under this size is a whole file, or the end of one. It goes ahead of the
	// blocks that a stream has asked for in advance.
	shortBlock, headStart = 768 << 10, 200 * time.Millisecond
	// How often it asks a node, and how long it believes the answer.
	askEvery, believeFor = 100 * time.Millisecond, time.Second
)

// A Pacer makes large transfers in one direction leave room for others. A client
// that stays under the rate neither waits nor asks anything.
type Pacer struct {
	base     float64 // the rate that it starts at
	pressure func() Pressure

	mu     sync.Mutex
	rate   float64
	paidTo time.Time // when all that was let through would be done, at that rate
	asked  time.Time
	idleAt time.Time     // of the last answer, if it was a yes
	idle   chan struct{} // closed by the next yes
}

// NewPacer returns a pacer that has base in place of SharedRate.
func NewPacer(base float64, pressure func() Pressure) *Pacer {
	return &Pacer{base: base, pressure: pressure, idle: make(chan struct{})}
}

// NewPacer returns a pacer that asks c's nodes.
func (c *Client) NewPacer() *Pacer { return NewPacer(SharedRate, c.askPressure) }

// Wait returns when about size bytes may be moved, or ctx has ended.
func (p *Pacer) Wait(ctx context.Context, size int) {
	if size <= largeRequest {
		return
	}
	delay, idle := p.reserve(size)
	if size < shortBlock {
		delay -= headStart
	}
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-idle:
		case <-ctx.Done():
		}
	}
}

func (p *Pacer) reserve(size int) (delay time.Duration, idle <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	ahead := max(p.paidTo.Sub(now), 0)
	if p.rate == 0 || ahead == 0 && now.Sub(p.asked) > believeFor {
		p.rate = p.base
	}
	if (ahead > burst || p.rate != p.base) && now.Sub(p.asked) > askEvery {
		p.asked = now
		go func() { p.heed(p.pressure(), time.Now()) }()
	}
	if ahead > burst && now.Sub(p.idleAt) < believeFor {
		return 0, nil
	}
	p.paidTo = now.Add(ahead + time.Duration(float64(size)/p.rate*1e9))
	return ahead - burst, p.idle
}

// askPressure takes a node's word. A false one costs only speed.
func (c *Client) askPressure() (pressure Pressure) {
	nodes := c.order(format.Hash{byte(rand.Int())})
	if len(nodes) == 0 || c.pool.Call(context.Background(), nodes[0], KindBackpressure, 0, nil, &pressure) != nil {
		return Strained
	}
	return pressure
}

func (p *Pacer) heed(pressure Pressure, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idleAt = time.Time{}
	switch pressure {
	case Idle:
		close(p.idle)
		p.idle = make(chan struct{})
		p.idleAt = now
		p.paidTo = now
		p.rate = p.base
	case Calm:
		if p.paidTo.After(now) { // a rate that holds nothing back has not been tried
			p.rate *= speedUp
		}
	case Overloaded:
		p.rate = max(p.rate*slowDown, leastRate)
	default:
		p.rate = min(max(p.rate*slowDown, p.base), p.rate*speedUp)
	}
}
