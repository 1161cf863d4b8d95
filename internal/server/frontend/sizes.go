package frontend

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/reach"
)

// Apply sees no blocks, so to a quota a file's size is its writer's word. Nodes do see them, and
// void an update that would have a quota count far less than they store. No honest client makes one.

var errUnderstated = errors.New("a file's blocks are larger than the size that it claims")

// understates reports whether a file's blocks take more than encryption and indexes can add to its size.
func understates(n *format.Content, stored uint64) bool {
	return stored > n.Size && stored-n.Size > n.Size/64+64
}

// countable returns the contents of an update, if there is any quota. Wherever they are saved, a rename can bring them under that.
func countable(p *state.Policy, changes []format.Change) (contents []*format.Content) {
	if !p.HasQuotas() {
		return nil
	}
	for i := range changes {
		if c := &changes[i]; c.Content.Levels > 0 {
			contents = append(contents, &c.Content)
		}
	}
	return contents
}

func sizesOf(blocks [][]byte) map[format.Hash]uint64 {
	sizes := make(map[format.Hash]uint64, len(blocks))
	for _, block := range blocks {
		sizes[format.BlockHash(block)] = uint64(len(block))
	}
	return sizes
}

// understatesCarried judges the blocks that came with an update, which takes no other node.
func understatesCarried(contents []*format.Content, carried [][]byte) bool {
	if len(contents) == 0 {
		return false
	}
	sizes := sizesOf(carried)
	return slices.ContainsFunc(contents, func(n *format.Content) bool { return understates(n, sizes[n.Root]) })
}

// checkSizes judges the others, which are known to be stored.
func (s *session) checkSizes(ctx context.Context, v *save, step func()) error {
	contents := countable(s.frontend.policy(), v.entry.Structure.Update.Changes)
	if len(contents) == 0 {
		return nil
	}
	inLog := sizesOf(v.entry.Blocks)
	contents = slices.DeleteFunc(contents, func(n *format.Content) bool { return inLog[n.Root] > 0 })
	roots := make([]format.Hash, len(contents))
	for i, n := range contents {
		roots[i] = n.Root
	}
	store := s.frontend.Blocks
	rootSizes, err := store.Sizes(ctx, roots)
	count := 0
	for i := 0; err == nil && i < len(contents); i++ {
		stored := uint64(rootSizes[i])
		walker := reach.Walker{Get: store.Get, Visit: func(children []format.Hash) error {
			step()
			count += len(children)
			if count > maxUpdateBlocks {
				return errTooManyBlocks
			}
			sizes, err := store.Sizes(ctx, slices.Compact(slices.Clone(children)))
			for _, size := range sizes {
				stored += uint64(size)
			}
			return err
		}}
		err = walker.Below(ctx, contents[i].Root, contents[i].Levels)
		if understates(contents[i], stored) {
			return errUnderstated
		}
	}
	return err
}
