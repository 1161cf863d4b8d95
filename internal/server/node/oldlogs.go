package node

import (
	"bytes"
	"cmp"
	"errors"

	"forkguard.dev/forkguard/internal/server/raftlog"
)

// editOldLogs lets edit change, in place, each small block in the logs that have been set aside.
func (n *Node) editOldLogs(edit func(block []byte)) (err error) {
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
