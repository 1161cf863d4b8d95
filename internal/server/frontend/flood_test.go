package frontend

import (
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

func TestAFloodGetsWhatOthersLeave(t *testing.T) {
	const all, usual = 64, 5 * time.Millisecond
	for _, c := range []struct {
		name           string
		atWork, others int
		delay, waited  time.Duration
		want           int
	}{
		{"that slows a crowd", crowdSessions, 0, 2 * usual, 0, leastFloodWindow},
		{"that slows nobody", crowdSessions, 0, usual, 0, all},
		{"with no crowd", 1, 0, 2 * usual, 0, all},
		{"among many as busy", crowdSessions, 100 * all, 2 * usual, 0, all},
		{"that has waited long", crowdSessions, 0, 2 * usual, maxFloodWait, all},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := bareFront()
			f.atWork.last = c.atWork
			for range 1000 {
				time.Sleep(tickEvery)
				f.flood.observe(usual, time.Now())
			}
			s := f.sessionOf(1)
			for range 500 {
				time.Sleep(tickEvery)
				f.saves, s.saves = nil, nil
				for range all {
					v := saveOf(s, format.OpUpdate, 1)
					v.arrived = time.Now().Add(-c.waited)
					s.saves = append(s.saves, v)
				}
				s.updates.add(all, time.Now())
				f.flood.updates.add(all+c.others, time.Now())
				s.release()
				f.flood.observe(c.delay, time.Now())
			}
			if len(f.saves) != c.want {
				t.Errorf("a flood %s has %d updates on their way, want %d", c.name, len(f.saves), c.want)
			}
		})
	}
}
