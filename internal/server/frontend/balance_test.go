package frontend

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// sentAway gives a front sessions with some rates, among other nodes with one
// rate, for two seconds. It returns the rates of those that were refused in
// each. The devices come back at once.
func sentAway(status LogStatus, nodes int, others uint32, rates ...int) (away []int) {
	f := &Frontend{
		Config:   Config{Broadcast: func(PeerMsg) {}},
		tip:      &epoch.Epoch{State: &state.State{Policy: &state.Policy{Nodes: make([]format.Node, nodes)}}},
		sessions: map[format.DeviceID][]*session{},
		balancer: balancer{redirectedAt: map[format.DeviceID]time.Time{}, loads: map[format.NodeID]peerLoad{}, measured: time.Now()},
	}
	for n := 1; n < nodes; n++ {
		f.ReceiveLoad(LoadMsg{format.NodeID(n), others})
	}
	status.Ready = true
	for second := range time.Duration(2) {
		for i, rate := range rates {
			s := &session{frontend: f, device: format.DeviceID(i)}
			s.operations.Store(int64(rate))
			f.sessions[s.device] = []*session{s}
		}
		f.balance(status, time.Now().Add((second+1)*time.Second))
		for i, rate := range rates {
			if f.sessions[format.DeviceID(i)][0].refusal.Load() != nil {
				away = append(away, rate)
			}
		}
	}
	return away
}

func TestWhoIsSentAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // whose clock never gets to close the sessions
		for _, c := range []struct {
			name      string
			got, want []int
		}{
			{"a small cluster's leader", sentAway(LogStatus{Leader: true, Voter: true}, 5, 10, 10), nil},
			{"a large cluster's leader, once", sentAway(LogStatus{Leader: true, Voter: true}, 10, 10, 10), []int{10}},
			{"a voter of ten", sentAway(LogStatus{Voter: true}, 10, 10, 10), nil},
			{"a voter of forty", sentAway(LogStatus{Voter: true}, 40, 10, 10), []int{10}},
			{"a fair share", sentAway(LogStatus{}, 10, 5000, 3000, 2000, 500), nil},
			{"a light load", sentAway(LogStatus{}, 10, 10, 500, 500, 500), nil},
			{"one heavy user", sentAway(LogStatus{}, 10, 1000, 9000, 10), nil},
			{"the busiest that helps", sentAway(LogStatus{}, 10, 4000, 6000, 2000, 1000, 10), []int{2000, 1000}},
		} {
			if !slices.Equal(c.got, c.want) {
				t.Errorf("%s: sent away %v, want %v", c.name, c.got, c.want)
			}
		}
	})
}
