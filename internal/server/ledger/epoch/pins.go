package epoch

import (
	"math"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A PinTable has the sizes that are pinned for each device, rising. The lists only lose their
// first elements and gain new last ones, so a copy of ByDevice is a snapshot.
type PinTable struct {
	Size     uint64 // of the history that it is about
	ByDevice [][]uint64
}

// Of returns a device's list.
func (t *PinTable) Of(d format.DeviceID) []uint64 {
	if int(d) >= len(t.ByDevice) {
		return nil
	}
	return t.ByDevice[d]
}

// Set replaces the list of a device, which is no job.
func (t *PinTable) Set(d format.DeviceID, sizes []uint64) {
	if lacking := int(d) + 1 - len(t.ByDevice); lacking > 0 {
		t.ByDevice = append(t.ByDevice, make([][]uint64, lacking)...)
	}
	t.ByDevice[d] = sizes
}

func (t *PinTable) Code(c *codec.Coder) {
	codec.Uint(c, &t.Size)
	if c.Reading() {
		t.ByDevice = nil
	}
	var devices []format.DeviceID
	for d, sizes := range t.ByDevice {
		if len(sizes) > 0 {
			devices = append(devices, format.DeviceID(d))
		}
	}
	codec.Each(c, &devices, format.MaxDevices, func(c *codec.Coder, d *format.DeviceID) {
		codec.Uint(c, d)
		sizes := t.Of(*d)
		codec.Each(c, &sizes, math.MaxInt32, codec.Uint[uint64])
		if *d >= format.FirstJob {
			c.Fail("pins that are no device's")
		} else if c.Reading() {
			t.Set(*d, sizes)
		}
	})
}
