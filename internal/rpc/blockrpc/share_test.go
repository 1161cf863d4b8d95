package blockrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestACrowdOfSmallBlocksSharesCallsWhateverANodeMakesOfThem(t *testing.T) {
	const wanted = 300
	stored := map[format.Hash][]byte{}
	for i := range wanted {
		block := fmt.Append(nil, "block ", i)
		stored[format.BlockHash(block)] = block
	}
	type twist func(Blocks) (Blocks, error)
	honest := func(all Blocks) (Blocks, error) { return all, nil }
	for title, test := range map[string]struct {
		twist     twist
		mostCalls int32
		isCaught  bool
	}{
		"honest":   {honest, wanted / 4, false},
		"earlier":  {func(Blocks) (Blocks, error) { return nil, errors.New("unknown call") }, wanted, false},
		"short":    {func(all Blocks) (Blocks, error) { return all[:len(all)/2], nil }, wanted, false},
		"empty":    {func(all Blocks) (Blocks, error) { return make(Blocks, len(all)), nil }, wanted, false},
		"shuffled": {func(all Blocks) (Blocks, error) { return append(all[1:], all[0]), nil }, wanted, true},
		"silent":   {func(all Blocks) (Blocks, error) { time.Sleep(2 * callLimit); return all, nil }, wanted, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(4 * callLimit) }) // for the silent node's handlers
			var calls atomic.Int32
			node := func(twist twist) wire.Handler {
				return after(time.Millisecond, func(kind wire.Kind, request []byte) (codec.Value, error) {
					calls.Add(1)
					if kind != KindFetchSmall {
						return &Block{Data: stored[format.Hash(request)]}, nil
					}
					var names Names
					var all Blocks
					codec.Decode(request, &names)
					for _, name := range names {
						all = append(all, Block{Data: stored[name.Hash]})
					}
					all, err := twist(all)
					return &all, err
				})
			}
			c, _ := clientOf(t, node(test.twist), node(honest), node(honest))
			var isCaught atomic.Bool
			c.OnBad = func(format.NodeID, format.Hash) { isCaught.Store(true) }
			ctx, cancel := context.WithTimeout(t.Context(), callLimit/2)
			defer cancel()
			var all sync.WaitGroup
			for h, want := range stored {
				all.Go(func() {
					checked, err := c.GetSized(ctx, h, len(want), nil)
					if got, _ := checked.Block(h); !bytes.Equal(got, want) {
						t.Errorf("%s: got %q for %q: %v", title, got, want, err)
					}
				})
			}
			all.Wait()
			if calls.Load() > test.mostCalls || isCaught.Load() != test.isCaught {
				t.Errorf("%s: %d calls; a node was caught: %v", title, calls.Load(), isCaught.Load())
			}
		})
	}
}
