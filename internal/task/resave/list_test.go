package resave

import (
	"encoding/hex"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/sys/durable"
)

func TestARecoveryThatIsRunAgainListsEachChangeOnce(t *testing.T) {
	saves := []cutOffSave{{Save: Save{First: format.NewStamp(1, 5, 0), Changes: []plain.Change{plain.Remove("/f")}}}}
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

// The version before gaps were recorded wrote this for "mv /a /b; rm /c".
const firstLayoutList = "000006028080a0f6f4acdbe01b0672656e616d65022f61022f62050000000000000000000080a0818080800402" +
	"8080a0f6f4acdbe01b0672656d6f7665022f630007000000000000000081a0818080800402"

func TestTheFirstLayoutOfTheListIsStillRead(t *testing.T) {
	l := List{File: filepath.Join(t.TempDir(), "cut-off"), Box: secret.DeviceAEAD(format.NewPrivateKey([32]byte{}))}
	encoded, _ := hex.DecodeString(firstLayoutList)
	if err := durable.WriteFile(l.File, l.Box.Seal(nil, nil, encoded, nil)); err != nil {
		t.Fatal(err)
	}
	all, err := l.remaining()
	if err != nil || len(all.list) != 2 || all.forkPoint.size != 6 {
		t.Fatalf("the list is %+v: %v", all, err)
	}
	if x := all.list[1]; x.Op != "remove" || x.Path != "/c" || x.key() != (changeKey{2, format.NewStamp(1, 5, 1)}) || x.afterGap {
		t.Errorf("its last change is %+v", x)
	}
}
