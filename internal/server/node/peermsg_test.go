package node_test

import (
	"math"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/frontend"
	"forkguard.dev/forkguard/internal/server/mesh"
)

func TestTheLargestRecallFitsInAMessage(t *testing.T) {
	id := format.HoldID{Device: format.MaxDevices - 1, Incarnation: math.MaxUint64, Serial: math.MaxUint32}
	recall := &frontend.RecallMsg{Leases: slices.Repeat([]format.HoldID{id}, state.MaxBlockingHolds), Path: make(format.Path, format.MaxDepth)}
	if size := len(codec.Encode(&frontend.PeerMsg{Recall: recall})); size > mesh.MaxMessage {
		t.Errorf("it takes %d bytes", size)
	}
}
