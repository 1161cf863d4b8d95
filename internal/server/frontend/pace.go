package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// Every operation waits for an epoch. But every device at work is sent a summary of every epoch, and five nodes exchange 30 messages for it.
// So a crowd gets fewer epochs, the more so the less time the nodes have to spare. It gets fewer still while it is short of CPU,
// which shows in how long its vouches take. journal/the-pace-of-epochs.md and journal/a-cheap-exchange.md have the numbers.
const (
	pacePerDevice = 2500 * time.Nanosecond
	// However large the crowd, its pace is no more than lightPace and pacePerTicket for each ticket a second, or than maxCrowdPace.
	lightPace     = time.Millisecond
	pacePerTicket = 25 * time.Nanosecond
	maxCrowdPace  = 2 * time.Millisecond
	// Devices that work seldom miss many epochs in between. Then the pace keeps
	// a reply to about summariesPerTicket of them, as far as maxSparsePace allows.
	summariesPerTicket = 56
	maxSparsePace      = 4 * time.Millisecond
	// An epoch may wait for this part of the time by which vouches are slower than they have been.
	vouchDelayParts = 6
	maxPace         = 12 * time.Millisecond
)

// Pace returns the least time between epochs that the clients call for.
func (f *Frontend) Pace() time.Duration { return time.Duration(f.vouchers.pace.Load()) }

// adjustPace is called with each sample of the sizes.
func (p *panel) adjustPace(now time.Time) {
	p.atWork.add(nil, now)
	var wanted time.Duration
	if devices := max(p.atWork.last, len(p.atWork.devices)); devices >= crowdSessions {
		forLoad := lightPace + time.Duration(max(p.atWork.lastTickets, p.atWork.tickets))*pacePerTicket
		forCrowd := min(time.Duration(devices)*pacePerDevice, forLoad, maxCrowdPace)
		forBytes := min(p.atWork.timeBetweenTickets()/summariesPerTicket, maxSparsePace, time.Duration(devices)*pacePerDevice)
		wanted = max(forCrowd, forBytes, min(p.delay.excess(now)/vouchDelayParts, maxPace))
	}
	step := wanted - time.Duration(p.pace.Load())
	p.pace.Add(int64(max(step/2, step/8))) // it rises fast, since a burst is soon over
}

// A crowd counts the devices that have had tickets, at any node, second by second.
type crowd struct {
	devices map[format.DeviceID]struct{}
	since   time.Time
	tickets int

	last, lastTickets int // in the second before
}

func (c *crowd) add(devices []format.DeviceID, now time.Time) {
	if now.Sub(c.since) >= time.Second {
		c.last = len(c.devices)
		c.lastTickets = c.tickets
		c.tickets = 0
		c.devices = make(map[format.DeviceID]struct{}, c.last)
		c.since = now
	}
	c.tickets += len(devices)
	for _, d := range devices {
		c.devices[d] = struct{}{}
	}
}

// timeBetweenTickets returns the mean for one device.
func (c *crowd) timeBetweenTickets() time.Duration {
	return time.Duration(c.last) * time.Second / time.Duration(max(c.lastTickets, 1))
}
