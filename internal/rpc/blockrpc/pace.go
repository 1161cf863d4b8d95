package blockrpc

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	// sharedRate is the bytes a second that a client moves, each way, while the
	// cluster has other work. Flat out, it would fill the queues of the nodes'
	// disks and cores, and every small operation would wait in them.
	sharedRate = 350e6
	// burst is how far ahead of that rate it may be.
	burst = 12 * time.Millisecond
	// A block under this size is a whole file, or the end of one. It goes ahead of the
	// blocks that a stream has asked for in advance.
	shortBlock, headStart = 768 << 10, 200 * time.Millisecond
	// How often it asks whether the cluster is idle, and how long it believes a yes.
	askEvery, believeFor = 100 * time.Millisecond, time.Second
)

// A Pacer makes large transfers in one direction leave room for others. A client
// that stays under the rate neither waits nor asks anything.
type Pacer struct {
	client *Client

	mu     sync.Mutex
	paidTo time.Time // when all that was let through would be done, at sharedRate
	asked  time.Time
	idleAt time.Time     // of the last answer, if it was a yes
	idle   chan struct{} // closed by the next yes
}

// NewPacer returns a pacer that asks c's nodes.
func (c *Client) NewPacer() *Pacer { return &Pacer{client: c, idle: make(chan struct{})} }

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
	if ahead > burst && now.Sub(p.asked) > askEvery {
		p.asked = now
		go p.ask()
	}
	if ahead > burst && now.Sub(p.idleAt) < believeFor {
		return 0, nil
	}
	p.paidTo = now.Add(ahead + time.Duration(float64(size)/sharedRate*1e9))
	return ahead - burst, p.idle
}

// ask takes a node's word. A false one costs only speed.
func (p *Pacer) ask() {
	nodes := p.client.order(format.Hash{byte(rand.Int())})
	if len(nodes) == 0 {
		return
	}
	var idle Idle
	err := p.client.pool.Call(context.Background(), nodes[0], KindBackpressure, 0, nil, &idle)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.idleAt = (time.Time{}); idle && err == nil {
		close(p.idle)
		p.idleAt, p.idle = time.Now(), make(chan struct{})
		p.paidTo = p.idleAt
	}
}
