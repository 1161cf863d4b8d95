package stock

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

const (
	// callsAtOnce is as many block calls as a node takes of one user.
	callsAtOnce = 32
	// maxReread is how many files of one block the servers can be made to read in one round trip.
	maxReread = callsAtOnce * blockrpc.MaxChecked
)

// A File is the tree of blocks that holds one version.
type File struct {
	Root   format.Hash
	Levels uint8
	Size   uint64
	Index  func(context.Context, format.Hash) ([]byte, error) // fetches a block that lists others
}

// Lacking is client.Client.Lacking.
func Lacking(ctx context.Context, c Client, files []File) ([]bool, error) {
	isLacking := make([]bool, len(files))
	blocks := make([][]format.Hash, len(files))
	var single, reread []format.Hash
	for i, f := range files {
		switch f.Levels {
		case 0:
		case 1:
			blocks[i] = []format.Hash{f.Root}
			single = append(single, f.Root)
		default:
			var isWhole bool
			blocks[i], isWhole = f.appendBlocks(ctx, nil, f.Root, f.Levels)
			isLacking[i] = !isWhole
			reread = append(reread, blocks[i]...)
		}
	}
	rand.Shuffle(len(single), func(i, j int) { single[i], single[j] = single[j], single[i] })
	picked := min(len(single), maxReread)
	lacking, err := lackingBlocks(ctx, c, append(reread, single[:picked]...), single[picked:])
	if err != nil {
		return nil, err
	}
	for i := range files {
		isLacking[i] = isLacking[i] || slices.ContainsFunc(blocks[i], func(h format.Hash) bool { return lacking[h] })
	}
	return isLacking, nil
}

func lackingBlocks(ctx context.Context, c Client, reread, lookedUp []format.Hash) (map[format.Hash]bool, error) {
	var mu sync.Mutex
	lacking := map[format.Hash]bool{}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	askAll := func(ask func(context.Context, []format.Hash) ([]format.Hash, error), blocks []format.Hash, atOnce int) {
		for batch := range slices.Chunk(blocks, atOnce) {
			calls.Go(func() error {
				missing, err := ask(ctx, batch)
				if err != nil {
					return err
				}
				c.NoteVerified()
				mu.Lock()
				defer mu.Unlock()
				for _, h := range missing {
					lacking[h] = true
				}
				return nil
			})
		}
	}
	askAll(c.Nodes().Missing, lookedUp, blockrpc.MaxBatch)
	askAll(c.Nodes().Unsound, reread, blockrpc.MaxChecked)
	err := calls.Wait()
	return lacking, err
}

// appendBlocks appends a block and all below it, and reports whether each index could be read.
func (f *File) appendBlocks(ctx context.Context, blocks []format.Hash, h format.Hash, level uint8) (_ []format.Hash, isWhole bool) {
	blocks = append(blocks, h)
	if level == 1 {
		return blocks, true
	}
	block, err := f.Index(ctx, h)
	var index format.Index
	if err != nil || codec.Decode(block, &index) != nil {
		return blocks, false
	}
	for _, child := range slices.Compact(index.Children) {
		// Its writer can make a few indexes stand for more blocks than the file has bytes.
		if uint64(len(blocks)) > f.Size {
			return blocks, false
		}
		if blocks, isWhole = f.appendBlocks(ctx, blocks, child, level-1); !isWhole {
			return blocks, false
		}
	}
	return blocks, true
}

// Stored reports whether the nodes say that they hold every block of a file intact. It has at least one.
func Stored(ctx context.Context, c Client, f File) (bool, error) {
	return f.stored(ctx, c, []format.Hash{f.Root}, f.Levels)
}

// stored looks at blocks of one level, and at all below them.
func (f *File) stored(ctx context.Context, c Client, blocks []format.Hash, level uint8) (bool, error) {
	unsound, err := c.Nodes().Unsound(ctx, blocks)
	if err != nil || len(unsound) > 0 {
		return false, err
	}
	for i := 0; i < len(blocks) && level > 1; i++ {
		block, err := f.Index(ctx, blocks[i])
		var index format.Index
		if err != nil || codec.Decode(block, &index) != nil {
			return false, ctx.Err()
		}
		stored, err := f.stored(ctx, c, slices.Compact(index.Children), level-1)
		if !stored {
			return false, err
		}
	}
	return true, nil
}
