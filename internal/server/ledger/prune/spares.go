package prune

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// secureSnapshots renews the spares of some cold ones. If it fails, they still need the warm history.
func (pr *Pruner) secureSnapshots(chain cold.Chain, uncopied []uint64, pace func() error) error {
	if pr.db.Options.HasRoomForSpares == nil {
		return nil
	}
	err := pr.renewSpares(chain, uncopied, pace)
	if err == nil {
		return nil
	}
	spared := pr.db.SparedChain()
	needsWarmHistory := spared.End() < chain.End() && slices.ContainsFunc(uncopied, spared.Holds)
	if needsWarmHistory && pr.db.Options.HasRoomForSpares() {
		return fmt.Errorf("a snapshot needs this node's history until it has spares of the cold history in its place; "+
			"if a block stays lost, copy out and remove the snapshots at epochs %v: %w", uncopied, err)
	}
	cmp.Or(pr.db.Options.Logger, slog.Default()).Warn("this node lacks spares of the cold history that a snapshot rests on", "error", err)
	if needsWarmHistory { // which must now make room
		return pr.db.Pebble.Delete(store.Key(store.KeySparedChain), pebble.NoSync)
	}
	return nil
}

// renewSpares fetches those that are lacking, notes the chain as spared, and then deletes those that no snapshot needs.
func (pr *Pruner) renewSpares(chain cold.Chain, uncopied []uint64, pace func() error) error {
	walk := cold.Walk{
		History:  cold.History{Chain: chain, Source: archive.Unpacking(pr.db.Blocks())},
		Retained: cold.Retained{Horizon: chain.End(), Snapshots: uncopied},
	}
	needed := map[string]bool{}
	var lacksRoom error
	walk.Block = func(h format.Hash) error {
		needed[string(h[:])] = true
		switch {
		case pr.db.Spare(h) != nil:
		case pr.db.Options.HasRoomForSpares():
			return cmp.Or(pr.db.FetchSpare(h), pace())
		default:
			lacksRoom = syscall.ENOSPC
		}
		return pace()
	}
	if err := walk.All(); err != nil {
		return err
	}
	if spared := chain.Trimmed(walk.Retained); lacksRoom == nil && !slices.Equal(spared, pr.db.SparedChain()) {
		if err := pr.db.Pebble.Set(store.Key(store.KeySparedChain), codec.Encode(&spared), pebble.NoSync); err != nil {
			return err
		}
	}
	err := store.Scan(pr.db.Pebble, store.Key(store.KeySpare), func(name, _ []byte) error {
		if needed[string(name)] {
			return nil
		}
		return pr.db.Pebble.Delete(append(store.Key(store.KeySpare), name...), pebble.NoSync)
	})
	return cmp.Or(err, lacksRoom)
}
