package state

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// Tokens expire by Header.Date, a calendar that rests on no one clock. Seals and
// updates bear their devices' dates. One that disagrees with the calendar opens a
// poll, in which each user has one vote: later, earlier, or about right. The first
// answer with enough votes wins. So a few wrong clocks are outvoted, and if they
// ever do win, the right ones set the calendar back again.

const (
	// calendarSlack is how many seconds a date must be behind the calendar to disagree with it.
	calendarSlack = 60
	// A poll needs one vote for this many users who may vouch, up to maxQuorum, and no fewer than must vouch.
	usersPerVote = 50
	maxQuorum    = 8
)

var pollTag = recordTag('v', 0, 0)

type vote struct {
	user format.UserID
	date uint64
}

func (v *vote) Code(c *codec.Coder) {
	codec.Uint(c, &v.user)
	codec.Uint(c, &v.date)
}

type poll struct {
	moved uint64 // the epoch in which the calendar last moved
	votes []vote
}

func (p *poll) Code(c *codec.Coder) {
	codec.Uint(c, &p.moved)
	codec.List(c, &p.votes, 3*format.MaxVouchers)
}

// An opinion is what a vote says of the calendar.
type opinion int

const (
	aboutRight opinion = iota
	later
	earlier
)

func opinionOf(date, calendar uint64) opinion {
	switch {
	case date > calendar:
		return later
	case date+calendarSlack < calendar:
		return earlier
	}
	return aboutRight
}

// seconds turns a device's date into the calendar's unit.
func seconds(nanos int64) uint64 { return uint64(max(nanos, 0) / int64(time.Second)) }

// quorum returns how many users it takes to move the calendar.
func (p *Policy) quorum() int {
	return max(p.timekeepers(), min(p.vouching/usersPerVote, maxQuorum))
}

// startCalendar is called for each new token. Until the first, the calendar is 0 and costs nothing.
func (e *EpochBuilder) startCalendar() { e.header.Date = max(e.header.Date, 1) }

// voteOnDate takes a structure's word on the date.
func (e *EpochBuilder) voteOnDate(s *format.Structure) {
	h := &e.header
	nanos, dated := s.Time()
	if h.Date == 0 || !dated {
		return
	}
	date := max(seconds(nanos), 1)
	said := opinionOf(date, h.Date)
	if said == aboutRight && !h.Polling {
		return
	}
	user, counts := e.Policy.timekeeper(s.Device)
	if !counts {
		return
	}
	var p poll
	e.record(e.walk, pollTag, &p)
	if said == earlier && s.View.Size <= p.moved {
		return // the servers may have held it back, to bring expired tokens to life
	}
	p.votes = slices.DeleteFunc(p.votes, func(v vote) bool { return v.user == user })
	p.votes = append(p.votes, vote{user, date})
	e.closePoll(&p, said)
	h.Polling = len(p.votes) > 0
	e.setRecord(e.walk, pollTag, &p)
}

// closePoll ends a poll if its last vote has given an opinion enough of them. The calendar
// then moves only as far as all of those votes bear out.
func (e *EpochBuilder) closePoll(p *poll, said opinion) {
	h := &e.header
	var dates []uint64
	for _, v := range p.votes {
		if opinionOf(v.date, h.Date) == said {
			dates = append(dates, v.date)
		}
	}
	if len(dates) < e.Policy.quorum() {
		return
	}
	last := p.votes[len(p.votes)-1]
	p.votes = nil
	switch said {
	case later:
		h.Date = slices.Min(dates)
		p.moved = h.Number
		if last.date > h.Date { // the other votes may have been cast long ago
			p.votes = []vote{last}
		}
	case earlier:
		h.Date = slices.Max(dates)
		p.moved = h.Number
	}
}
