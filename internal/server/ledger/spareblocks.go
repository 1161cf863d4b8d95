package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/cold"
)

// For a cold snapshot of which it has no copy, a ledger keeps a spare of each block that this rests on.
// A spare is checked against its name, and one that is absent or bad is sought in the block store. So any may come or go at any time.
//
// The log changes the chain before a ledger can take spares of the new blocks. So the ledger also keeps the spared chain:
// the last one whose spares were complete. Unless the disk is nearly full, Prune deletes no warm history after that chain's end.

func spareKey(h format.Hash) []byte { return append(key(keySpare), h[:]...) }

// spare returns nil unless there is a good one.
func (db *DB) spare(h format.Hash) []byte {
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

// blocks is Options.Blocks with the spares before it.
func (db *DB) blocks() BlockFunc {
	if db.options.Blocks == nil {
		return nil
	}
	return func(h format.Hash) ([]byte, error) {
		if block := db.spare(h); block != nil {
			return block, nil
		}
		return db.options.Blocks(h)
	}
}

// sparedChain returns the last chain whose spares were complete, from the oldest snapshot that needed them. It may be empty.
func (db *DB) sparedChain() cold.Chain {
	var chain cold.Chain
	if read(db.Pebble, key(keySparedChain), &chain) != nil {
		return nil
	}
	return chain
}

// orSpared calls use with some history that holds a state. If a block of that is gone, it tries the spared chain.
func (past *Past) orSpared(h cold.History, size uint64, use func(cold.History) error) error {
	err := use(h)
	if !errors.Is(err, ErrLost) && !errors.Is(err, errPruned) {
		return err
	}
	if h.Chain = past.db.sparedChain(); h.Holds(size) && use(h) == nil {
		return nil
	}
	return err
}

// secureSnapshots renews the spares of some cold ones. If it fails, they still need the warm history.
func (pr *Pruner) secureSnapshots(chain cold.Chain, uncopied []uint64, pace func() error) error {
	if pr.db.options.HasRoomForSpares == nil {
		return nil
	}
	err := pr.renewSpares(chain, uncopied, pace)
	if err == nil {
		return nil
	}
	spared := pr.db.sparedChain()
	needsWarmHistory := spared.End() < chain.End() && slices.ContainsFunc(uncopied, spared.Holds)
	if needsWarmHistory && pr.db.options.HasRoomForSpares() {
		return fmt.Errorf("a snapshot needs this node's history until it has spares of the cold history in its place; "+
			"if a block stays lost, copy out and remove the snapshots at epochs %v: %w", uncopied, err)
	}
	cmp.Or(pr.db.options.Logger, slog.Default()).Warn("this node lacks spares of the cold history that a snapshot rests on", "error", err)
	if needsWarmHistory { // which must now make room
		return pr.db.Pebble.Delete(key(keySparedChain), pebble.NoSync)
	}
	return nil
}

// renewSpares fetches those that are lacking, notes the chain as spared, and then deletes those that no snapshot needs.
func (pr *Pruner) renewSpares(chain cold.Chain, uncopied []uint64, pace func() error) error {
	walk := cold.Walk{
		History:  cold.History{Chain: chain, Source: unpacking(pr.db.blocks())},
		Retained: cold.Retained{Horizon: chain.End(), Snapshots: uncopied},
	}
	needed := map[string]bool{}
	var lacksRoom error
	walk.Block = func(h format.Hash) error {
		needed[string(h[:])] = true
		switch {
		case pr.db.spare(h) != nil:
		case pr.db.options.HasRoomForSpares():
			return cmp.Or(pr.db.fetchSpare(h), pace())
		default:
			lacksRoom = syscall.ENOSPC
		}
		return pace()
	}
	if err := walk.All(); err != nil {
		return err
	}
	if spared := chain.Trimmed(walk.Retained); lacksRoom == nil && !slices.Equal(spared, pr.db.sparedChain()) {
		if err := pr.db.Pebble.Set(key(keySparedChain), codec.Encode(&spared), pebble.NoSync); err != nil {
			return err
		}
	}
	err := scan(pr.db.Pebble, key(keySpare), func(name, _ []byte) error {
		if needed[string(name)] {
			return nil
		}
		return pr.db.Pebble.Delete(append(key(keySpare), name...), pebble.NoSync)
	})
	return cmp.Or(err, lacksRoom)
}

func (db *DB) fetchSpare(h format.Hash) error {
	block, err := db.options.Blocks(h)
	if err != nil {
		return fmt.Errorf("block %v: %v", h, err) // not wrapped: the walk must end, as each lost block takes seconds
	}
	return db.Pebble.Set(spareKey(h), block, pebble.NoSync)
}
