package gc

import (
	"math/rand/v2"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

func TestOnlyUnmarkedSuspectsGo(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	all := make([]format.Hash, 300_000)
	for i := range all {
		random.Read(all[i][:])
	}
	strangers, live, dead := all[:100_000], all[100_000:200_000], all[200_000:]
	twin := live[0]
	twin[6]++

	s := new(candidates)
	for _, h := range all[len(strangers):] {
		s.add(h)
		s.add(h)
	}
	s.add(twin)
	s.close()
	s.mark(live)
	s.mark(strangers[:len(strangers)/2])
	for i, h := range all {
		if want := i < len(all)-len(dead); s.isLive(h) != want {
			t.Fatalf("hash %d: spared should be %v", i, want)
		}
	}
	if !s.isLive(twin) || s.unmarked() != len(dead) {
		t.Errorf("the twin is spared: %v; %d are unmarked", s.isLive(twin), s.unmarked())
	}
}
