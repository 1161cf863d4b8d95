package state

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// Retention returns how long servers must keep old states, or 0 for ever.
func (p *Policy) Retention() time.Duration { return time.Duration(p.Settings.Retention) * time.Second }

// CollectionPeriod returns the time between the servers' rounds of garbage collection.
// They keep a block that no file uses for at least that long after its last use.
func (p *Policy) CollectionPeriod() time.Duration {
	longest := 24 * time.Hour
	if p.HasScratch() {
		longest = 3 * time.Hour
	}
	if p.Retention() == 0 {
		return longest
	}
	return min(max(p.Retention()/2, time.Second), longest)
}

// Collects reports whether more contents can expire. Those of scratch files outlast their rule.
func (p *Policy) Collects() bool { return p.Retention() > 0 || p.HadScratch() }

// ClockSlack is how much longer than a retention period honest nodes wait, for
// the sake of clients whose clocks are a little behind.
func ClockSlack(retention time.Duration) time.Duration { return min(retention/8, time.Hour) }

// IsSnapshot reports whether the state at a size of the history is a snapshot.
func (p *Policy) IsSnapshot(size uint64) bool {
	return slices.ContainsFunc(p.Snapshots, func(s format.Snapshot) bool { return s.Size == size })
}

// AttestsAge reports whether a structure is its device's word that its view was
// there a whole retention period before now, and whether that word counts.
func (p *Policy) AttestsAge(s *format.Structure, now time.Time) bool {
	signed, dated := s.Time()
	d := p.Device(s.Device)
	return dated && p.Retention() > 0 && signed <= now.Add(-p.Retention()).UnixNano() &&
		d != nil && (p.Administers(d.ID) || p.MayVouch(d.User))
}

// ProvesExpiry reports whether marks, which the caller has found signed by devices
// that had accepted some head, show that head to be older than the retention
// period. That takes an administrator, who could shorten the period anyway, or
// as many users as a vouched head does, but never one alone.
func (p *Policy) ProvesExpiry(marks []*format.Structure, now time.Time) bool {
	users, admin := map[format.UserID]bool{}, false
	for _, s := range marks {
		if !p.AttestsAge(s, now) {
			return false
		}
		user := p.Devices[s.Device].User
		users[user], admin = true, admin || p.Administers(s.Device)
	}
	return admin || len(users) >= max(int(p.Settings.Vouchers), 2)
}
