package demand

import (
	"cmp"
	"sync/atomic"
	"time"
)

// Listing ahead is a bet. It pays for a caller that walks a tree and waits for each
// answer in turn. For one that reads now and then it saves little, and many such devices
// together would swamp the nodes with it. So each read earns credit, pauses between reads
// use that up, and a device lists ahead only after a run of reads. Time spent waiting for
// an answer is no pause, so distant servers make no difference.
const (
	aheadPerRead = 32 // entries
	// A pause of this length costs what one read earns.
	pausePerRead = 5 * time.Millisecond

	minAheadCredit = 16 * aheadPerRead
	maxAheadCredit = minAheadCredit + 1024
	maxAheadDebt   = 4096 - minAheadCredit
)

// A ReadAhead says whether a device may list ahead.
type ReadAhead struct {
	entries int
	busy    atomic.Pointer[time.Time] // when a read last began or ended; it needs no mutex
}

// Earn counts a read that began at the given time.
func (c *ReadAhead) Earn(began time.Time) {
	if busy := c.LastBusy(); c.entries > 0 && began.After(busy) {
		lost := began.Sub(busy) / (pausePerRead / aheadPerRead)
		c.entries -= int(min(lost, time.Duration(c.entries)))
	}
	c.entries = min(c.entries+aheadPerRead, maxAheadCredit)
	c.MarkBusy(began)
}

// LastBusy returns when the present pause began, or zero.
func (c *ReadAhead) LastBusy() time.Time { return *cmp.Or(c.busy.Load(), new(time.Time)) }

// MarkBusy has the next pause begin no earlier than the given time.
func (c *ReadAhead) MarkBusy(at time.Time) {
	if busy := c.busy.Load(); busy == nil || at.After(*busy) {
		c.busy.Store(&at)
	}
}

// Spend pays for entries that were listed.
func (c *ReadAhead) Spend(entries int) {
	c.entries = max(c.entries-entries, -maxAheadDebt)
}

// Allows reports whether there is enough credit.
func (c *ReadAhead) Allows() bool { return c.entries >= minAheadCredit }
