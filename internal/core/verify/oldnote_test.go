package verify_test

import (
	"bytes"
	"encoding/hex"
	"os"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// It is from that release's vectors. Its window has summaries with lags, and its author has signed those.
func TestANoteFromBeforeTouchListsIsStillJudged(t *testing.T) {
	old := fx.Must(hex.AppendDecode(nil, bytes.TrimSpace(fx.Must(os.ReadFile("testdata/note-of-2f4f95cf.hex")))))
	var note verify.Note
	if err := codec.Decode(old, &note); err != nil || len(note.Window.Leaves) == 0 || !bytes.Equal(codec.Encode(&note), old) {
		t.Fatalf("it is not read as it was written, or has no summaries: %v", err)
	}
	if verdict, err := team.Client(alice).Compare(fs, &note); err != nil || verdict == verify.Forked {
		t.Errorf("to a device at the genesis it is %v: %v", verdict, err)
	}
	s, a := newScene(t), team.Client(alice)
	for range 5 {
		s.read(a, stat(""))
	}
	if verdict, _ := a.Compare(fs, &note); verdict != verify.Forked {
		t.Errorf("to a device on another history it is %v", verdict)
	}
}
