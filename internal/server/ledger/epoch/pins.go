package epoch

import (
	"maps"
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A PinTable has the sizes that are pinned for each device, rising. The lists only lose their
// first elements and gain new last ones, so a copy of the map is a snapshot.
type PinTable struct {
	Size     uint64 // of the history that it is about
	ByDevice map[format.DeviceID][]uint64
}

func (t *PinTable) Code(c *codec.Coder) {
	codec.Uint(c, &t.Size)
	devices := slices.Sorted(maps.Keys(t.ByDevice))
	if c.Reading() {
		t.ByDevice = map[format.DeviceID][]uint64{}
	}
	codec.Each(c, &devices, format.MaxDevices, func(c *codec.Coder, d *format.DeviceID) {
		codec.Uint(c, d)
		sizes := t.ByDevice[*d]
		codec.Each(c, &sizes, math.MaxInt32, codec.Uint[uint64])
		if c.Reading() {
			t.ByDevice[*d] = sizes
		}
	})
}
