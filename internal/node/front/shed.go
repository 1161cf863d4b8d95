package front

import (
	"time"

	"forkguard.dev/forkguard/internal/wire"
)

// Every operation waits for the leader and the voters, so in a cluster that can
// spare them they send their clients to other nodes. A device that comes back
// may have nowhere else to go, and is left in peace for a while.
const (
	spareLeaderFrom = 8 // nodes
	spareVotersFrom = 20

	shedAfter  = time.Second // a short command is not worth moving
	shedAgain  = time.Minute
	shedAtOnce = 4
)

func (f *Front) shed(status Status, now time.Time) {
	nodes := len(f.tip.State.Policy.Nodes)
	if !status.Ready || !(status.Leader && nodes >= spareLeaderFrom || status.Voter && nodes >= spareVotersFrom) {
		return
	}
	count := 0
	for device, sessions := range f.sessions {
		if s := sessions[0]; now.Sub(s.began) > shedAfter && now.Sub(f.sentAway[device]) > shedAgain && !s.following() {
			f.sentAway[device] = now
			s.refuse(wire.Busy, "this node orders updates, and others have more time")
			if count++; count == shedAtOnce {
				return
			}
		}
	}
}
