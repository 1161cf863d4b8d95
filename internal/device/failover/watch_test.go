package failover

import (
	"testing"
	"time"
)

func TestADeviceIsPatientOnlyWhileItReplaysHeavyEpochs(t *testing.T) {
	now := time.Now()
	l := Watch{heavyUntil: now.Add(heavyFor)}
	if l.silenceLimit(now) <= SilentFor || l.stallLimit(now) <= StalledFor {
		t.Errorf("it waits only %v for a word, and %v for an answer", l.silenceLimit(now), l.stallLimit(now))
	}
	later := now.Add(heavyFor)
	if l.silenceLimit(later) != SilentFor || l.stallLimit(later) != StalledFor {
		t.Errorf("afterwards it waits %v and %v", l.silenceLimit(later), l.stallLimit(later))
	}
}

func TestSlowAnswersAllowLongerSilence(t *testing.T) {
	now := time.Now()
	w := Watch{LastAnswered: now}
	for _, c := range []struct{ wait, least, most time.Duration }{
		{20 * time.Millisecond, SilentFor, SilentFor},
		{400 * time.Millisecond, 2 * time.Second, 3 * time.Second},
		{time.Hour, 2 * time.Second, MaxScale * SilentFor},
		{20 * time.Millisecond, SilentFor, SilentFor},
	} {
		for range 12 {
			now = now.Add(c.wait)
			w.NoteAnswer(now)
		}
		if limit := w.silenceLimit(now); limit < c.least || limit > c.most {
			t.Errorf("after waits of %v a node may be silent for %v", c.wait, limit)
		}
	}
}
