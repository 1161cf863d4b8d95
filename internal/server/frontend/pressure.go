package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// A node tells large transfers how small operations fare, by the longest wait of its last window: for the
// processor, or for an item to be ordered. It holds that against what is usual here.
const (
	// Waits are calm up to half as long again as usual, and calmMargin. But not beyond longestCalm,
	// or a long transfer could make any wait the usual one.
	calmMargin  = time.Millisecond
	longestCalm = 25 * time.Millisecond
	// They are overloaded beyond this many times the usual, and longestCalm.
	overloadTimes = 3
)

type pressure struct {
	longest time.Duration // in this window
	last    time.Duration // in the one before
	usual   time.Duration // about the lower quartile of those
}

func (p *pressure) endWindow() {
	p.last = p.longest
	p.longest = 0
	switch {
	case p.usual == 0:
		p.usual = p.last
	case p.last > p.usual:
		p.usual += p.usual / 50
	default:
		p.usual -= 3 * p.usual / 50
	}
	p.usual = max(p.usual, calmMargin)
}

func (p *pressure) level() blockrpc.Pressure {
	switch wait := max(p.last, p.longest); {
	case wait <= min(p.usual*3/2+calmMargin, longestCalm):
		return blockrpc.Calm
	case wait <= overloadTimes*p.usual+longestCalm:
		return blockrpc.Strained
	}
	return blockrpc.Overloaded
}

const idleAfter = 50 * time.Millisecond

// Pressure is Idle if nobody, at any node, has read or saved for a moment, and not because they are kept waiting.
func (f *Frontend) Pressure() blockrpc.Pressure {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.busy) == 0 && time.Since(f.tipAt) > idleAfter {
		return blockrpc.Idle
	}
	return f.pressure.level()
}
