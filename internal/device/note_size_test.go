package device

import (
	"math"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
)

// With the lineage, endorsements show who is a node even without their vectors.
func TestANoteWithLongEndorsementsKeepsThemAndItsLineage(t *testing.T) {
	if testing.Short() {
		t.Skip("it is about sizes")
	}
	long := verify.VectorCheckpoint{Vector: slices.Repeat(format.Vector{math.MaxUint32}, 4000)}
	note := &verify.Note{Endorsements: slices.Repeat([]verify.VectorCheckpoint{long}, 1000), Lineage: []format.Amendment{{Number: 1}}}
	if len(FormatNote(note)) <= format.MaxNote {
		t.Fatal("the note is not too long")
	}
	text := formatToFit(note)
	sent, err := ParseNote(text)
	if err != nil {
		t.Fatal(err)
	}
	if len(text) > format.MaxNote || len(sent.Endorsements) != 1000 || len(sent.Lineage) != 1 {
		t.Errorf("%d bytes hold %d endorsements and %d amendments", len(text), len(sent.Endorsements), len(sent.Lineage))
	}
}

// A few bytes encode a vector of a million counters, of which all but the last are zero.
func TestASmallNoteCannotFillItsReadersMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("it is about sizes")
	}
	sparse := make(format.Vector, format.MaxDevices)
	sparse[len(sparse)-1] = 1
	text := FormatNote(&verify.Note{Endorsements: slices.Repeat([]verify.VectorCheckpoint{{Vector: sparse}}, 50)})
	note, err := ParseNote(text)
	if err != nil {
		t.Fatal(err)
	}
	held := 0
	for _, e := range note.Endorsements {
		held += 4 * len(e.Vector)
	}
	if held > 2*format.MaxNote+4*len(sparse) || len(note.Endorsements) != 50 {
		t.Errorf("a note of %d bytes takes %d MiB, and has %d endorsements", len(text), held>>20, len(note.Endorsements))
	}
}
