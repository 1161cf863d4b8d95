package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/cold"
)

// For a cold snapshot of which it has no copy, a ledger keeps a spare of each block that this rests on.
// A spare is checked against its name, and one that is absent or bad is sought in the block store. So any may come or go at any time.

func spareKey(h format.Hash) []byte { return append(key(keySpare), h[:]...) }

// spare returns nil unless there is a good one.
func (l *Ledger) spare(h format.Hash) []byte {
	block, closer, err := l.db.Get(spareKey(h))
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
func (l *Ledger) blocks() BlockFunc {
	if l.options.Blocks == nil {
		return nil
	}
	return func(h format.Hash) ([]byte, error) {
		if block := l.spare(h); block != nil {
			return block, nil
		}
		return l.options.Blocks(h)
	}
}

// renewSpares fetches those that are lacking, and then deletes those that no snapshot needs.
func (l *Ledger) renewSpares(pace func() error) error {
	if l.options.HasRoomForSpares == nil {
		return nil
	}
	limits, policy := l.savedLimitsAndPolicy()
	snapshots := limits.coldSnapshots(policy)
	copied, err := l.withCopies(snapshots)
	if err != nil {
		return err
	}
	uncopied := slices.DeleteFunc(snapshots, func(size uint64) bool { return isAmong(copied, size) })
	walk := cold.Walk{
		History:  cold.History{Chain: limits.chain, Source: unpacking(l.blocks())},
		Retained: cold.Retained{Horizon: limits.chain.End(), Snapshots: uncopied},
	}
	needed := map[string]bool{}
	var lacksRoom error
	walk.Block = func(h format.Hash) error {
		needed[string(h[:])] = true
		switch {
		case l.spare(h) != nil:
		case l.options.HasRoomForSpares():
			return cmp.Or(l.fetchSpare(h), pace())
		default:
			lacksRoom = syscall.ENOSPC
		}
		return pace()
	}
	if err := walk.All(); err != nil {
		return err
	}
	err = scan(l.db, key(keySpare), func(name, _ []byte) error {
		if needed[string(name)] {
			return nil
		}
		return l.db.Delete(append(key(keySpare), name...), pebble.NoSync)
	})
	return cmp.Or(err, lacksRoom)
}

func (l *Ledger) fetchSpare(h format.Hash) error {
	block, err := l.options.Blocks(h)
	if err != nil {
		return fmt.Errorf("block %v: %v", h, err) // not wrapped: the walk must end, as each lost block takes seconds
	}
	return l.db.Set(spareKey(h), block, pebble.NoSync)
}
