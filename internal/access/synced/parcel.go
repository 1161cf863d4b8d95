package synced

import (
	"crypto/rand"
	"strings"
	"sync"

	"forkguard.dev/forkguard/internal/access/synced/plan"
)

// A new directory is filled in the corner, and gets its name with all its entries by one rename.
// A disk makes renames between directories one at a time, so one for each file would take longer than fetching them.

// The most that a parcel holds, and so that a kill can make the next run fetch again. A larger directory is placed empty.
const (
	maxParcelEntries = 4096
	maxParcelBytes   = 32 << 20
)

// parcelSuffix ends the slot of a new directory, in which there is nothing but what has been fetched.
const parcelSuffix = ".new"

// A parcel is a new directory in the corner, with what has been made inside it so far.
type parcel struct {
	top  placement
	done func(placement) // is called once nothing more is to come

	mu      sync.Mutex
	awaited int
}

// newParcel must be followed by a call of arrive for the caller's own part.
func newParcel(s *plan.Step, done func(placement)) *parcel {
	return &parcel{top: placement{s, &swap{slot: rand.Text() + parcelSuffix, path: s.Path, agreed: plan.Dirs}}, done: done, awaited: 1}
}

// slotOf returns where an entry of the parcel is made.
func (p *parcel) slotOf(s *plan.Step) string {
	return p.top.slot + strings.TrimPrefix(s.Path, p.top.Path)
}

// await comes before each call of arrive but one.
func (p *parcel) await() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.awaited++
}

// arrive is given what a step has made, or nil. A directory arrives before its entries.
func (p *parcel) arrive(s *plan.Step, made *swap) {
	p.mu.Lock()
	if made != nil {
		p.top.inside = append(p.top.inside, placement{s, made})
	}
	p.awaited--
	isFull := p.awaited == 0
	p.mu.Unlock()
	if isFull {
		p.done(p.top)
	}
}

// parcelled returns how many of the steps after a Mkdir are inside its directory, or zero if they are too much for a parcel.
func (r *run) parcelled(mkdir *plan.Step, later []*plan.Step) (count int) {
	prefix, bytes := mkdir.Path+"/", int64(0)
	for ; count < len(later) && strings.HasPrefix(later[count].Path, prefix); count++ {
		if bytes += min(later[count].Entry.Now[plan.Saved].Mark.Size, maxParcelBytes); bytes >= maxParcelBytes || count == r.maxParcel {
			return 0
		}
	}
	return count
}
