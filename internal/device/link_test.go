package device

import (
	"testing"
	"time"
)

func TestADeviceIsPatientOnlyWhileItReplaysHeavyEpochs(t *testing.T) {
	now := time.Now()
	l := link{heavyUntil: now.Add(heavyFor)}
	if l.silenceLimit(now) <= silentFor || l.stallLimit(now) <= stalledFor {
		t.Errorf("it waits only %v for a word, and %v for an answer", l.silenceLimit(now), l.stallLimit(now))
	}
	later := now.Add(heavyFor)
	if l.silenceLimit(later) != silentFor || l.stallLimit(later) != stalledFor {
		t.Errorf("afterwards it waits %v and %v", l.silenceLimit(later), l.stallLimit(later))
	}
}
