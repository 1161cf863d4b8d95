package frontend

import (
	"encoding/binary"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// Four updates can name this many directories. If the node then granted a lease
// where a save is waiting, their user could keep that save out for ever.
func TestAFloodOfWritesGetsNoLeaseInTheWayOfASave(t *testing.T) {
	const victim, flooder format.DeviceID = 1, 2
	var writes recentWrites
	now := time.Now()
	dir := format.Path{{1}}
	writes.note(format.Path{{1}, {2}}, true, victim, now)
	for i := range uint64(4 * 1000) {
		path := make(format.Path, format.MaxLeaseDepth+1)
		binary.LittleEndian.PutUint64(path[0][:], (i+1)<<8)
		writes.note(path, true, flooder, now)
	}
	if !writes.byOthers(dir, flooder, now) {
		t.Error("the save has been forgotten")
	}
	if writes.byOthers(dir, flooder, now.Add(quietFor+time.Millisecond)) {
		t.Error("no lease is granted after the flood either")
	}
}
