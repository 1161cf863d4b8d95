package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/blocks"
	"forkguard.dev/forkguard/internal/server/raftlog"
)

// editOldLogs lets edit change, in place, each small block in the logs that have been set aside.
func (n *Node) editOldLogs(edit func(block []byte)) (err error) {
	n.editingOldLogs.Lock()
	defer n.editingOldLogs.Unlock()
	editItem := func(item []byte, parcels []raftlog.Parcel) {
		for _, block := range decodeEntry([][]byte{item}).blocks {
			edit(block)
		}
		for _, p := range parcels {
			edit(p.Data)
		}
	}
	for _, name := range n.shelf.names("log.unused") {
		err = errors.Join(err, raftlog.Redact(n.path(name), editItem))
	}
	return err
}

// salvageOldLogs stores those blocks after a rejoin, since the cluster may have been rebuilt from nodes that never got them.
// A failure does not stop the node, which may be rejoining because its log is damaged.
func (n *Node) salvageOldLogs() {
	err := n.carryOut(salvageFile, func([]byte) (syncErr error) {
		readErr := n.editOldLogs(func(block []byte) {
			if syncErr != nil {
				return
			}
			n.blocks.Keep(0, [][]byte{bytes.Clone(block)}) // which keeps all while it knows no members
			if n.blocks.Backlogged() {
				syncErr = n.blocks.Sync()
			}
		})
		return cmp.Or(syncErr, n.blocks.Sync(), readErr)
	})
	if err != nil {
		n.config.Logger.Error("cannot store the small files of a log that was set aside; the next start tries again", "error", err)
	}
}

// sweptFile is the collector's. It goes when a log is set aside, since that may have expired blocks.
const sweptFile = "swept"

// A sweeper sweeps the logs that have been set aside along with the store.
type sweeper struct {
	*blocks.Store
	node       *Node
	missedLogs bool
}

// Sweep spares no block in those logs for having been used, since each use has a copy in the store.
func (s *sweeper) Sweep(ctx context.Context, live func(format.Hash) bool, unusedSince time.Time) error {
	if err := s.Store.Sweep(ctx, live, unusedSince); err != nil {
		return err
	}
	err := s.node.editOldLogs(func(block []byte) {
		isBlank := !slices.ContainsFunc(block, func(b byte) bool { return b != 0 })
		if !isBlank && !live(format.BlockHash(block)) {
			clear(block)
		}
	})
	if s.missedLogs = err != nil; s.missedLogs {
		s.Logger.Warn("cannot erase expired contents from a log that was set aside", "error", err)
	}
	return nil
}

func (s *sweeper) LeftGarbage() bool { return s.missedLogs || s.Store.LeftGarbage() }
