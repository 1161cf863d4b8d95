package frontend

import (
	"log/slog"
	"math"
	"testing"
	"time"
)

// replayer adds a session that was sent count replies of a MiB, at a time.
func (f *Frontend) replayer(count int, at time.Time) *session {
	s := f.sessionOf(1)
	for i := range count {
		s.backlog.add(sentReplay{uint64(i + 1), 1 << 20, at})
	}
	f.replayers = map[*session]struct{}{s: {}}
	return s
}

func TestRationsFollowTheSlowestReplayer(t *testing.T) {
	for _, c := range []struct {
		name       string
		perReply   time.Duration
		vouches    int
		heavyUsers int
		slowdown   float64
	}{
		{name: "a fast device that catches up", perReply: 20 * time.Millisecond, vouches: 20, slowdown: 1},
		{name: "a device that has caught up", perReply: time.Second, vouches: 30, slowdown: 1},
		{name: "a device that takes nothing", perReply: time.Second, slowdown: 1},
		{name: "2 MiB a second", perReply: time.Second / 2, vouches: 4, slowdown: 8},
		{name: "the same, and three heavy users", perReply: time.Second / 2, vouches: 4, heavyUsers: 3, slowdown: 24},
		{name: "a device that creeps", perReply: 9 * time.Second, vouches: 4, slowdown: maxSlowdown},
	} {
		here := bareFront()
		there := bareFront()
		here.Logger = slog.New(slog.DiscardHandler)
		there.heavyUsers = c.heavyUsers
		now := time.Now()
		here.Broadcast = func(news PeerMsg) { there.recordLag(*news.Lag, now) }
		s := here.replayer(30, now)
		for i := range c.vouches {
			now = now.Add(c.perReply)
			s.backlog.vouched(uint64(i+1), now)
		}
		now = now.Add(c.perReply)
		here.findLag(now)
		if got := there.slowdown(now); math.Abs(got-c.slowdown) > 0.1 {
			t.Errorf("for %s, another node divides the rations by %.1f, not %v", c.name, got, c.slowdown)
		}
		if there.slowdown(now.Add(lagLasts+1)) != 1 {
			t.Errorf("for %s, the rations never come back", c.name)
		}
	}
}

func TestALaggingDeviceSlowsOnlyThoseAboveTheFloor(t *testing.T) {
	const device, floor = 1, replayByteRate / maxSlowdown
	for rate, wantWait := range map[int]bool{floor * 9 / 10: false, floor * 2: true} {
		f := bareFront()
		now := time.Now()
		for range 100 {
			now = now.Add(time.Second / 10)
			f.lastReady = now
			f.recordLag(Lag{}, now)
			f.chargeReplay(f.epochOf(device, rate/10, 0), now)
		}
		share := f.limitsOf(team.Policy.Devices[device].User)
		if f.overRation(share, shortBurst, now) != wantWait || f.heavyUsers != 1 {
			t.Errorf("at %d bytes a second, the user waits: %v, and %d are heavy", rate, !wantWait, f.heavyUsers)
		}
	}
}
