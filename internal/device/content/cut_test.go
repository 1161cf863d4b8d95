package content

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/restic/chunker"

	"forkguard.dev/forkguard/internal/core/format"
)

// Other cuts would share no leaf with the files that are stored.
func TestCutsAreThoseOfTheChunkerHoweverTheBytesCome(t *testing.T) {
	data := slices.Concat(noise(5<<20), bytes.Repeat([]byte("no cut"), 2<<20), noise(1<<20))
	for name, wrap := range map[string]func(io.Reader) io.Reader{"in halves": iotest.HalfReader, "with the end": iotest.DataErrReader} {
		want := chunker.New(bytes.NewReader(data), fresh.Keys.Polynomial(), chunker.WithBoundaries(minLeaf, maxCut), chunker.WithAverageBits(averageBits))
		got := newCutter(fresh.Keys, &stream{rest: wrap(bytes.NewReader(data))}, true)
		for more := true; more; {
			chunk, _ := want.Next(nil)
			leaf, err := got.next(t.Context())
			if err != nil || !bytes.Equal(leaf.bytes(), chunk.Data) {
				t.Fatalf("%s: a leaf of %d bytes (%v), want %d", name, leaf.size, err, chunk.Length)
			}
			more = leaf.size > 0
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
