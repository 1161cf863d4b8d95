package frontend

import (
	"context"
	"errors"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A Census counts the copies of the live blocks.
type Census interface {
	Answer(context.Context, wire.CountRequest) (*wire.CountAnswer, error)
	Latest() *wire.BlockCount
}

func (f *Frontend) countBlocks(guest *Caller, encoded []byte) (codec.Value, error) {
	var request wire.CountRequest
	if err := codec.Decode(encoded, &request); err != nil {
		return nil, err
	}
	if f.Census == nil || !f.policy().Users[guest.User].Admin {
		return nil, errors.New("only an administrator may have the blocks counted")
	}
	return f.Census.Answer(guest.conn.Context(), request)
}
