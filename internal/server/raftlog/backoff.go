package raftlog

import "time"

// transferBackoff spaces out transfers of the lead that do not help. Under overload whichever node
// leads is the slowest, and each change only adds work. A leader that transfers for slowness tells
// all voters, so that the next leader goes on from its count.
type transferBackoff struct {
	transfers   uint8         // in a row
	lastDelay   time.Duration // that of the last leader to transfer
	began       time.Time
	betterSince time.Time // from when this leader's delay has been under half of lastDelay
}

const (
	// The second transfer may follow at once, and the third after firstTransferWait. Each further
	// wait is four times as long, up to 256 s after maxTransfers.
	firstTransferWait = time.Second
	maxTransfers      = 6
	// One transfer is forgotten whenever the leader has done better for this long.
	forgetTransfer = 10 * time.Second
	// A leader need not wait if its delay is over twice the last leader's, plus stuckMargin.
	stuckMargin = 2 * time.Second
)

func newTransferBackoff(transfers uint8, delay time.Duration, now time.Time) transferBackoff {
	return transferBackoff{transfers: min(transfers, maxTransfers), lastDelay: delay, began: now, betterSince: now}
}

// observe takes the leader's delay after each window.
func (b *transferBackoff) observe(own time.Duration, now time.Time) {
	switch {
	case b.transfers == 0 || own > b.lastDelay/2:
		b.betterSince = now
	case now.Sub(b.betterSince) >= forgetTransfer:
		b.transfers--
		b.betterSince = now
	}
}

// allows reports whether a leader with this delay may transfer.
func (b *transferBackoff) allows(own time.Duration, now time.Time) bool {
	if b.transfers < 2 || own > 2*b.lastDelay+stuckMargin {
		return true
	}
	return now.Sub(b.began) >= firstTransferWait<<(2*(b.transfers-2))
}
