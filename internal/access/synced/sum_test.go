package synced

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"forkguard.dev/forkguard/internal/lab/seeded"
)

func TestASumDependsOnTheBytesAlone(t *testing.T) {
	for seed := range seeded.Seeds(t, 4) {
		random := rand.New(rand.NewPCG(seed, 0))
		known := map[[32]byte][32]byte{}
		near := func() int { return max(0, random.IntN(5)*sumBlock+random.IntN(3)-1) }
		for range 25 {
			file := make([]byte, near())
			for range random.IntN(4) {
				if at := near(); at < len(file) {
					file[at] = 1
				}
			}
			whole, pieces := newSummer(), newSummer()
			whole.Write(file)
			for rest := file; len(rest) > 0; {
				piece := rest[:min(len(rest), random.IntN(sumBlock))]
				if rest = rest[len(piece):]; string(piece) == string(zeros[:len(piece)]) {
					pieces.WriteHole(int64(len(piece)))
				} else {
					pieces.Write(piece)
				}
			}
			sum, plain := whole.sum(), sha256.Sum256(file)
			if pieces.sum() != sum {
				t.Fatalf("seed %d: holes have changed the sum of %d bytes", seed, len(file))
			}
			if other, isKnown := known[sum]; isKnown && other != plain {
				t.Fatalf("seed %d: two files have one sum", seed)
			}
			if known[sum] = plain; whole.gaps == nil && sum != plain {
				t.Fatalf("seed %d: %d bytes without a block of zeros have another sum than their SHA-256", seed, len(file))
			}
		}
	}
}
