package fair

import (
	"math"
	"testing"
	"time"
)

var start = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func TestRationsFollowTheSlowestReplayer(t *testing.T) {
	for _, c := range []struct {
		bytesPerSecond uint64
		heavyUsers     int
		slowdown       float64
	}{
		{bytesPerSecond: NoLag, slowdown: 1},
		{bytesPerSecond: 50 << 20, slowdown: 1},
		{bytesPerSecond: 2 << 20, slowdown: 8},
		{bytesPerSecond: 2 << 20, heavyUsers: 3, slowdown: 24},
		{bytesPerSecond: 1 << 20 / 9, slowdown: maxSlowdown},
	} {
		var s Scheduler
		s.ration.heavyUsers = c.heavyUsers
		s.NoteReplayer(c.bytesPerSecond, start)
		s.NoteReplayer(NoLag, start) // another node's devices keep up
		if got := s.ration.slowdown(start); math.Abs(got-c.slowdown) > 0.1 {
			t.Errorf("%+v: the rations are divided by %.1f", c, got)
		}
		if s.ration.slowdown(start.Add(reportLasts+1)) != 1 {
			t.Errorf("%+v: the rations never come back", c)
		}
	}
}

func TestALaggingDeviceSlowsOnlyThoseAboveTheFloor(t *testing.T) {
	const user, floor = 1, ByteRate / maxSlowdown
	for rate, wantWait := range map[int]bool{floor * 9 / 10: false, floor * 2: true} {
		var s Scheduler
		now := start
		for range 100 {
			now = now.Add(time.Second / 10)
			s.NoteReplayer(0, now)
			s.Charge(Entry{Saves: []Applied{{User: user, Bytes: rate / 10}}}, now)
		}
		if s.InDebt(Sender{User: user}, now) != wantWait || s.ration.heavyUsers != 1 {
			t.Errorf("at %d bytes a second, the user waits: %v, and %d are heavy", rate, !wantWait, s.ration.heavyUsers)
		}
	}
}
