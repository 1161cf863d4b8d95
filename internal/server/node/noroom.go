package node

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// mayWaitToStart is asked whenever the ledger finds no room to open. A node that waits for that answers only `cluster status`.
func (n *Node) mayWaitToStart() bool {
	if n.config.Stopping == nil || n.replica.Load() != nil {
		return false
	}
	select {
	case <-n.config.Stopping:
		return false
	default:
		n.listen()
		return true
	}
}

func (n *Node) serveWithoutLedger(conn *wire.Conn) {
	if conn.Service != wire.Archive {
		return
	}
	if kind, _, err := conn.Peek(); err != nil || kind != wire.CallStatus {
		return
	}
	status := &wire.NodeStatus{
		ID:      n.self,
		Trouble: "it has no room for the history that its ledger must write to open, and goes on by itself once there is; see ForkguardNodeBehind in docs/operating.md",
	}
	status.DiskTotal, status.DiskFree = n.disk()
	status.CannotDrain = true
	if wire.ServeOneRPC(conn, func(wire.Kind, []byte) (codec.Value, error) { return status, nil }) == nil {
		conn.Peek() // until the caller has read it
	}
}
