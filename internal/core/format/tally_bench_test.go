package format

import (
	"math/rand/v2"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
)

const largeTeam = 25_000

// tallyAtWork returns a tally at a size, when every device of a large team has signed a view in the last 500 epochs.
func tallyAtWork(t Tally, size uint64) Tally {
	for d := range DeviceID(largeTeam) {
		t.Seen = t.Seen.Raise(d, size-rand.Uint64N(500))
	}
	t.Pins = Pins{}
	for pinned := size - 300; pinned < size; pinned++ {
		t.Pins = t.Pins.With(Head{pinned, Hash{1}})
	}
	return t
}

// BenchmarkReturningDevice has the most that a device can have missed.
func BenchmarkReturningDevice(b *testing.B) {
	old := tallyAtWork(Tally{}, 10_000)
	now := tallyAtWork(old, 20_000)
	delta := now.Since(old, 10_000, 10_000)
	b.Run("node", func(b *testing.B) {
		for b.Loop() {
			now.Since(old, 10_000, 10_000)
		}
		b.ReportMetric(float64(len(codec.Encode(&delta))), "wire-bytes")
	})
	b.Run("device", func(b *testing.B) {
		for b.Loop() {
			got, _ := old.Plus(&delta)
			got.Seen.Hash()
		}
	})
}

func BenchmarkWholeVector(b *testing.B) {
	counters := make([]uint32, largeTeam)
	for i := range counters {
		counters[i] = rand.Uint32N(1000)
	}
	vector := VectorOf(counters...)
	delta := vector.Delta()
	b.Run("node", func(b *testing.B) {
		for b.Loop() {
			vector.Delta()
		}
	})
	b.Run("device", func(b *testing.B) {
		for b.Loop() {
			got, _ := Vector{}.Plus(delta)
			got.Hash()
		}
	})
}
