package blocks

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// fetchSmall answers KindFetchSmall. It asks no object store, since all the blocks would wait for the slowest.
func (s *Store) fetchSmall(request []byte, loan *bufpool.Buffers) (codec.Value, error) {
	var names blockrpc.Names
	if err := codec.Decode(request, &names); err != nil {
		return nil, err
	}
	var blocks blockrpc.Blocks
	for _, name := range names[:min(len(names), blockrpc.MaxShared)] {
		block, err := s.peek(name.Hash, loan)
		if err != nil {
			block = nil
		}
		if blocks = append(blocks, blockrpc.Block{Data: block}); blocks.Size() >= blockrpc.SharedBytes {
			break
		}
	}
	return &blocks, nil
}
