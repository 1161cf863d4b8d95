package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// Landmarks are some of the heads that a device has accepted and at which files changed, oldest
// first. If it has to leave its history, they show how much of that the chosen one shares.
type Landmarks []format.Head

// manyLandmarks is how many are kept before any is dropped.
const manyLandmarks = 256

func (l *Landmarks) Code(c *codec.Coder) { codec.List(c, (*[]format.Head)(l), 4*manyLandmarks) }

// With adds later heads. Like append, it may use l's spare capacity.
func (l Landmarks) With(heads ...format.Head) Landmarks {
	for _, h := range heads {
		if len(l) >= manyLandmarks {
			l = l.thinned()
		}
		l = append(l, h)
	}
	return l
}

// thinned drops a landmark wherever the gap that this leaves is at most a quarter of the
// history since. So their number grows with the logarithm of the history's size.
func (l Landmarks) thinned() Landmarks {
	newest := l[len(l)-1]
	kept := append(make(Landmarks, 0, manyLandmarks), l[0])
	for i := 1; i < len(l)-1; i++ {
		next := l[i+1].Size
		gap := next - kept[len(kept)-1].Size
		if gap > (newest.Size-next)/4 {
			kept = append(kept, l[i])
		}
	}
	return append(kept, newest)
}

// After returns those that are larger than a size.
func (l Landmarks) After(size uint64) Landmarks {
	for i, h := range slices.Backward(l) {
		if h.Size <= size {
			return l[i+1:]
		}
	}
	return l
}
