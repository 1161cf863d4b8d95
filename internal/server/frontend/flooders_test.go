package frontend

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

func TestFourFloodersAreHeldToAWindow(t *testing.T) {
	notYet := time.Now().Add(time.Hour) // so that nothing decays or runs out
	isHeld := func(flooders int) bool {
		const each, byTheCrowd = 1000, 100
		f := new(Frontend)
		f.atWork.last = 2 * crowdSessions
		f.flood.updates = recentCount{flooders*each + byTheCrowd, notYet}
		s := &session{frontend: f}
		s.updates = recentCount{each, notYet}
		v := new(save)
		v.entry.Structure.Op, v.arrived = format.OpUpdate, notYet
		return s.exceedsShare(v, 2*leastFloodWindow)
	}
	for _, flooders := range []int{1, 4, 15} {
		if !isHeld(flooders) {
			t.Errorf("none of %d flooders waits", flooders)
		}
	}
	if isHeld(2 * crowdSessions) {
		t.Error("a device waits that does no more than all others")
	}
}
