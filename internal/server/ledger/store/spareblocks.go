package store

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/cold"
)

// For a cold snapshot of which it has no copy, a ledger keeps a spare of each block that this rests on.
// A spare is checked against its name, and one that is absent or bad is sought in the block store. So any may come or go at any time.
//
// The log changes the chain before a ledger can take spares of the new blocks. So the ledger also keeps the spared chain:
// the last one whose spares were complete. Unless the disk is nearly full, Prune deletes no warm history after that chain's end.

func spareKey(h format.Hash) []byte { return append(Key(KeySpare), h[:]...) }

// Spare returns nil unless there is a good one.
func (db *DB) Spare(h format.Hash) []byte {
	block, closer, err := db.Pebble.Get(spareKey(h))
	if err != nil {
		return nil
	}
	defer closer.Close()
	if format.BlockHash(block) != h {
		return nil
	}
	return bytes.Clone(block)
}

// Blocks is Options.Blocks with the spares before it.
func (db *DB) Blocks() BlockFunc {
	if db.Options.Blocks == nil {
		return nil
	}
	return func(h format.Hash) ([]byte, error) {
		if block := db.Spare(h); block != nil {
			return block, nil
		}
		return db.Options.Blocks(h)
	}
}

// SparedChain returns the last chain whose spares were complete, from the oldest snapshot that needed them. It may be empty.
func (db *DB) SparedChain() cold.Chain {
	var chain cold.Chain
	if read(db.Pebble, Key(KeySparedChain), &chain) != nil {
		return nil
	}
	return chain
}

// FetchSpare stores a spare of a block.
func (db *DB) FetchSpare(h format.Hash) error {
	block, err := db.Options.Blocks(h)
	if err != nil {
		return fmt.Errorf("block %v: %v", h, err) // not wrapped: the walk must end, as each lost block takes seconds
	}
	return db.Pebble.Set(spareKey(h), block, pebble.NoSync)
}
