package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
)

const coldBlockTimeout = 30 * time.Second

// coldBlock is the ledger's view of the block store. A read ends with the services that were there when it began.
func (r *replica) coldBlock(h format.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(r.open, coldBlockTimeout)
	defer cancel()
	if s := r.current.Load(); s != nil {
		defer context.AfterFunc(s.running, cancel)()
	}
	if leftOut := r.node.membership.leftOut(); len(leftOut) > 0 && r.node.blocks.IsLostWithout(ctx, h, leftOut) {
		return nil, archive.ErrLeftOut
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

// ownColdBlock is coldBlock for a ledger that has been set aside. It waits for no other node, since those are asked themselves.
func (n *Node) ownColdBlock(h format.Hash) ([]byte, error) {
	block, found := n.blocks.Peek(h)
	if !found {
		return nil, errors.New("that block of old history is not on this disk")
	}
	return block, nil
}
