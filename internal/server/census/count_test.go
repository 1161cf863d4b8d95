package census

import (
	"context"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/blocks"
	"forkguard.dev/forkguard/internal/server/ledger/contents"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A scriptedHistory has each walk done by the next of its functions.
type scriptedHistory struct {
	History
	walks []func(contents.ContentFunc)
}

func (h *scriptedHistory) ServedContents(_ context.Context, _ store.BlockFunc, _ func() error, visit contents.ContentFunc) error {
	h.walks[0](visit)
	h.walks = h.walks[1:]
	return nil
}

func countOf(t *testing.T, stored [][]byte, walks ...func(contents.ContentFunc)) *result {
	key := format.NewPrivateKey([32]byte{1})
	store, err := blocks.Open(blocks.Config{Dir: t.TempDir(), Endpoint: wire.NewEndpoint(key, nil)})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	store.SetMembers([]format.Node{{Key: key.Public()}})
	if err := store.Put(context.Background(), stored); err != nil {
		t.Fatal(err)
	}
	c := New(Config{Blocks: store, CatchUp: func() error { return nil }})
	c.history = &scriptedHistory{walks: walks}
	r, err := c.count(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestABlockThatHasExpiredByTheEndOfACountIsNotLost(t *testing.T) {
	t.Parallel()
	expired, lost := format.Hash{1}, format.Hash{2}
	before := func(visit contents.ContentFunc) {
		visit(expired, 2)
		visit(lost, 1)
		visit(lost, 1)
	}
	r := countOf(t, nil, before, func(visit contents.ContentFunc) { visit(lost, 1) })
	if r.Short != 0 || r.Lost != 1 || !slices.Equal(r.lostVersions, []wire.ShortHash{wire.Shorten(lost)}) {
		t.Errorf("the count is %+v", r)
	}
}

func TestEveryVersionThatSharesALostBlockIsNamed(t *testing.T) {
	t.Parallel()
	index := func(children ...format.Hash) []byte { return codec.Encode(&format.Index{Children: children}) }
	leaf := []byte("leaf")
	damaged, sound := index(format.Hash{1}), index(format.BlockHash(leaf))
	roots := [][]byte{
		index(format.BlockHash(damaged)),
		index(format.BlockHash(sound), format.BlockHash(damaged)),
		index(format.BlockHash(sound)),
	}
	walk := func(visit contents.ContentFunc) {
		for _, root := range roots {
			visit(format.BlockHash(root), 3)
		}
	}
	r := countOf(t, append(roots, leaf, damaged, sound), walk, walk)
	want := []wire.ShortHash{wire.Shorten(format.BlockHash(roots[0])), wire.Shorten(format.BlockHash(roots[1]))}
	slices.Sort(want)
	if r.Lost != 1 || !slices.Equal(r.lostVersions, want) {
		t.Errorf("the count is %+v, and the versions should be %v", r, want)
	}
}
