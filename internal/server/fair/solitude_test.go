package fair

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
		var s Scheduler
		s.Charge(Entry{Tickets: []format.DeviceID{colleague}}, start.Add(-c.colleagueAt))
		if c.replaying {
			s.NoteReplayer(NoLag, start)
		}
		e := Entry{Saves: []Applied{{importer, importer, 256 << 20, 256 << 20}}, Tickets: []format.DeviceID{importer}, Took: time.Second}
		s.Charge(e, start)
		if waits := s.InDebt(Sender{User: importer}, start); waits != c.waits {
			t.Errorf("beside %s, the importer waits: %v", c.name, waits)
		}
		e.Tickets, e.Took = []format.DeviceID{colleague, importer}, 0
		s.Charge(e, start)
		if !s.InDebt(Sender{User: importer}, start) {
			t.Errorf("beside %s, the importer goes on once a colleague has come", c.name)
		}
	}
}
