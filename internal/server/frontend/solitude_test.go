package frontend

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

func TestOnlyADeviceThatHasTheClusterToItselfImportsBeyondItsRation(t *testing.T) {
	const importer, colleague = 1, 2
	for _, c := range []struct {
		name        string
		colleagueAt time.Duration // before the import
		replaying   bool
		waits       bool
	}{
		{name: "an idle cluster", colleagueAt: time.Minute},
		{name: "a colleague's recent read", colleagueAt: 5 * time.Second, waits: true},
		{name: "a device that replays", colleagueAt: time.Minute, replaying: true, waits: true},
	} {
		f, now := bareFront(), time.Now()
		f.lastReady = now
		f.solitude.note([]format.DeviceID{colleague}, now.Add(-c.colleagueAt))
		if c.replaying {
			f.recordLag(Lag{noLag}, now)
		}
		e := f.epochOf(importer, 256<<20, 256<<20)
		e.Pinned = []format.DeviceID{importer}
		f.chargeReplay(e, now)
		limits := f.limitsOf(team.Policy.Devices[importer].User)
		if waits := f.overRation(limits, replayBurst, now); waits != c.waits {
			t.Errorf("beside %s, the importer waits: %v", c.name, waits)
		}
		e.Pinned = []format.DeviceID{colleague, importer}
		f.chargeReplay(e, now)
		if !f.overRation(limits, replayBurst, now) {
			t.Errorf("beside %s, the importer goes on once a colleague has come", c.name)
		}
	}
}
