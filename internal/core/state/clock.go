package state

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// The state has a clock that needs no calendar. Each counted structure says which
// size of the history its device has held for a whole term. Header.Ripe is the
// largest size of which enough distinct users have said so, and a hold that was
// last renewed by then has run out on no one user's word.

var clockTag = recordTag('a', 0, 0)

// An age is one device's word on how much of the history is a term old.
type age struct {
	device format.DeviceID
	size   uint64
}

func (a *age) Code(c *codec.Coder) {
	codec.Uint(c, &a.device)
	codec.Uint(c, &a.size)
}

// ages are those beyond Ripe, one for each user, largest first.
type ages []age

func (as *ages) Code(c *codec.Coder) { codec.List(c, (*[]age)(as), format.MaxVouchers) }

// timekeeper returns the user for whom a device's word counts, if it does.
func (p *Policy) timekeeper(id format.DeviceID) (format.UserID, bool) {
	d := p.Device(id)
	if d == nil {
		return 0, false
	}
	return d.User, p.MayVouch(d.User)
}

// timekeepers returns how many users must agree. A file system's only user has
// nobody to deceive but itself.
func (p *Policy) timekeepers() int {
	if len(p.Users) == 1 {
		return 1
	}
	return int(p.Settings.Vouchers)
}

// tick takes a structure's word on the time. The clock stands still while nothing
// depends on it, and then costs nothing.
func (e *EpochBuilder) tick(s *format.Structure) {
	h := &e.header
	if h.Holders == 0 && h.UnconfirmedAged == 0 || s.AgedSize() <= h.QuorumAged {
		return
	}
	user, counts := e.Policy.timekeeper(s.Device)
	if !counts {
		return
	}
	var known ages
	e.record(e.walk, clockTag, &known)
	latest := age{s.Device, s.AgedSize()}
	known = slices.DeleteFunc(known, func(a age) bool {
		other, counts := e.Policy.timekeeper(a.device)
		if counts && other == user && a.size > latest.size {
			latest = a
		}
		return !counts || other == user
	})
	known = append(known, latest)
	slices.SortStableFunc(known, func(a, b age) int { return cmp.Compare(b.size, a.size) })
	if need := e.Policy.timekeepers(); len(known) >= need {
		h.QuorumAged = max(h.QuorumAged, known[need-1].size)
		known = known[:need-1]
	}
	if h.UnconfirmedAged <= h.QuorumAged {
		h.UnconfirmedAged = 0
	}
	e.setRecord(e.walk, clockTag, &known)
}
