package load

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"forkguard.dev/forkguard/internal/lab/load/check"
	"forkguard.dev/forkguard/internal/lab/load/team"
	"forkguard.dev/forkguard/internal/lab/trace"
)

// A Plan is one share of a trace, parsed before the clock starts so that the
// replay has only to issue it. It holds a record for each operation of its own
// users, and for every update of the others. It serves for one run.
type Plan struct {
	history *check.History
	team    *team.Team
	faults  []trace.Line
	users   map[int]int // from the trace's numbers to those of this share's clients
	total   int         // users in all shares
	ops     int         // of this share
	length  time.Duration

	keep    string
	origin  origin
	resumed bool // the tree is there already
}

// NewPlan reads the whole of src. If keep names a file, the run describes in it
// the tree that it leaves, and starts from the one that it finds described.
func NewPlan(src trace.Source, t *team.Team, keep string) (*Plan, error) {
	p := &Plan{team: t, users: map[int]int{}, keep: keep}
	if err := p.start(src); err != nil {
		return nil, err
	}
	latest := map[int]*check.Record{} // by user; nil for another share's
	for l, err := range trace.OpsOf(src, t.Owns) {
		if err != nil {
			return nil, err
		}
		if l.Number > math.MaxUint32 {
			return nil, fmt.Errorf("%s:%d: too many lines", trace.OpsFile, l.Number)
		}
		p.length = l.At
		if l.Op.IsFault() {
			p.faults = append(p.faults, l)
		} else {
			latest[l.User] = p.add(l, latest[l.User])
		}
	}
	p.total = len(latest)
	return p, nil
}

// add returns the record of l if this share issues it.
func (p *Plan) add(l trace.Line, previous *check.Record) *check.Record {
	own := p.team.Owns(l.User)
	if !own && !l.Op.IsUpdate() {
		return nil
	}
	r := check.Record{
		Due: l.At, Size: l.Size, Path: p.history.Paths.Add(l.Path), Line: uint32(l.Number), User: uint32(l.User),
		Op: l.Op, Chained: l.Chained && previous != nil, Foreign: !own,
	}
	if l.Op == trace.Rename {
		r.To = p.history.Paths.Add(l.To)
	}
	i := p.history.Append(r)
	if !own {
		return nil
	}
	p.ops++
	if previous == nil {
		p.users[l.User] = len(p.users)
	} else if r.Chained {
		previous.Next = uint32(i)
	}
	return p.history.At(i)
}

// Users is the number of clients that this share needs.
func (p *Plan) Users() int { return len(p.users) }

// Fits checks that the fault lines name only nodes that exist.
func (p *Plan) Fits(nodes int) error {
	for _, l := range p.faults {
		if n, err := strconv.Atoi(l.Path); err == nil && n >= nodes {
			return fmt.Errorf("%s:%d: there is no node %d among %d", trace.OpsFile, l.Number, n, nodes)
		}
	}
	return nil
}
