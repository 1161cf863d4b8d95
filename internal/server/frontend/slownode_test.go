package frontend

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

func TestOnlyANodeMuchSlowerThanTheOthersSendsItsClientsAway(t *testing.T) {
	const ms = time.Millisecond
	well := LatencyMsg{StallMicros: 100, ItemMicros: 3000}
	for name, c := range map[string]struct {
		tick, item, length time.Duration
		others             LatencyMsg
		cameBack, want     bool
	}{
		"as fast as the others":        {tick: tickEvery, item: 3 * ms, length: 5000 * ms, others: well},
		"slow items":                   {tick: tickEvery, item: 40 * ms, length: 1000 * ms, others: well, want: true},
		"starved among idle nodes":     {tick: 200 * ms, length: 1000 * ms, others: LatencyMsg{StallMicros: 100}, want: true},
		"slow items among idle nodes":  {tick: tickEvery, item: 40 * ms, length: 5000 * ms, others: LatencyMsg{StallMicros: 100}},
		"one long stall":               {tick: 3000 * ms, item: 3000 * ms, length: 3000 * ms, others: well},
		"all are starved":              {tick: 200 * ms, item: 300 * ms, length: 5000 * ms, others: LatencyMsg{StallMicros: 120e3, ItemMicros: 200e3}},
		"a client with no other place": {tick: 200 * ms, length: 5000 * ms, others: well, cameBack: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := &Frontend{
				Config:   Config{Broadcast: func(PeerMsg) {}, Logger: slog.New(slog.DiscardHandler)},
				tip:      &epoch.Epoch{State: &state.State{Policy: &state.Policy{Nodes: make([]format.Node, 3)}}},
				balancer: balancer{redirectedAt: map[format.DeviceID]time.Time{}},
				health:   health{peers: map[format.NodeID]peerLatency{}},
			}
			s := &session{frontend: f}
			f.sessions = map[format.DeviceID][]*session{0: {s}}
			if c.cameBack {
				f.redirectedAt[0] = time.Now()
			}
			for began := time.Now(); time.Since(began) <= c.length && s.refusal.Load() == nil; time.Sleep(c.tick) {
				for _, c.others.Node = range []format.NodeID{1, 2} {
					f.ReceiveLatency(c.others)
				}
				f.health.itemTook = c.item
				f.checkHealth(LogStatus{Ready: true}, time.Now())
			}
			if sentAway := s.refusal.Load() != nil; sentAway != c.want {
				t.Errorf("%s: sent away: %v", name, sentAway)
			}
		})
	}
}
