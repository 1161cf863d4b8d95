package frontend

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

func TestClientsLeaveASickNodeButNotABusyOne(t *testing.T) {
	for _, c := range []struct {
		name           string
		othersTake     uint32 // ms, up from 2
		wereSlow       format.NodeID
		windows, leave int
	}{
		{"it alone is slow", 2, 0, 10, 127 * firstEvacuees},
		{"it is slow for a moment", 2, 0, 4, firstEvacuees},
		{"the others have no room", 100, 0, 10, 0},
		{"the others were slow a moment ago", 2, 4, 10, 0},
	} {
		f, now := bareFront(), time.Now()
		f.Logger = slog.New(slog.DiscardHandler)
		f.Broadcast = func(PeerMsg) {}
		f.health.peers = map[format.NodeID]peerLatency{}
		window := func(own time.Duration, others uint32, slow format.NodeID) int {
			now = now.Add(latencyWindow)
			for node := format.NodeID(1); node <= 4; node++ {
				f.health.hear(LatencyMsg{Node: node, ItemMicros: 1000 * others, Slow: node <= slow}, now)
			}
			f.health.items.add(own, latencyWindow)
			return f.endLatencyWindow(now)
		}
		now = now.Add(time.Hour)
		window(2*time.Millisecond, 2, c.wereSlow)
		leave := 0
		for range c.windows {
			leave += window(time.Second, c.othersTake, 0)
		}
		for range 10 {
			leave += window(2*time.Millisecond, 2, 0)
		}
		if leave != c.leave {
			t.Errorf("%s: %d clients leave, want %d", c.name, leave, c.leave)
		}
	}
}

func TestSavesGoOneItemAtATimeWhileVouchersStayBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyScene(t, 0)
		c.save(3)
		first := c.tip.Size()
		c.vouchers.holding = true
		second := c.save(4).saves[0]
		if second.appliedAt > 0 {
			t.Fatal("a save was ordered while the vouchers had yet to reach the last")
		}
		c.commit()
		c.vouchers.holding = true
		third := c.sessions[5][0]
		third.saves = []*save{saveOf(third, format.OpUpdate, 1)}
		third.release()
		for _, size := range []uint64{first, second.appliedAt} {
			c.vouchers.vouched.Size = size
			c.propose(time.Now())
			if proposed := len(c.sequencer.saves) == 0; proposed != (size > first) {
				t.Errorf("with %d of %d vouched for, the next save is proposed: %v", size, second.appliedAt, proposed)
			}
		}
	})
}
