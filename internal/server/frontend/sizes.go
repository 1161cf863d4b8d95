package frontend

import (
	"context"
	"errors"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/reach"
)

// Apply sees no blocks, so to a quota a file's size is its writer's word. Nodes do see them, and
// void an update that would have a quota count far less than they store. No honest client makes one.

var errUnderstated = errors.New("a file's blocks are larger than the size that it claims")

// understates reports whether a file's blocks take more than encryption and indexes can add to its size.
func understates(n *format.Content, stored uint64) bool {
	return stored > n.Size && stored-n.Size > format.MaxOverhead(n.Size)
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
	store, known := s.frontend.Blocks, &s.frontend.stored
	rootSizes, err := store.Sizes(ctx, roots)
	count := 0
	for i := 0; err == nil && i < len(contents); i++ {
		stored := uint64(rootSizes[i])
		var reading reach.Subtree
		walker := reach.Walker{Get: store.Get}
		walker.Skips = func(index format.Hash, levels uint8) bool {
			reading = reach.Subtree{Root: index, Levels: levels}
			leaves, isKnown := known.get(reading)
			stored += leaves
			return isKnown
		}
		walker.Visit = func(children []format.Hash) error {
			step()
			count += len(children)
			if count > maxUpdateBlocks {
				return errTooManyBlocks
			}
			sum, isWhole, err := known.sum(ctx, store.Sizes, slices.Compact(slices.Clone(children)))
			if stored += sum; isWhole && reading.Levels == 2 {
				known.add(reading, sum)
			}
			return err
		}
		err = walker.Below(ctx, contents[i].Root, contents[i].Levels)
		if understates(contents[i], stored) {
			return errUnderstated
		}
	}
	return err
}

// knownSizes spare each small edit of a large file a question about all of its blocks. They hold the size of
// a block, with one level, and that of all the leaves of an index, with two. Neither ever changes.
type knownSizes struct {
	mu           sync.Mutex
	newer, older map[reach.Subtree]uint64
}

const maxKnownSizes = 1 << 15

func (k *knownSizes) get(t reach.Subtree) (size uint64, isKnown bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	size = max(k.newer[t], k.older[t])
	return size, size > 0
}

func (k *knownSizes) add(t reach.Subtree, size uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.newer == nil || len(k.newer) >= maxKnownSizes {
		k.older, k.newer = k.newer, map[reach.Subtree]uint64{}
	}
	k.newer[t] = size
}

// sum asks for the sizes that are not known. It is not whole if any of the blocks has none.
func (k *knownSizes) sum(ctx context.Context, ask func(context.Context, []format.Hash) ([]uint32, error), blocks []format.Hash) (sum uint64, isWhole bool, err error) {
	var unknown []format.Hash
	for _, h := range blocks {
		size, isKnown := k.get(reach.Subtree{Root: h, Levels: 1})
		if sum += size; !isKnown {
			unknown = append(unknown, h)
		}
	}
	sizes, err := ask(ctx, unknown)
	for i, size := range sizes {
		sum += uint64(size)
		k.add(reach.Subtree{Root: unknown[i], Levels: 1}, uint64(size))
	}
	return sum, err == nil && !slices.Contains(sizes, 0), err
}
