package device

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/sys/pasted"
)

// Whatever bytes the servers put in a head, its note is read back as it was made.
func FuzzANoteWithChosenBytes(f *testing.F) {
	for _, line := range []string{noteEnd, noteBegin + noteVersion + "A", noteBegin + "1A"} {
		text := pasted.Base64(line)
		for shift := range 3 {
			f.Add(append(make([]byte, shift), fx.Must(noteEncoding.DecodeString(text))...))
		}
	}
	f.Fuzz(func(t *testing.T, chosen []byte) {
		c := team.Client(alice)
		c.Head = *aheadWith(chosen)
		note := c.Note(team.Policy.FS)
		quoted := "> " + strings.ReplaceAll(FormatNote(note), "\n", "\r\n> ")
		got, err := ParseNote("Here is mine:\n" + quoted + "You wrote:\n" + noteOf(team.Client(carol)))
		if err != nil || !reflect.DeepEqual(codec.Encode(codec.Func(got.CodeWhole)), codec.Encode(codec.Func(note.CodeWhole))) {
			t.Fatal("the note is not read back:", err)
		}
	})
}

func TestANoteThatIsCutShortOrOfAnotherVersionIsRefused(t *testing.T) {
	text := strings.TrimRight(noteOf(team.Client(alice)), "-\n")
	for size := range len(text) {
		if _, err := ParseNote(text[:size]); !errors.Is(err, verify.ErrBadNote) {
			t.Fatalf("the first %d bytes: %v", size, err)
		}
	}
	if _, err := ParseNote(strings.Replace(text, noteBegin+noteVersion, noteBegin+"9", 1)); !errors.Is(err, errNoteVersion) {
		t.Error("a newer note:", err)
	}
}
