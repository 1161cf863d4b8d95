package device

import (
	"math"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/verify"
)

// With the lineage, endorsements show who is a node even without their vectors.
func TestANoteWithLongEndorsementsKeepsThemAndItsLineage(t *testing.T) {
	if testing.Short() {
		t.Skip("it is about sizes")
	}
	long := verify.Standing{Vector: slices.Repeat(format.Vector{math.MaxUint32}, 4000)}
	note := &verify.Note{Endorsements: slices.Repeat([]verify.Standing{long}, 1000), Lineage: []format.Amendment{{Number: 1}}}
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
