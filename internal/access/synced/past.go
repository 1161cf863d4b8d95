package synced

import (
	"crypto/sha256"
	"encoding/binary"

	"forkguard.dev/forkguard/internal/access/synced/plan"
)

// A backup that is restored over a folder brings its files one by one, and perhaps long before or after its record.
// Each is known by itself: it has contents that its path once had, and an earlier time than the agreed version. That is no edit.

// maxPast is how many earlier versions a record remembers. Each takes eight bytes.
const maxPast = 1 << 17

// A past is the hashes of the earlier versions, the oldest first.
type past []uint64

func versionHash(name string, sum [32]byte) uint64 {
	hash := sha256.Sum256(append(sum[:], name...))
	return binary.BigEndian.Uint64(hash[:])
}

// retire comes before an entry's agreement changes. r.mu is held.
func (r *record) retire(name string, e *plan.Entry, next plan.Pair) {
	if old := e.Agreed[plan.Local]; old.Kind == plan.File && old.Sum != next[plan.Local].Sum {
		r.past = append(r.past, versionHash(name, old.Sum))
	}
}

func (e *encoder) past(p past) {
	p = p[max(0, len(p)-maxPast):]
	e.number(uint64(len(p)))
	for _, hash := range p {
		*e = binary.BigEndian.AppendUint64(*e, hash)
	}
}

func (d *decoder) past() past {
	p := make(past, d.number())
	for i := range p {
		p[i] = binary.BigEndian.Uint64(d.take(8))
	}
	return p
}

// forgetRestored drops the agreement on each file that has been restored, so that both versions are kept. It reports whether there was one.
func (r *run) forgetRestored(steps []plan.Step) bool {
	var restored []*plan.Step
	var known map[uint64]bool
	var moved map[*plan.Step]*plan.Step
	for i := range steps {
		s := &steps[i]
		now, agreed := s.Entry.Now[plan.Local], s.Entry.Agreed[plan.Local]
		replaces := s.Op == plan.Copy && s.To == plan.Saved && s.Entry.Now[plan.Saved].Kind == plan.File && !isModeOnly(s)
		if !replaces || now.Kind != plan.File || now.Mark.ModTime >= agreed.Mark.ModTime || len(r.record.past) == 0 {
			continue
		}
		if known == nil {
			known, moved = map[uint64]bool{}, r.findMoves(steps).from
			for _, hash := range r.record.past {
				known[hash] = true
			}
		}
		if moved[s] != nil { // Its user has moved it back from another name in the folder.
			continue
		}
		if read, err := r.readFile(s.Path, discard); err == nil && known[versionHash(s.Path, read.Sum)] {
			r.Say(r.local(s.Path) + " is an earlier version again, as after a restore; to have it replace the later one, move it back to that name")
			restored = append(restored, s)
		}
	}
	for _, s := range restored {
		r.record.agree(s.Path, s.Entry, plan.Pair{})
	}
	return len(restored) > 0
}
