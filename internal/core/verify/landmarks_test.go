package verify_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
)

func TestLandmarksStayFewAndAreDenseWhereTheyAreNew(t *testing.T) {
	const newest = 100_000
	var landmarks verify.Landmarks
	for size := range uint64(newest) {
		landmarks = landmarks.With(format.Head{Size: size + 1})
		if len(landmarks) > 256 {
			t.Fatalf("after %d heads there are %d", size+1, len(landmarks))
		}
	}
	var last uint64
	for _, h := range landmarks {
		if gap := h.Size - last; gap > max(1, (newest-h.Size)/4) {
			t.Errorf("there is none between %d and %d", last, h.Size)
		}
		last = h.Size
	}
	if after := landmarks.After(newest - 2); len(after) != 2 || after[1].Size != newest {
		t.Errorf("the last two are %v", after)
	}
}
