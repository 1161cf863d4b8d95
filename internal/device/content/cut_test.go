package content

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"forkguard.dev/forkguard/internal/core/format"
)

// cutByDefinition is findCut with no state.
func cutByDefinition(data []byte) int {
	gear := fresh.Keys.Gear()
	for end := minLeaf; end < min(len(data), maxCut); end++ {
		var hash uint64
		for back := range gearWindow {
			hash += gear[data[end-1-back]] << back
		}
		if hash>>(gearWindow-averageBits) == 0 {
			return end
		}
	}
	return min(len(data), maxCut)
}

// Other cuts would share no leaf with the files that are stored.
func TestCutsAreTheSameHoweverTheBytesCome(t *testing.T) {
	data := slices.Concat(noise(5<<20), bytes.Repeat([]byte("no cut"), 1<<20), noise(1<<20))
	var want [][]byte
	for rest := data; len(rest) > 0; rest = rest[len(want[len(want)-1]):] {
		want = append(want, rest[:cutByDefinition(rest)])
	}
	if len(want[0]) != 842279 {
		t.Errorf("the first leaf has %d bytes", len(want[0]))
	}
	for name, wrap := range map[string]func(io.Reader) io.Reader{"in halves": iotest.HalfReader, "with the end": iotest.DataErrReader} {
		got := newCutter(fresh.Keys, &stream{rest: wrap(bytes.NewReader(data))}, true)
		for _, chunk := range append(want, nil) {
			leaf, err := got.next(t.Context())
			if err != nil || !bytes.Equal(leaf.bytes(), chunk) {
				t.Fatalf("%s: a leaf of %d bytes (%v), want %d", name, leaf.size, err, len(chunk))
			}
			leaf.release()
		}
	}
}

func TestServersAreAskedOnlyAboutLeavesThatWereMadeBefore(t *testing.T) {
	for _, size := range []int{MinReused, 3 << 20} {
		var asked atomic.Int32
		base := fresh
		base.IsStored = func(context.Context, format.Hash) (bool, error) {
			asked.Add(1)
			return true, nil
		}
		first, second := newStore(), newStore()
		ref := first.write(t, base, fanout, noise(size))
		if asked.Load() > 0 {
			t.Errorf("%d new bytes: %d questions", size, asked.Load())
		}
		base.Old = NewReader(ref, first)
		second.write(t, base, fanout, noise(size))
		if spared := len(first.blocks) - len(second.blocks); spared == 0 || spared != int(asked.Load()) {
			t.Errorf("%d old bytes: %d questions spared %d blocks", size, asked.Load(), spared)
		}
	}
}
