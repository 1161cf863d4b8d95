package demand

import (
	"testing"
	"time"
)

func TestOnlyARunOfReadsEarnsListingAhead(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		answerTakes, pause time.Duration
		want               bool
	}{
		"a walk":                         {answerTakes: ms, want: true},
		"a walk far from the servers":    {answerTakes: 200 * ms, want: true},
		"a walk with work between reads": {answerTakes: ms, pause: 2 * ms, want: true},
		"a read now and then":            {answerTakes: ms, pause: 30 * ms},
		"a read a day":                   {answerTakes: ms, pause: 24 * time.Hour},
	} {
		var credit ReadAhead
		now := time.Now()
		for range 40 {
			credit.Earn(now)
			now = now.Add(c.answerTakes)
			credit.MarkBusy(now)
			now = now.Add(c.pause)
		}
		if credit.Allows() != c.want {
			t.Errorf("%s: the credit is %d", name, credit.entries)
		}
	}
}
