package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/cold"
)

const coldBlockTimeout = 30 * time.Second

// coldBlock is the ledger's view of the block store. A read ends with the services that were there when it began.
func (r *replica) coldBlock(h format.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(r.open, coldBlockTimeout)
	defer cancel()
	if s := r.current.Load(); s != nil {
		defer context.AfterFunc(s.running, cancel)()
	}
	block, err := r.node.blocks.Get(ctx, h)
	switch {
	case errors.Is(err, blockrpc.ErrMissing):
		return nil, cold.ErrLost
	case err != nil: // not wrapped, or it could pass for the failure of a file's block
		return nil, fmt.Errorf("cannot read old history for now: %v", err)
	}
	return block, nil
}
