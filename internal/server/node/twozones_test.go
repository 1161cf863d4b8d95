package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

func TestASaveWaitsForANodeOfEachOfTwoZones(t *testing.T) {
	const saved = 10
	inThreeZones := func(n []format.Node) { n[3].FailureZone = "c" }
	for name, c := range map[string]struct {
		notices  []syncNotice
		change   func(nodes []format.Node)
		leftOut  []format.NodeID
		confirms bool
	}{
		"one zone has it":                {notices: []syncNotice{{0, saved}, {1, saved}}},
		"the other has less":             {notices: []syncNotice{{0, saved}, {2, saved - 1}}},
		"both have it":                   {notices: []syncNotice{{1, saved}, {3, saved}}, confirms: true},
		"its holder there is leaving":    {notices: []syncNotice{{0, saved}, {2, saved}}, change: func(n []format.Node) { n[2].State = format.NodeDraining }},
		"the zones are dropped":          {change: func(n []format.Node) { clear(n) }, confirms: true},
		"there is a third":               {change: inThreeZones, notices: []syncNotice{{0, saved}, {3, saved}}, confirms: true},
		"a third has come, and lacks it": {change: inThreeZones, notices: []syncNotice{{0, saved}}},
		"a rebuild gave up a node":       {notices: []syncNotice{{0, saved}}, leftOut: []format.NodeID{2}},
		"a rebuild gave up a zone":       {leftOut: []format.NodeID{2, 3}, confirms: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			nodes := []format.Node{{ID: 0, FailureZone: "a"}, {ID: 1, FailureZone: "a"}, {ID: 2, FailureZone: "b"}, {ID: 3, FailureZone: "b"}}
			z := &zoneWatch{
				nodes: func() []format.Node { return nodes }, leftOut: func() []format.NodeID { return c.leftOut },
				voters:  func() []format.NodeID { return []format.NodeID{0, 2, 3} },
				propose: func([]byte) error { return nil }, synced: map[format.NodeID]uint64{}, changed: make(chan struct{}),
			}
			z.applying(saved, &logEntry{items: make([]epoch.Item, 1)})
			if c.change != nil {
				c.change(nodes)
			}
			var items [][]byte
			for _, n := range c.notices {
				items = append(items, n.encode())
			}
			z.applying(saved+1, new(decodeEntry(items)))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err := z.AwaitTwo(ctx)
			if zone, _ := z.Silent(); (err == nil) != c.confirms || (zone == "b") == c.confirms {
				t.Errorf("%s: the error is %v, and the silent zone %q", name, err, zone)
			}
		})
	}
}

func TestSavesWaitForTwoZonesUntilTheVotesAreSpreadAndTwoHaveThem(t *testing.T) {
	nodes := []format.Node{{ID: 0, FailureZone: "a"}, {ID: 1, FailureZone: "a"}, {ID: 2, FailureZone: "b"}, {ID: 3, FailureZone: "c"}}
	voters := []format.NodeID{0, 1, 2}
	z := &zoneWatch{
		nodes: func() []format.Node { return nodes }, voters: func() []format.NodeID { return voters },
		leftOut: func() []format.NodeID { return nil }, synced: map[format.NodeID]uint64{}, changed: make(chan struct{}),
	}
	step := func(what string, index uint64, e logEntry, waits bool, due uint64) {
		if z.applying(index, &e); z.MayBeInOne() != waits || z.due != due {
			t.Errorf("%s: saves wait: %v, and notice is due of %d", what, z.MayBeInOne(), z.due)
		}
	}
	save := logEntry{items: make([]epoch.Item, 1)}
	step("one of three zones is a quorum", 10, save, true, 10)
	voters = []format.NodeID{0, 2, 3}
	step("the votes have moved", 12, logEntry{notices: []syncNotice{{0, 10}}}, true, 10)
	step("a second zone has the save", 13, logEntry{notices: []syncNotice{{3, 10}}}, false, 10)
	step("a later save", 14, save, false, 10)
	step("a node that has missed the notices asks", 15, logEntry{notices: []syncNotice{{1, 0}}}, false, 15)
}
