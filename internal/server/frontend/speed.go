package frontend

import (
	"math"
	"time"

	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A voucher must carry the whole history, which at the peak is more than many a laptop's link does, and its own
// operations wait behind its replays. So it is sent only as much at a time as it has shown that it can take. One that
// has fallen behind has also shown its limit, and is not asked again while the history grows faster than that.
const (
	// A voucher may have this long of work at its recent speed, beyond what is in flight, and leastRation in any case.
	rationTime  = 250 * time.Millisecond
	leastRation = 128 << 10
	// A limit is measured over at least this long, and over leastRation.
	leastTrial = 2 * lateAfter
	// A link may get better, and a machine less busy. So a limit counts for twice as much after this long.
	limitDoubling = 30 * time.Second
	// A burst can outrun every device. If no faster one is found, the spare seat goes to one that falls short by at most this factor.
	spareShortfall = 4
	// demandMemory is about how far back the history's growth is measured.
	demandMemory = time.Second
)

// room returns how many more bytes a voucher may be sent to replay. It is full if that is not above 0.
func (b *backlog) room(roundTrip time.Duration) int {
	perSecond := float64(b.doneBytes) / max(b.doneTime, time.Millisecond).Seconds()
	ahead := rationTime + 2*min(roundTrip, time.Second)
	return max(int(perSecond*ahead.Seconds()), leastRation) - b.bytes
}

// A capacity is the speed that a session had when it last could not keep up.
type capacity struct {
	perSecond float64 // 0 if that has not happened
	at        time.Time

	// These are about its work since it last had none.
	since    time.Time
	done     int
	isBehind bool
}

func (c *capacity) beginWork(now time.Time) { c.since, c.done, c.isBehind = now, 0, false }

func (c *capacity) noteDone(bytes int, now time.Time) {
	c.done += bytes
	if took := now.Sub(c.since); c.isBehind && took >= leastTrial && c.done >= leastRation {
		c.perSecond, c.at = float64(c.done)/took.Seconds(), now
	}
}

// carries reports whether it may be up to so many bytes a second.
func (c *capacity) carries(perSecond float64, now time.Time) bool {
	return c.perSecond == 0 || c.perSecond*math.Exp2(now.Sub(c.at).Seconds()/limitDoubling.Seconds()) >= perSecond
}

// A demand is how fast the replays of the history grow.
type demand struct {
	bytes float64 // the older, the less they count
	at    time.Time
}

func (d *demand) add(e *epoch.Epoch, now time.Time) {
	d.bytes, d.at = d.perSecond(now)*demandMemory.Seconds(), now
	for _, bytes := range e.Bytes {
		d.bytes += float64(bytes)
	}
}

func (d *demand) perSecond(now time.Time) float64 {
	return d.bytes * math.Exp(-now.Sub(d.at).Seconds()/demandMemory.Seconds()) / demandMemory.Seconds()
}
