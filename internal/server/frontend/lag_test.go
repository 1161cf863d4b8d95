package frontend

import (
	"log/slog"
	"math"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/server/fair"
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

func TestANodeReportsHowFastItsSlowestDeviceReplays(t *testing.T) {
	for _, c := range []struct {
		name     string
		perReply time.Duration
		vouches  int
		want     uint64
	}{
		{name: "a fast device that catches up", perReply: 20 * time.Millisecond, vouches: 20, want: 50 << 20},
		{name: "a device that has caught up", perReply: time.Second, vouches: 30, want: fair.NoLag},
		{name: "a device that takes nothing", perReply: time.Second},
		{name: "2 MiB a second", perReply: time.Second / 2, vouches: 4, want: 2 << 20},
		{name: "a device that creeps", perReply: 9 * time.Second, vouches: 4, want: 1 << 20 / 9},
	} {
		f, now := bareFront(), time.Now()
		f.Logger = slog.New(slog.DiscardHandler)
		var reported uint64
		f.Broadcast = func(news PeerMsg) { reported = news.Lag.BytesPerSecond }
		s := f.replayer(30, now)
		for i := range c.vouches {
			now = now.Add(c.perReply)
			s.backlog.vouched(uint64(i+1), now)
		}
		f.findLag(now.Add(c.perReply))
		if math.Abs(float64(reported)-float64(c.want)) > float64(c.want)/250 {
			t.Errorf("for %s, it reports %d bytes a second, not %d", c.name, reported, c.want)
		}
	}
}
