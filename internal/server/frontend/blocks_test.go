package frontend

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/admit"
	"forkguard.dev/forkguard/internal/server/reach"
)

// A hugeFile is a store with all blocks of a file that has a root and one level of full indexes.
type hugeFile struct {
	Blocks
	indexes  int
	lookedUp int
	isLost   bool
}

// Get takes any name that begins with eight zeros for a version's root.
func (f *hugeFile) Get(_ context.Context, h format.Hash) ([]byte, error) {
	x := format.Index{Children: make([]format.Hash, format.MaxFanout)}
	if binary.BigEndian.Uint64(h[:]) == 0 {
		x.Children = x.Children[:f.indexes]
	}
	for i := range x.Children {
		binary.BigEndian.PutUint64(x.Children[i][:], uint64(i+1))
		copy(x.Children[i][8:16], h[:])
	}
	return codec.Encode(&x), nil
}

func (f *hugeFile) Lost(_ context.Context, hs []format.Hash) ([]format.Hash, error) {
	if f.lookedUp += len(hs); f.isLost {
		return hs, nil
	}
	return nil, nil
}

func (f *hugeFile) check(t *testing.T, version byte, earlier *reach.Findings, limit int) (lookedUp int, err error) {
	f.lookedUp = 0
	s := &session{frontend: &Frontend{Config: Config{Blocks: f}}, limits: admit.NewTable(nil).User(0)}
	search := blockSearch{policy: new(state.Policy), earlier: earlier, limit: limit, step: func() {}}
	_, err = s.missingBelow(t.Context(), search, []format.Change{{Content: format.Content{Levels: 3, Root: format.Hash{31: version}}}})
	return f.lookedUp, err
}

func checkFileOf(t *testing.T, blocks, limit int) (lookedUp int, err error) {
	file := &hugeFile{indexes: blocks/format.MaxFanout + 1}
	return file.check(t, 0, new(reach.RecentFindings).Get(1, new(state.Policy)), limit)
}

func TestSubtreesThatWereJustFoundAreNotSearchedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, all := &hugeFile{indexes: 3}, 3+3*format.MaxFanout
		policy := new(state.Policy)
		var recent reach.RecentFindings
		var size uint64
		looksUp := func(why string, want int, wantSince uint64) {
			size++
			earlier := recent.Get(size, policy)
			if got, err := file.check(t, byte(size), earlier, maxUpdateBlocks); got != want || earlier.HistorySize != wantSince || err != nil {
				t.Errorf("%s: %d blocks were looked for, and it counts as checked at %d: %v", why, got, earlier.HistorySize, err)
			}
		}
		file.isLost = true
		looksUp("at first", all, 1)
		file.isLost = false
		looksUp("after a check that found nothing", all, 1)
		looksUp("after one that found all", 0, 1)
		policy.Number++
		looksUp("after an amendment, which may be a purge", all, 4)
		time.Sleep(reach.FindingsLast + time.Second)
		looksUp("later", all, 5)
	})
}

func TestAllBlocksOfAFileOfFiveTerabytesAreLookedFor(t *testing.T) {
	// A mount lets a file have 16 TiB, and none of its blocks but the last has under 768 KiB.
	if maxUpdateBlocks < (16<<40)/(768<<10) {
		t.Error("the largest file has too many blocks")
	}
	if testing.Short() {
		t.Skip("it goes over millions of hashes")
	}
	const blocks = 5_000_000
	lookedUp, err := checkFileOf(t, blocks, maxUpdateBlocks)
	if err != nil || lookedUp < blocks {
		t.Fatalf("%d of %d blocks were looked for: %v", lookedUp, blocks, err)
	}
}

func TestAnUpdateWithTooManyBlocksFailsItsCheck(t *testing.T) {
	_, err := checkFileOf(t, 20_000, 20_000)
	if !errors.Is(err, errTooManyBlocks) {
		t.Fatalf("got %v", err)
	}
}
