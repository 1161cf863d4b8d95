package pace

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsGatherForLongerOnlyWhileAnswersLag(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		answers []time.Duration
		stretch time.Duration
	}{
		"far away":    {[]time.Duration{22 * ms, 25 * ms, 30 * ms, 24 * ms}, 0},
		"one stall":   {[]time.Duration{2 * ms, 500 * ms}, 2 * minWindow},
		"overload":    {[]time.Duration{2 * ms, 40 * ms, 40 * ms, 40 * ms, 40 * ms, 40 * ms}, 18 * ms},
		"it has gone": {[]time.Duration{2 * ms, 40 * ms, 40 * ms, 40 * ms, 3 * ms}, 0},
	} {
		var g Batcher[*int]
		for _, took := range c.answers {
			g.ObserveLatency(took)
		}
		if g.lag != c.stretch {
			t.Errorf("%s: the window is stretched by %v, not %v", name, g.lag, c.stretch)
		}
	}
}

func TestALoneReadNeverWaitsForCompany(t *testing.T) {
	g := Batcher[*int]{timer: time.NewTimer(time.Hour), taken: time.Now(), lag: time.Hour}
	if !g.Add(new(int), 1) {
		t.Error("it waits with nothing in flight")
	}
	if g.Take(); g.Add(new(int), 2) {
		t.Error("a second one does not wait, though answers lag")
	}
}

func TestWhileTheClusterIsBehindReadsWaitForTheNextAnswer(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		fastest, silence time.Duration
		waits            bool
	}{
		"nearby":     {2 * ms, 50 * ms, false},
		"far away":   {200 * ms, 190 * ms, false},
		"behind":     {2 * ms, 150 * ms, true},
		"never fast": {3 * time.Second, 150 * ms, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := Batcher[*int]{timer: time.NewTimer(time.Hour)}
			g.ObserveLatency(c.fastest)
			g.Add(new(int), 1)
			g.Take()
			time.Sleep(c.silence)
			if waits := !g.Add(new(int), 2); waits != c.waits {
				t.Fatalf("%s: waiting is %v", name, waits)
			}
			if !c.waits {
				return
			}
			answered := time.Now()
			g.ObserveLatency(c.silence)
			if sent := <-g.timer.C; sent.After(answered) {
				t.Errorf("%s: it was sent %v after the answer", name, sent.Sub(answered))
			}
		})
	}
}
