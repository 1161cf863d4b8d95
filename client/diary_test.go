package client

import (
	"encoding/hex"
	"log/slog"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
)

// The version before gaps were recorded wrote this for "mv /a /b; rm /c".
const firstLayoutSave = "07000000000000000000000000000000000000000000000000000000000000000080a081808080048080a0f6f4acdbe01b02" +
	"0672656e616d65022f61022f62050000000000000000000672656d6f7665022f63000700000000000000"

func TestTheFirstLayoutOfTheRecordIsStillRead(t *testing.T) {
	dir := t.TempDir()
	c := &Client{keys: &keyring{home: home.Dir(dir)}, recent: newRecentWrites(dir, format.NewPrivateKey([32]byte{}), false, slog.Default())}
	defer c.recent.close()
	sealed := func(digits string) []byte {
		plain, _ := hex.DecodeString(digits)
		return c.recent.box.Seal(nil, nil, plain, nil)
	}
	if err := c.recent.saves.Add(sealed(firstLayoutSave)); err != nil {
		t.Fatal(err)
	}

	saves, err := c.recent.all()
	if err != nil || len(saves) != 1 || len(saves[0].changes) != 2 {
		t.Fatalf("the record holds %+v: %v", saves, err)
	}
	if s := saves[0]; s.head.Size != 7 || s.first != format.NewStamp(1, 5, 0) || s.changes[0].to != "/b" || s.changes[1].path != "/c" {
		t.Errorf("the save is %+v", s)
	}
}

func BenchmarkDiary(b *testing.B) {
	for name, keepBlocks := range map[string]bool{"without blocks": false, "with a block of 4 KB": true} {
		b.Run(name, func(b *testing.B) {
			d := newRecentWrites(b.TempDir(), format.NewPrivateKey([32]byte{}), keepBlocks, slog.Default())
			defer d.close()
			content := &Content{block: make([]byte, 4096)}
			content.ref.Levels = 1
			changes := []Change{Write("/src/service/internal/package/file.go", content, Attr{})}
			for b.Loop() {
				d.add(&save{head: format.Head{Size: 1 << 30}, changes: changes})
			}
		})
	}
}
