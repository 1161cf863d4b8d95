package campaign

import (
	"time"

	"forkguard.dev/forkguard/internal/lab/harm"
)

// slowFaults leave every node alive. None excuses a refused save.
var slowFaults = []fault{
	{name: "slow-link", weight: 3, strike: func(t *trial) error { return t.endureSlowness(t.do("slow", t.target())) }},
	{name: "starved-node", weight: 3, strike: func(t *trial) error {
		defer t.starve([]time.Duration{4, 20, 100}[t.rand.IntN(3)]*time.Millisecond, t.target())()
		return t.endureSlowness(nil)
	}},
	{name: "starved-overload", weight: 1, strike: func(t *trial) error {
		defer t.starve(harm.StutterPeriod/2, t.cluster.Members()...)()
		return t.flood(extraDevices, 32)
	}},
	{name: "surge", weight: 1, strike: (*trial).surge, nodes: 3},
}

// endureSlowness leaves time for the lead and the clients to move.
func (t *trial) endureSlowness(err error) error {
	sleep(t.ctx, 2*time.Second)
	return t.endure(err)
}

// starve lets some nodes run for only so long in each harm.StutterPeriod.
func (t *trial) starve(running time.Duration, nodes ...int) (end func()) {
	return harm.Stutter(running, nodes, t.cluster.Signal)
}
