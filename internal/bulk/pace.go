package bulk

import (
	"context"
	"sync"
	"time"
)

const (
	// sharedRate is the bytes a second that a client moves, each way, while the
	// cluster has other work. Flat out, it would fill the queues of the nodes'
	// disks and cores, and every small operation would wait in them.
	sharedRate = 350e6
	// burst is how far ahead of that rate it may be.
	burst = 12 * time.Millisecond
	// How often it times a read, and how much slower than the fastest one may be.
	askEvery, slack = 20 * time.Millisecond, 3 * time.Millisecond
)

// A Pacer makes large transfers in one direction leave room for others. A client
// that stays under the rate neither waits nor asks anything.
type Pacer struct {
	probe func() // makes a small fresh read

	mu      sync.Mutex
	paidTo  time.Time // when all that was let through would be done
	asked   time.Time
	rate    float64
	fastest time.Duration
}

// NewPacer returns a pacer that speeds up for as long as probe stays fast.
func NewPacer(probe func()) *Pacer { return &Pacer{probe: probe, rate: sharedRate, fastest: time.Hour} }

// Wait returns when about size bytes may be moved, or ctx has ended.
func (p *Pacer) Wait(ctx context.Context, size int) {
	if size <= heavy {
		return
	}
	if delay := p.book(size); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

func (p *Pacer) book(size int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	ahead := max(p.paidTo.Sub(now), 0)
	if (ahead > burst || p.rate > sharedRate) && now.Sub(p.asked) > askEvery {
		p.asked = now
		go p.ask()
	}
	p.paidTo = now.Add(ahead + time.Duration(float64(size)/p.rate*1e9))
	return ahead - burst
}

func (p *Pacer) ask() {
	began := time.Now()
	p.probe()
	took := time.Since(began)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.fastest = min(p.fastest, took); took < p.fastest+slack {
		p.rate = min(p.rate*1.1, 10*sharedRate)
	} else {
		p.rate = max(p.rate*0.8, sharedRate)
	}
}
