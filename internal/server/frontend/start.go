package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// After a power cut all nodes start together, and the voters are ready first. If the others refused their clients,
// all would end up at the voters, having sent their backlogs to many nodes on the way. So in a large cluster
// a node that has just started keeps its clients waiting, unless it hears that most nodes serve.
const (
	// keepClientsFor bounds the wait at a node that has started behind a partition.
	keepClientsFor = 6 * time.Second
	// The backlogs fall unevenly on the nodes. So one that has kept a crowd waiting does not count as slow for this long.
	settleFor = 10 * time.Second
	// The clients of a lost leader come while its successor is elected. So they wait at any node that was ready this long ago.
	quickElection = 150 * time.Millisecond
)

// A start is that of this frontend. Its mutex guards it.
type start struct {
	at   time.Time
	kept int // sessions that have waited for it
}

// awaitReady reports whether the node is ready. It waits for that if the cluster is starting, or electing a leader.
func (s *session) awaitReady() bool {
	f := s.frontend
	for ticks := 0; !f.Log.Status().Ready; ticks++ {
		if !f.keepsWaiting(ticks == 0) {
			return false
		}
		if ticks%int(wire.HeartbeatEvery/tickEvery) == 0 && s.conn.Send(wire.KindHeartbeat, wire.Nothing) != nil {
			return false
		}
		select {
		case <-s.ctx.Done():
			return false
		case <-time.After(tickEvery):
		}
	}
	return true
}

func (f *Frontend) keepsWaiting(isNew bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.lastReady) < quickElection {
		return true
	}
	nodes := 0
	for _, n := range f.tip.State.Policy.Nodes {
		if n.State != format.NodeRemoved {
			nodes++
		}
	}
	mostServe := 2*len(f.health.peers) > nodes // only nodes that are ready tell their waits
	if nodes < spareLeaderFrom || mostServe || time.Since(f.start.at) > keepClientsFor {
		return false
	}
	if isNew {
		f.start.kept++
	}
	return true
}

func (s *start) isSettling(now time.Time) bool {
	return s.kept >= crowdSessions && now.Sub(s.at) < settleFor
}
