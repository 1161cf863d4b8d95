package frontend

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// A refused job tries the other nodes, so one slow clock would prolong every token. Each node therefore
// goes by the date that half of the nodes have reached. One that has fallen silent still counts, by its last word.
// Where a slow clock cannot be told from a fast one, the token ends. See journal/bugs/one-slow-clock-lets-an-expired-token-write.md.

// silentAfter is how old a node's last date is when it counts as silent.
const silentAfter = 2 * time.Second

// peerDates are the last dates that other nodes have told this one. All dates are in Unix seconds.
type peerDates struct {
	told   map[format.NodeID]toldDate
	latest uint64 // of any node, at the last call of agreed
}

type toldDate struct {
	date   uint64
	at     time.Time
	behind uint64 // the latest date of that time
}

func (p *peerDates) hear(node format.NodeID, date uint64, now time.Time) {
	if p.told == nil {
		p.told = map[format.NodeID]toldDate{}
	}
	p.told[node] = toldDate{date, now, max(p.latest, date) - date}
}

// agreed returns the latest date that half of the nodes have reached, of this one and those that it has heard. It is called at every tick.
func (p *peerDates) agreed(nodes []format.Node, own uint64, now time.Time) uint64 {
	dates := []uint64{own}
	var silent []toldDate
	p.latest = own
	for _, n := range nodes {
		told, isHeard := p.told[n.ID]
		if !isHeard || n.State == format.NodeRemoved {
			continue
		}
		age := now.Sub(told.at)
		told.date += uint64(age / time.Second)
		p.latest = max(p.latest, told.date)
		if age < silentAfter {
			dates = append(dates, told.date)
		} else {
			silent = append(silent, told)
		}
	}
	for _, told := range silent { // this node may have been paused with its clocks stopped
		dates = append(dates, max(told.date, p.latest-min(told.behind, p.latest)))
	}
	slices.Sort(dates)
	return dates[len(dates)/2]
}

// earliest returns the date of the slowest clock, of this node and those that it has heard.
func (p *peerDates) earliest(nodes []format.Node, own uint64, now time.Time) uint64 {
	date := own
	for _, n := range nodes {
		if told, isHeard := p.told[n.ID]; isHeard && n.State != format.NodeRemoved {
			date = min(date, told.date+uint64(now.Sub(told.at)/time.Second))
		}
	}
	return date
}
