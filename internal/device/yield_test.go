package device

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// starve has a twin ask for pauses until one is as long as it needs, and returns when that one ends. Each
// failed attempt takes the twin as long as a good one, and gets only its announcement into the history.
func starve(t *testing.T, s *sharing, now time.Time, needs time.Duration) time.Time {
	t.Helper()
	for counter := range uint32(3) {
		if pause := s.beginPause(now, counter); pause >= needs {
			return now.Add(pause)
		}
		s.adjustYield(&format.Structure{Counter: counter, Update: format.Update{Reserve: new(format.ReservationRequest)}})
		now = now.Add(needs)
	}
	t.Fatalf("a twin that needs %v has failed three times", needs)
	return now
}

func TestAPauseSoonLastsAsLongAsASlowTwinNeeds(t *testing.T) {
	for _, needs := range []time.Duration{100 * time.Millisecond, time.Second, 6 * time.Second, 18 * time.Second} {
		var s sharing
		now := time.Now()
		for range 3 {
			now = starve(t, &s, now, needs)
			s.adjustYield(new(format.Structure))
		}
	}
}

func TestAPauseShrinksOnceTheTwinHasSavedOrGone(t *testing.T) {
	var s sharing
	now := starve(t, &s, time.Now(), 18*time.Second)
	gone := s
	if pause := gone.beginPause(now.Add(time.Minute), 9); pause != minYield {
		t.Errorf("a minute later, the pause is %v", pause)
	}
	// A busy twin can be in the middle of an update at the end of every pause.
	for range 10 {
		s.adjustYield(&format.Structure{Counter: s.counterLeft + 100, Update: format.Update{Reserve: new(format.ReservationRequest)}})
		now = now.Add(s.beginPause(now, s.counterLeft+102))
	}
	if s.yieldFor != minYield {
		t.Errorf("for a twin that saves much, the pause is %v", s.yieldFor)
	}
}
