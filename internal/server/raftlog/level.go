package raftlog

import "time"

// A node that is catching up would keep its clients waiting until it has. So it is not ready on reaching its fence, if the log
// has grown far beyond that during a long replay. Nor does it stay ready once it finds that it is far behind the leader.
const (
	levelLag = 2 * maxUnapplied
	// A busy node may never come so near. It is level once it has been within maxSpareLag for this long.
	nearTicks = int(time.Second / tickInterval)
)

// A level says whether the Machine has come near the end of the log.
type level struct {
	isReached bool
	farAt     int // the last tick at which it was further than maxSpareLag
}

func (l *Log) noteLevel() {
	v, reach := &l.rejoin.level, max(l.leadersReach(), l.hard.commit)
	switch {
	case l.machine.applied+maxSpareLag < reach:
		*v = level{farAt: l.ticks}
	case !l.caughtUp():
		v.farAt = l.ticks
	case l.machine.applied+levelLag >= reach || l.ticks-v.farAt > nearTicks:
		v.isReached = true
	}
}

// leadersReach returns the last index that the leader is known to have.
func (l *Log) leadersReach() uint64 {
	switch {
	case !l.leader.known:
		return 0
	case l.source != nil:
		return l.source.commit
	}
	return max(l.syncedBy(l.leader.id), l.leader.commit)
}
