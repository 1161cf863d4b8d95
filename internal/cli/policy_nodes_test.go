package cli

import (
	"slices"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestANodeThatIsDownIsRemovedOnlyOnceTheOthersHaveItsBlocks(t *testing.T) {
	madeUp := []format.NodeID{0}
	for name, test := range map[string]struct {
		others [2]wire.NodeStatus
		want   bool
	}{
		"both have repaired, and one is new": {[2]wire.NodeStatus{{MadeUpFor: madeUp, Refilled: true}, {MadeUpFor: madeUp}}, true},
		"one has yet to repair":              {[2]wire.NodeStatus{{MadeUpFor: madeUp, Refilled: true}, {Refilled: true}}, false},
		"neither ever had its blocks":        {[2]wire.NodeStatus{{MadeUpFor: madeUp}, {MadeUpFor: madeUp}}, false},
	} {
		nodes := []client.NodeStatus{{}}
		for i, other := range test.others {
			other.ID = format.NodeID(i + 1)
			nodes = append(nodes, client.NodeStatus{NodeStatus: other, Up: true})
		}
		if got := isDispensable(nodes, 0); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestANodeThatMayHaveBeenAloneIsNotRemovedWhileItMayHaveTheOnlyCopies(t *testing.T) {
	var down client.NodeStatus
	fresh := client.NodeStatus{Up: true, State: format.NodeActive}
	refilled := fresh
	refilled.Refilled = true
	leaving := fresh
	leaving.State = format.NodeDraining
	drained := refilled
	drained.State = format.NodeDraining
	for name, test := range map[string]struct {
		nodes []client.NodeStatus
		want  bool
	}{
		"only a drained node is refilled": {[]client.NodeStatus{down, drained, fresh}, false},
		"two new nodes may own a block":   {[]client.NodeStatus{down, refilled, fresh, fresh}, false},
		"the older node has drained":      {[]client.NodeStatus{drained, down, refilled, fresh, fresh}, false},
		"an older node is leaving":        {[]client.NodeStatus{leaving, down, refilled, fresh}, false},
		"one node is new":                 {[]client.NodeStatus{down, refilled, refilled, fresh}, true},
		"the older node was emptied":      {[]client.NodeStatus{refilled, down, fresh, fresh}, false},
		"two older nodes have restarted":  {[]client.NodeStatus{fresh, fresh, down, refilled}, true},
	} {
		id := slices.IndexFunc(test.nodes, func(n client.NodeStatus) bool { return !n.Up })
		for i := range test.nodes {
			test.nodes[i].ID = format.NodeID(i)
			test.nodes[i].MadeUpFor = []format.NodeID{format.NodeID(id)}
		}
		if got := isDispensable(test.nodes, id); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
