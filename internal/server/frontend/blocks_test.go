package frontend

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/admit"
)

// A hugeFile is a store with all blocks of a file that has a root and one level of full indexes.
type hugeFile struct {
	Blocks
	indexes  int
	index    []byte // each of them has the same children, which is all the same to a node
	lookedUp int
}

func indexOf(children int) []byte {
	x := format.Index{Children: make([]format.Hash, children)}
	for i := range x.Children {
		binary.BigEndian.PutUint64(x.Children[i][:], uint64(i+1))
	}
	return codec.Encode(&x)
}

func (f *hugeFile) Get(_ context.Context, h format.Hash) ([]byte, error) {
	if h == (format.Hash{}) {
		return indexOf(f.indexes), nil
	}
	return f.index, nil
}

func (f *hugeFile) Lost(_ context.Context, hs []format.Hash) ([]format.Hash, error) {
	f.lookedUp += len(hs)
	return nil, nil
}

func checkFileOf(t *testing.T, blocks, limit int) (lookedUp int, err error) {
	file := &hugeFile{indexes: blocks/format.MaxFanout + 1, index: indexOf(format.MaxFanout)}
	s := &session{frontend: &Frontend{Config: Config{Blocks: file}}, limits: admit.NewTable(nil).User(0)}
	_, err = s.missingBelow(t.Context(), new(state.Policy), []format.Change{{Content: format.Content{Levels: 3}}}, limit, func() {})
	return file.lookedUp, err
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
