package device

import (
	"testing"
	"time"
)

// openPicks returns some that were all drawn at one time.
func openPicks(count int, drawn time.Time) *spotChecker {
	s := new(spotChecker)
	for range count {
		s.picks = append(s.picks, &pick{drawn: drawn, due: drawn.Add(pickOverdue)})
	}
	return s
}

// feed gives a pick some bytes each second, and returns when another one is overdue.
func feed(s *spotChecker, fed, watched *pick, bytes int) time.Duration {
	for now := watched.drawn; now.Sub(watched.drawn) < time.Hour; now = now.Add(time.Second) {
		if now.After(watched.due) {
			break
		}
		s.observeProgress(fed, bytes, now)
	}
	return watched.due.Sub(watched.drawn)
}

func TestProgressPutsOffAStallWithinBounds(t *testing.T) {
	for _, c := range []struct {
		name         string
		fed, watched int
		bytes        int
		least, most  time.Duration
	}{
		{"a fair rate, but not for ever", 0, 0, fairByteRate, time.Minute, time.Minute},
		{"a pick that waits its turn", 0, 1, 100 * fairByteRate, time.Minute, time.Minute},
		{"a trickle", 0, 0, fairByteRate / 10, pickOverdue, pickOverdue + time.Second},
		{"a refused pick, while a later one is served", 1, 0, 100 * fairByteRate, pickOverdue, pickOverdue},
	} {
		s := openPicks(2, time.Now())
		if got := feed(s, s.picks[c.fed], s.picks[c.watched], c.bytes); got < c.least || got > c.most {
			t.Errorf("%s: overdue after %v", c.name, got)
		}
	}
}

func TestTimeCannotBeSavedUpForARefusal(t *testing.T) {
	now := time.Now()
	s := openPicks(1, now)
	s.observeProgress(s.picks[0], 100*fairByteRate, now.Add(time.Second))
	if got := s.picks[0].due.Sub(now); got != time.Second+pickOverdue {
		t.Errorf("overdue after %v", got)
	}
}

func TestPicksTakeTurnsOnlyWhileExcerptsAreLarge(t *testing.T) {
	now := time.Now()
	s := openPicks(3, now)
	s.picks[0].late = true
	waits := func(i int, at time.Time) bool { return at.Before(s.turnAt(s.picks[i])) }
	s.observeProgress(s.picks[1], largeExcerpt-1, now)
	if waits(2, now) {
		t.Error("a pick waits after a small excerpt")
	}
	s.observeProgress(s.picks[1], largeExcerpt, now)
	if waits(0, now) || waits(1, now) || !waits(2, now) {
		t.Error("after a large excerpt, not only the youngest pick waits")
	}
	if waits(2, now.Add(pickOverdue)) {
		t.Error("a refused pick holds up the others for good")
	}
}
