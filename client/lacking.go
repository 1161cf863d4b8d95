package client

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

// Lacking is [File.Stored] for many files at once: it says for each whether the servers lack any of it.
// Servers that keep a single copy of each block also read it, to see that it is intact. Of the
// files that are one block, they do so only for 512, picked at random.
func (c *Client) Lacking(ctx context.Context, files []*Info) ([]bool, error) {
	isLacking := make([]bool, len(files))
	blocks := make([][]format.Hash, len(files))
	var single, reread []format.Hash
	for i, info := range files {
		switch ref := &info.ref; ref.Levels {
		case 0:
		case 1:
			blocks[i] = []format.Hash{ref.Root}
			single = append(single, ref.Root)
		default:
			var isWhole bool
			blocks[i], isWhole = c.OpenInfo(*info).appendBlocks(ctx, nil, ref.Root, ref.Levels)
			isLacking[i] = !isWhole
			reread = append(reread, blocks[i]...)
		}
	}
	rand.Shuffle(len(single), func(i, j int) { single[i], single[j] = single[j], single[i] })
	picked := min(len(single), maxReread)
	lacking, err := c.lackingBlocks(ctx, append(reread, single[:picked]...), single[picked:])
	if err != nil {
		return nil, fail("check", "", err)
	}
	for i := range files {
		isLacking[i] = isLacking[i] || slices.ContainsFunc(blocks[i], func(h format.Hash) bool { return lacking[h] })
	}
	return isLacking, nil
}

func (c *Client) lackingBlocks(ctx context.Context, reread, lookedUp []format.Hash) (map[format.Hash]bool, error) {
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
				c.activity.NoteVerified()
				mu.Lock()
				defer mu.Unlock()
				for _, h := range missing {
					lacking[h] = true
				}
				return nil
			})
		}
	}
	askAll(c.bulk.Missing, lookedUp, blockrpc.MaxBatch)
	askAll(c.bulk.Unsound, reread, blockrpc.MaxChecked)
	err := calls.Wait()
	return lacking, err
}

// appendBlocks appends a block and all below it, and reports whether each index could be read.
func (f *File) appendBlocks(ctx context.Context, blocks []format.Hash, h format.Hash, level uint8) (_ []format.Hash, isWhole bool) {
	blocks = append(blocks, h)
	if level == 1 {
		return blocks, true
	}
	block, err := f.source(keepMemos).Block(ctx, h, 0, nil)
	var index format.Index
	if err != nil || codec.Decode(block, &index) != nil {
		return blocks, false
	}
	for _, child := range slices.Compact(index.Children) {
		// Its writer can make a few indexes stand for more blocks than the file has bytes.
		if uint64(len(blocks)) > f.info.ref.Size {
			return blocks, false
		}
		if blocks, isWhole = f.appendBlocks(ctx, blocks, child, level-1); !isWhole {
			return blocks, false
		}
	}
	return blocks, true
}
