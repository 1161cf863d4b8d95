package device

import (
	"cmp"
	"time"

	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A node that is paused, cut off or without power closes no connection. To give one up costs all that it has begun,
// so that waits for silentFor. But much sooner the device dials a second node, and moves if the first is still silent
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

// A standby is the second connection.
type standby struct {
	notBefore time.Time
	ready     *dialResult // it has won, and the next session is to use it
}

// suspectAt returns when a second node is to be dialled if the first stays silent, or zero for never.
func (se *session) suspectAt(now time.Time) time.Time {
	isHeavy := now.Before(se.heavyUntil)
	if !se.isAnswering() || isHeavy || now.Before(se.standby.notBefore) || len(se.order) < leastNodesForStandby {
		return time.Time{}
	}
	return se.lastHeard.Add(suspectAfter + usualWaits*cmp.Or(se.usualWait, se.conn.Handshake))
}

// watchForSilence dials a second node if it is time, and otherwise sets the timer for that. The mutex is held.
func (se *session) watchForSilence(now time.Time) {
	switch at := se.suspectAt(now); {
	case at.IsZero():
	case now.Before(at):
		se.armTimer(at)
	default:
		se.standby.notBefore = now.Add(standbyEvery)
		silent, candidates := se.conn, se.candidatesAfter(se.nodes(), se.node)
		se.running.Go(func() { se.raceSilentNode(silent, now, candidates) })
	}
}

func (se *session) raceSilentNode(silent *wire.Conn, suspected time.Time, candidates []candidate) {
	dialled := se.dialFirst(candidates, silentFor)
	if dialled.err != nil {
		return
	}
	se.mu.Lock()
	defer se.mu.Unlock()
	se.hearPartOfReply()
	if se.conn != silent || se.lastHeard.After(suspected) || !se.outstanding() {
		dialled.conn.Close()
		return
	}
	se.standby.ready = &dialled
	se.hangUp()
	se.history.archive.leave(silent.Peer)
}

// take returns the connection that has won, if there is one.
func (s *standby) take() *dialResult {
	ready := s.ready
	s.ready = nil
	return ready
}
