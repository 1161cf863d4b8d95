package campaign

import (
	"context"
	"sync"
	"syscall"
	"time"
)

// slowFaults leave every node alive. None excuses a refused save.
var slowFaults = []fault{
	{name: "slow-link", weight: 3, strike: func(t *trial) error { return t.endureSlowness(t.do("slow", t.target())) }},
	{name: "starved-node", weight: 3, strike: func(t *trial) error {
		defer t.starve([]time.Duration{4, 20, 100}[t.rand.IntN(3)]*time.Millisecond, t.target())()
		return t.endureSlowness(nil)
	}},
	{name: "starved-overload", weight: 1, strike: func(t *trial) error {
		defer t.starve(starvePeriod/2, t.cluster.Members()...)()
		return t.flood(extraDevices, 32)
	}},
	{name: "surge", weight: 1, strike: (*trial).surge, nodes: 3},
}

const starvePeriod = 200 * time.Millisecond

// endureSlowness leaves time for the lead and the clients to move.
func (t *trial) endureSlowness(err error) error {
	sleep(t.ctx, 2*time.Second)
	return t.endure(err)
}

// starve lets some nodes run for only so long in each starvePeriod.
func (t *trial) starve(running time.Duration, nodes ...int) (end func()) {
	ctx, cancel := context.WithCancel(t.ctx)
	var starving sync.WaitGroup
	for _, n := range nodes {
		starving.Go(func() {
			for ctx.Err() == nil {
				t.cluster.Signal(n, syscall.SIGSTOP)
				sleep(ctx, starvePeriod-running)
				t.cluster.Signal(n, syscall.SIGCONT)
				sleep(ctx, running)
			}
		})
	}
	return func() {
		cancel()
		starving.Wait()
	}
}
