package node_test

import (
	"math"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/node/front"
	"forkguard.dev/forkguard/internal/node/mesh"
	"forkguard.dev/forkguard/internal/state"
)

func TestTheLargestRecallFitsInAMessage(t *testing.T) {
	id := format.HoldID{Device: format.MaxDevices - 1, Incarnation: math.MaxUint64, Serial: math.MaxUint32}
	recall := &front.Recall{Leases: slices.Repeat([]format.HoldID{id}, state.MaxObstacles), Path: make(format.Path, format.MaxDepth)}
	if size := len(codec.Encode(&front.News{Recall: recall})); size > mesh.MaxMessage {
		t.Errorf("it takes %d bytes", size)
	}
}
