package failover

import (
	"cmp"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A node that is paused, cut off or without power closes no connection. To give one up costs all that it has begun,
// so that waits for SilentFor. But much sooner the device dials a second node, and moves if the first is still silent
// when that one has answered. On a slow link or a busy machine the handshake loses this race, and nothing moves.
// journal/a-silent-node.md has the numbers.
const (
	// suspectAfter is a little over two of a node's heartbeats. usualWaits are added.
	suspectAfter = 2*wire.HeartbeatEvery + 20*time.Millisecond
	// A device does this at most so often, since handshakes add to an overload.
	standbyEvery = 5 * time.Second
	// With fewer nodes, none can answer while one is silent.
	leastNodesForStandby = 3
)

// SuspectAt returns when a second node is to be dialled if that of a session stays silent, or zero for never. conn may be nil.
func (w *Watch) SuspectAt(conn *wire.Conn, r *Rota, now time.Time) time.Time {
	isAnswering, isHeavy := conn != nil && w.Failures == 0, now.Before(w.heavyUntil)
	if !isAnswering || isHeavy || now.Before(w.nextStandby) || len(r.order) < leastNodesForStandby {
		return time.Time{}
	}
	return w.LastHeard.Add(suspectAfter + usualWaits*cmp.Or(w.usualWait, conn.Handshake))
}

// BeginStandby is called when that time has come, and returns the nodes to dial.
func (w *Watch) BeginStandby(r *Rota, nodes []format.Node, now time.Time) []Candidate {
	w.nextStandby = now.Add(standbyEvery)
	return r.candidatesAfter(nodes, r.Turn)
}
