package frontend

import (
	"cmp"
	"slices"
	"time"
)

const (
	// leastRise is added to the least delay at each tick, since the fastest voucher may have gone.
	leastRise  = 10 * time.Microsecond
	maxAwaited = 4096
)

// A vouchDelay measures the time from an epoch to its first vouch. That is the fastest voucher's, so
// it shows what holds up everybody, and no slow or distant voucher can raise it. All nodes measure about the same.
type vouchDelay struct {
	awaited []awaitedEpoch // oldest first
	last    time.Duration
	usual   time.Duration // a moving average. Silence does not raise it
	least   time.Duration
}

type awaitedEpoch struct {
	size  uint64
	since time.Time
}

// await is called when the history of some size is due to be vouched for.
func (d *vouchDelay) await(size uint64, now time.Time) {
	if len(d.awaited) < maxAwaited {
		d.awaited = append(d.awaited, awaitedEpoch{size, now})
	}
}

// vouched is called for each vouch.
func (d *vouchDelay) vouched(size uint64, now time.Time) {
	if len(d.awaited) == 0 || d.awaited[0].size > size {
		return
	}
	d.last = now.Sub(d.awaited[0].since)
	d.least = min(cmp.Or(d.least, d.last), d.last)
	for len(d.awaited) > 0 && d.awaited[0].size <= size {
		d.awaited = d.awaited[1:]
	}
}

func (d *vouchDelay) tick(seats []activeVoucher) {
	canBeThatFast := func(s activeVoucher) bool { return s.leastRoundTrip() <= d.least }
	if len(seats) == 0 {
		d.awaited = nil
	} else if !slices.ContainsFunc(seats, canBeThatFast) {
		d.least = d.last
	}
	d.usual += (d.last - d.usual) / 16
	if len(d.awaited) == 0 { // or an idle cluster would go by its last delay for ever
		d.last -= d.last / 16
	}
	if d.least > 0 {
		d.least += leastRise
	}
}

// excess returns how much longer a vouch takes now than at best.
func (d *vouchDelay) excess(now time.Time) time.Duration {
	delay := d.last
	if len(d.awaited) > 0 {
		delay = max(delay, now.Sub(d.awaited[0].since))
	}
	return max(delay-d.least, 0)
}
