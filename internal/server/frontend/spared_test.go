package frontend

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// Only a node that takes clients tells the others of its load.
func TestRemovedNodesSpareNoLeaderItsClients(t *testing.T) {
	for others, wantsClients := range map[format.NodeState]bool{format.NodeRemoved: true, format.NodeActive: false} {
		nodes := make([]format.Node, spareVotersFrom)
		for i := range nodes {
			nodes[i].State = others
		}
		nodes[0].State = format.NodeActive
		f, takesClients := new(Frontend), false
		f.tip = &epoch.Epoch{State: &state.State{Policy: &state.Policy{Nodes: nodes}}}
		f.Broadcast = func(PeerMsg) { takesClients = true }
		f.balance(LogStatus{Ready: true, Leader: true, Voter: true}, time.Now())
		if takesClients != wantsClients {
			t.Errorf("beside nodes in state %v, the leader takes clients: %v", others, takesClients)
		}
	}
}
