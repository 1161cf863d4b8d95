package node

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A snapshot can overtake an entry that was foreseen.
func TestAForeseenEntryIsTakenOnlyAtItsOwnIndex(t *testing.T) {
	encoded := func(node format.NodeID) [][]byte { return [][]byte{codec.Encode(&epoch.Item{Node: node})} }
	var foreseen foreseenEntries
	foreseen.add(5, encoded(5))
	foreseen.add(6, encoded(6))()
	for _, index := range []format.NodeID{4, 7, 6, 8} {
		if got := foreseen.take(uint64(index), encoded(index)).items[0].Node; got != index {
			t.Errorf("entry %d was taken for %d", got, index)
		}
	}
}
