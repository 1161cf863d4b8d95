package format

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPinPagesShowWhatIsPinnedAndNothingFalse(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, spread := range []uint64{40, 1000, 100_000, MaxHistory} {
		var pins Pins
		var sizes []uint64
		for i := range 100 {
			size := random.Uint64N(spread)
			pins = pins.With(Head{size, Hash{1, byte(i)}})
			sizes = append(sizes, size, size+1, random.Uint64N(2*spread))
		}
		for _, size := range sizes {
			want, _ := pins.Root(size)
			pages := pins.Pages(size)
			if got, isShown := pages.Root(pins.Hash(), size); !isShown || got != want {
				t.Fatalf("at %d: got %v, %v, want %v", size, got, isShown, want)
			}
			altered := slices.Clone(pages)
			altered[random.IntN(len(pages))].Start ^= 1 << cellBits
			for _, pages := range []PinPages{altered, pins.Pages(sizes[0])} {
				if got, isShown := pages.Root(pins.Hash(), size); isShown && got != want {
					t.Fatalf("at %d: other pages show %v, want %v", size, got, want)
				}
			}
		}
	}
}

func TestAPinPageWithTooFewCellsShowsNothing(t *testing.T) {
	pages := PinPages{{Used: 0b11, Hashes: []Hash{{1}}}}
	if _, isShown := pages.Root(pages[0].flat().hash(), 1); isShown {
		t.Error("it shows a pin")
	}
}
