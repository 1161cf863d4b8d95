package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// Every device at work is sent a summary of every epoch, hashes it and stores it, and five nodes exchange 30 messages for it. So a crowd gets
// fewer epochs the larger it is, and fewer still while it is behind, which shows in its vouches.
// journal/pins-at-the-nodes.md and journal/doing-less.md have the numbers.
const (
	pacePerDevice = 2500 * time.Nanosecond
	maxCrowdPace  = 4 * time.Millisecond
	// An epoch may wait for this part of the time that it then takes to be vouched for.
	vouchDelayParts = 8
)

// Pace returns the least time between epochs that the clients call for.
func (f *Frontend) Pace() time.Duration { return time.Duration(f.pace.Load()) }

// adjustPace is called with each sample of the sizes.
func (f *Frontend) adjustPace(now time.Time) {
	f.atWork.add(nil, now)
	var wanted time.Duration
	if devices := max(f.atWork.last, len(f.atWork.devices)); devices >= crowdSessions {
		for _, then := range f.past[:len(f.past)-1] {
			if then.due > f.vouched.Size && !f.lacksVouchers {
				wanted += tickEvery / vouchDelayParts
			}
		}
		wanted = max(wanted, min(time.Duration(devices)*pacePerDevice, maxCrowdPace))
	}
	f.pace.Add(int64(wanted-f.Pace()) / 16)
}

// A crowd counts the devices that have had tickets, at any node, second by second.
type crowd struct {
	devices map[format.DeviceID]struct{}
	since   time.Time
	last    int // in the second before
}

func (c *crowd) add(devices []format.DeviceID, now time.Time) {
	if now.Sub(c.since) >= time.Second {
		c.last = len(c.devices)
		c.devices = make(map[format.DeviceID]struct{}, c.last)
		c.since = now
	}
	for _, d := range devices {
		c.devices[d] = struct{}{}
	}
}
