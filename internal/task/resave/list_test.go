package resave

import (
	"encoding/hex"
	"errors"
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

// 250a4590 wrote these for "write /j; mv /a /b; rm /j", of which it had made the first, and the second in a span.
var (
	listOf250a4590  = "0200090302057772697465022f6a000000000008a403000000000000000000000000000080a0818080800402040672656e616d65022f61022f62050000000000000000000080c0818080800402060672656d6f7665022f6a0007000000000000000080e081808080040200000000000007000a000b000c00"
	stepsOf250a4590 = []string{"0280a08180808004022f6a00014d0000010000", "0280c08180808004000000000000010000020280c08180808004022f6200004e00000100000280e08180808004000000000000000000"}
)

func TestAListThatAnEarlierReleaseHasBegunGoesOn(t *testing.T) {
	l := List{File: filepath.Join(t.TempDir(), "cut-off"), Box: secret.DeviceAEAD(format.NewPrivateKey([32]byte{}))}
	sealed := func(text string) []byte {
		encoded, _ := hex.DecodeString(text)
		return l.Box.Seal(nil, nil, encoded, nil)
	}
	err := durable.WriteFile(l.File, sealed(listOf250a4590))
	for _, s := range stepsOf250a4590 {
		err = errors.Join(err, l.log(new(cutOffList)).ring.Add(sealed(s)))
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, isOld := range []bool{true, false} {
		all, err := l.remaining()
		if err != nil || all.isOld != isOld || len(all.list) != 1 || all.list[0].Op != "remove" || all.list[0].size != 12 {
			t.Fatalf("the list is %+v: %v", all, err)
		}
		if len(all.adopted) != 2 || all.adopted[0] != (adoption{77, changeKey{2, format.NewStamp(1, 5, 0)}}) || all.adopted[1].version != 78 {
			t.Errorf("it has adopted %+v", all.adopted)
		}
		if err := l.write(&all); err != nil {
			t.Fatal(err)
		}
	}
}
