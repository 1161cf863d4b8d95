// Package reach finds the blocks that files are made of. Servers can do that
// without keys, because index blocks name their children in the clear.
package reach

import (
	"context"
	"sync"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A Walker reads each index block once, however many files share it. It is safe
// for concurrent use if its functions are.
type Walker struct {
	Get   func(context.Context, format.Hash) ([]byte, error)
	Visit func([]format.Hash) error // is given the children of each index
	// IsPurged, unless nil, reports the blocks that are gone on purpose. A purged version can be an index inside a longer one.
	IsPurged func(format.Hash) bool
	// Skips, unless nil, is asked before each index is read, and reports whether to leave out all below it.
	Skips func(index format.Hash, levels uint8) bool

	seen sync.Map
}

// A writer can call any block an index of any height, so each height counts apart.
type index struct {
	hash   format.Hash
	levels uint8
}

// maxLevels is more than any reader accepts. Each level holds a block in memory.
const maxLevels = 16

// Below visits all of a file's blocks but its root.
func (w *Walker) Below(ctx context.Context, root format.Hash, levels uint8) error {
	if levels < 2 || levels > maxLevels || w.IsPurged != nil && w.IsPurged(root) {
		return nil
	}
	if _, seen := w.seen.LoadOrStore(index{root, levels}, nil); seen || w.Skips != nil && w.Skips(root, levels) {
		return nil
	}
	block, err := w.Get(ctx, root)
	var x format.Index
	if err != nil || codec.Decode(block, &x) != nil {
		return err // no reader gets past a malformed one either
	}
	err = w.Visit(x.Children)
	for i := 0; err == nil && i < len(x.Children); i++ {
		err = w.Below(ctx, x.Children[i], levels-1)
	}
	return err
}
