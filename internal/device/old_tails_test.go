package device

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// Up to 2f4f95cf, the notes and alarms of a file system from before root keys ended with a list of amendments.
func TestANoteAndAnAlarmThatEndWithAmendmentsAreStillRead(t *testing.T) {
	tail := codec.Func(func(c *codec.Coder) { codec.List(c, &[]format.Amendment{{Number: 1}, {Number: 2}}, 2) })

	note := (&verify.Client{Key: fx.Key("bob")}).HeadNote(format.Hash{1})
	data := codec.Append(codec.Append(make([]byte, lengthSize), codec.Func(note.CodeWhole)), tail)
	binary.BigEndian.PutUint32(data, uint32(len(data)))
	if got, err := ParseNote(noteBegin + noteVersion + noteEncoding.EncodeToString(data) + noteEnd); err != nil || got.Signature != note.Signature {
		t.Errorf("the note is read as %+v: %v", got, err)
	}

	const noCharter = 0
	dir := t.TempDir()
	data = codec.Append(append(codec.Encode(&verify.Alarm{Reason: "forked"}), noCharter), tail)
	if err := os.WriteFile(filepath.Join(dir, alarmFile), data, 0o600); err != nil {
		t.Fatal(err)
	}
	if got, err := readAlarm(dir); err != nil || got.Reason != "forked" {
		t.Errorf("the alarm is read as %+v: %v", got, err)
	}
}
