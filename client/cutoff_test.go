package client

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

func TestARecoveryThatIsRunAgainListsEachChangeOnce(t *testing.T) {
	saves := []cutOffSave{{save: save{first: format.NewStamp(1, 5, 0), changes: []Change{Remove("/f")}}}}
	var all cutOffList
	for _, step := range []struct{ generation, want int }{{0, 1}, {0, 1}, {1, 2}, {1, 2}} {
		all.add(saves, uint32(step.generation)) // a device uses its counters again in each generation
		if len(all.list) != step.want {
			t.Fatalf("in generation %d, %d changes are listed", step.generation, len(all.list))
		}
	}
}

func TestOnlyAVersionThatTheDeviceHadSeenPrecedesItsChange(t *testing.T) {
	var b forkPoint
	b.vector.Add(format.DeviceID(1).Slot(), 9)
	b.vector.Add(format.DeviceID(2).Slot(), 7)
	x := &CutOff{stamp: format.NewStamp(1, 5, 0)}
	for version, want := range map[format.Stamp]bool{
		format.NewStamp(1, 4, 0): true, format.NewStamp(1, 6, 0): false,
		format.NewStamp(2, 7, 0): true, format.NewStamp(2, 8, 0): false,
	} {
		if b.precedes(uint64(version), x) != want {
			t.Errorf("counter %d of device %d: want %v", version.Counter(), version.Device(), want)
		}
	}
}
