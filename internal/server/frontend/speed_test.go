package frontend

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// replayAt has a voucher be sent all that it may, and replay it over a link, for some time. It returns the most that it had at once.
func replayAt(b *backlog, perSecond int, roundTrip, duration time.Duration, now time.Time) (most int, end time.Time) {
	const epochBytes = 20 << 10
	size, freeAt := uint64(0), now
	for stop := now.Add(duration); now.Before(stop); {
		for ; b.room(roundTrip) > 0 && len(b.sent) < maxUnvouched; size++ {
			b.add(sentReplay{size, max(min(b.room(roundTrip), 4<<20), epochBytes), now})
		}
		most = max(most, b.bytes)
		oldest := b.sent[0]
		if freeAt.Before(oldest.at) {
			freeAt = oldest.at
		}
		freeAt = freeAt.Add(time.Duration(oldest.bytes) * time.Second / time.Duration(perSecond))
		now = freeAt.Add(roundTrip)
		b.vouched(oldest.size, now)
	}
	return most, now
}

func TestAVoucherIsSentAsMuchAsItsLinkCarries(t *testing.T) {
	for _, perSecond := range []int{250_000, 2_500_000, 100_000_000} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 200 * time.Millisecond} {
			var b backlog
			began := time.Now()
			most, end := replayAt(&b, perSecond, roundTrip, 20*time.Second, began)
			if wait := float64(most) / float64(perSecond); wait > 1 {
				t.Errorf("at %d bytes a second and %v, it had %.1f s of work", perSecond, roundTrip, wait)
			}
			if got := float64(b.capacity.done) / end.Sub(b.capacity.since).Seconds(); got < 0.7*float64(perSecond) && roundTrip < 100*time.Millisecond {
				t.Errorf("at %d bytes a second and %v, it got only %.0f", perSecond, roundTrip, got)
			}
		}
	}
}

// waitingOf returns a session whose device waits for a vouch, and which has fallen behind at some speed unless that is 0.
func (f *Frontend) waitingOf(device format.DeviceID, perSecond int, now time.Time) *session {
	s := f.sessionOf(f.tip.State.Policy.Devices[device].User)
	s.device, s.owed.isWaiting = device, true
	if perSecond > 0 {
		s.backlog.add(sentReplay{1, perSecond, now.Add(-time.Second)})
		s.backlog.capacity.isBehind = true
		s.backlog.vouched(1, now)
	}
	return s
}

func TestASlowDeviceVouchesOnlyIfItKeepsUpOrNobodyElseCan(t *testing.T) {
	const laptop, demand = 1 << 20, 8 << 20
	for _, c := range []struct {
		name         string
		demand, fast int
		after        time.Duration // its limit was measured
		waited       time.Duration
		isAsked      bool
	}{
		{name: "a light load", demand: laptop / 2, fast: 1, isAsked: true},
		{name: "no spare", demand: demand, fast: 2, waited: time.Second},
		{name: "a spare that is not much too slow", demand: 2 * laptop, fast: 2, waited: time.Second, isAsked: true},
		{name: "other nodes first", demand: demand, fast: 1, waited: lateAfter / 2},
		{name: "no other node has any", demand: demand, fast: 1, waited: lateAfter, isAsked: true},
		{name: "an old measurement", demand: demand, fast: 1, after: 4 * limitDoubling, isAsked: true},
	} {
		f, now := bareFront(), time.Now()
		p := &f.vouchers
		p.broadcast, p.shortSince = func(PeerMsg) {}, now
		slow := f.waitingOf(0, laptop, now.Add(-c.after))
		waiting := map[*session]struct{}{slow: {}}
		for device := range format.DeviceID(c.fast) {
			waiting[f.waitingOf(2+device, 0, now)] = struct{}{}
		}
		for _, at := range []time.Time{now, now.Add(c.waited)} {
			p.demand.add(&epoch.Epoch{Bytes: []int{c.demand - int(p.demand.perSecond(at))}}, at)
			p.fillSeats(waiting, at)
		}
		if slow.isActive() != c.isAsked || p.lacksVouchers {
			t.Errorf("%s: it is asked: %v; the panel lacks vouchers: %v", c.name, slow.isActive(), p.lacksVouchers)
		}
	}
}
