package device

import (
	"time"

	"forkguard.dev/forkguard/internal/device/failover"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// watchForSilence dials a second node if it is time (see failover/standby.go), and otherwise sets the timer for that. The mutex is held.
func (se *session) watchForSilence(now time.Time) {
	switch at := se.watch.SuspectAt(se.conn, &se.rota, now); {
	case at.IsZero():
	case now.Before(at):
		se.armTimer(at)
	default:
		silent, candidates := se.conn, se.watch.BeginStandby(&se.rota, se.nodes(), now)
		se.running.Go(func() { se.raceSilentNode(silent, now, candidates) })
	}
}

func (se *session) raceSilentNode(silent *wire.Conn, suspected time.Time, candidates []failover.Candidate) {
	dialled := se.dialFirst(candidates, failover.SilentFor)
	if dialled.Err != nil {
		return
	}
	se.mu.Lock()
	defer se.mu.Unlock()
	se.hearPartOfReply()
	if se.conn != silent || se.watch.LastHeard.After(suspected) || !se.outstanding() {
		dialled.Conn.Close()
		return
	}
	se.standby = dialled
	se.hangUp()
	se.history.archive.Leave(silent.Peer)
}
