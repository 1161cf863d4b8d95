package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// A mark is sent whole, so large updates are passed over.
const maxAttestationWeight = 16

// FindHorizon returns the latest horizon that the structures on disk prove at a
// time. The limits are zero if that is no later than the present one. Whatever
// dates they bear, it looks only at epochs that a majority of the nodes find old.
func (l *Ledger) FindHorizon(now time.Time, pace func() error) (Limits, error) {
	horizon, policy := l.Horizon(), l.Tip().State.Policy
	old, _ := l.AgreedAge()
	it, err := newScanIterator(l.db, &pebble.IterOptions{LowerBound: key(keyCounted, horizon), UpperBound: key(keyCounted, max(old, horizon+1))})
	if err != nil {
		return Limits{}, err
	}
	var marks []*format.Structure
	best := map[format.UserID]*format.Structure{}
	// No view is later than its epoch, so earlier epochs cannot do better.
	for it.Last(); it.Valid() && lastNumber(it.Key()) > horizon && err == nil; it.Prev() {
		var counted []format.Counted
		err = cmp.Or(codec.Decode(bytes.Clone(it.Value()), countedList(&counted)), pace())
		for i := range counted {
			s := &counted[i].Structure
			if s.AcceptedSize() <= horizon || Weight(s) > maxAttestationWeight || !policy.AttestsAge(s, now) {
				continue
			}
			if user := policy.Devices[s.Device].User; best[user] == nil || best[user].AcceptedSize() < s.AcceptedSize() {
				best[user] = s
			}
			if enough := chooseMarks(policy, best, now); enough != nil && enough[len(enough)-1].AcceptedSize() > horizon {
				marks, horizon = enough, enough[len(enough)-1].AcceptedSize()
			}
		}
	}
	if err = cmp.Or(it.Close(), err); err != nil || marks == nil {
		return Limits{}, err
	}
	return l.limitsAt(horizon, marks, now)
}

// chooseMarks returns the fewest of the latest marks that are enough, latest
// first, or nil.
func chooseMarks(p *state.Policy, best map[format.UserID]*format.Structure, now time.Time) []*format.Structure {
	marks := slices.SortedFunc(maps.Values(best), func(a, b *format.Structure) int { return cmp.Compare(b.AcceptedSize(), a.AcceptedSize()) })
	for i := range marks {
		if p.ProvesExpiry(marks[:i+1], now) {
			return marks[:i+1]
		}
	}
	return nil
}

// limitsAt holds marks to the policy at their horizon, as clients will.
func (l *Ledger) limitsAt(horizon uint64, marks []*format.Structure, now time.Time) (Limits, error) {
	h, err := l.Header(horizon - 1)
	if err != nil {
		return Limits{}, err
	}
	policy, err := l.Policy(&h)
	if err != nil || !policy.ProvesExpiry(marks, now) {
		return Limits{}, err
	}
	limits := Limits{Horizon: horizon}
	for _, s := range marks {
		mark, err := l.TimeAttestation(s, horizon)
		if err != nil || mark.Accepted != nil && mark.Accepted.Header.Policy != h.Policy {
			return Limits{}, err
		}
		limits.Attestations = append(limits.Attestations, mark)
	}
	return limits, l.Err()
}

// TimeAttestation shows a structure as its device's word on a horizon that it had accepted.
func (l *Ledger) TimeAttestation(s *format.Structure, horizon uint64) (proof.TimeAttestation, error) {
	accepted := s.AcceptedSize()
	mark := proof.TimeAttestation{Structure: *s, ToView: l.ConsistencyPath(accepted, s.View.Size)}
	if accepted == horizon {
		return mark, nil
	}
	h, err := l.Header(accepted - 1)
	mark.Accepted = &proof.Step{Gap: l.ConsistencyPath(horizon, accepted-1), Header: h}
	return mark, err
}
