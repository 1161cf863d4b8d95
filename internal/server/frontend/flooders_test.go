package frontend

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// See journal/four-flooders-meet-only-the-ration.md.
func TestFourFloodersAreHeldToAWindow(t *testing.T) {
	openbug.Expect(t)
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
	if !isHeld(1) {
		t.Fatal("not even one flooder is held")
	}
	if !isHeld(4) {
		openbug.Shown(t, "none of four flooders waits")
	}
}
