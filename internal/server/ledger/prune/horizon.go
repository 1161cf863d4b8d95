package prune

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A mark is sent whole, so large updates are passed over.
const maxAttestationWeight = 16

// FindHorizon returns the latest horizon that the structures on disk prove at a
// time. The limits are zero if that is no later than the present one. Whatever
// dates they bear, it looks only at epochs that a majority of the nodes find old.
func (pr *Pruner) FindHorizon(now time.Time, pace func() error) (epoch.Limits, error) {
	horizon, policy := pr.history.Horizon(), pr.history.Tip().State.Policy
	old, _ := pr.history.AgreedAge()
	if old <= horizon {
		return epoch.Limits{}, nil
	}
	var marks []*format.Structure
	best := map[format.UserID]*format.Structure{}
	// No view is later than its epoch, so earlier epochs cannot do better.
	err := pr.eachCountedBackward(epoch.Span{From: horizon + 1, To: old}, pace, func(counted []format.Counted) (least uint64) {
		for i := range counted {
			s := &counted[i].Structure
			if s.AcceptedSize() <= horizon || epoch.Weight(s) > maxAttestationWeight || !policy.AttestsAge(s, now) {
				continue
			}
			if user := policy.Devices[s.Device].User; best[user] == nil || best[user].AcceptedSize() < s.AcceptedSize() {
				best[user] = s
			}
			enough := chooseMarks(policy, best, now)
			if enough == nil {
				continue
			}
			if reached := min(enough[len(enough)-1].AcceptedSize(), old); reached > horizon {
				marks, horizon = enough, reached
			}
		}
		if horizon >= old {
			return old
		}
		return horizon + 1
	})
	if err != nil || marks == nil {
		return epoch.Limits{}, err
	}
	return pr.limitsAt(horizon, marks, now)
}

// eachCountedBackward visits the structures of each stored epoch in a span, the latest first, down to the
// number that visit last returned. It passes over what is wanted or lost.
func (pr *Pruner) eachCountedBackward(s epoch.Span, pace func() error, visit func([]format.Counted) (least uint64)) error {
	h, _ := pr.past.ColdAt(s.To)
	warm := max(s.From, h.End())
	it, err := store.NewScanIterator(pr.db.Pebble, &pebble.IterOptions{LowerBound: store.Key(store.KeyCounted, warm), UpperBound: store.Key(store.KeyCounted, max(s.To, warm))})
	if err != nil {
		return err
	}
	for it.Last(); it.Valid() && store.LastNumber(it.Key()) >= s.From && err == nil; it.Prev() {
		var counted []format.Counted
		err = cmp.Or(codec.Decode(bytes.Clone(it.Value()), epoch.CountedList(&counted)), pace())
		s.From = visit(counted)
	}
	err = cmp.Or(it.Close(), err)
	for size := min(s.To, h.End()); size > s.From && h.Holds(size-1) && err == nil; size-- {
		var e *epoch.Epoch
		if e, err = pr.past.StoredEpoch(size - 1); errors.Is(err, store.ErrLost) {
			run, _ := h.Run(size - 1)
			size = run.From + 1
			err = nil
		} else if err == nil {
			s.From = visit(e.Counted)
		}
		err = cmp.Or(err, pace())
	}
	return err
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
func (pr *Pruner) limitsAt(horizon uint64, marks []*format.Structure, now time.Time) (epoch.Limits, error) {
	policy, err := pr.history.PolicyAt(horizon)
	if err != nil || !policy.ProvesExpiry(marks, now) {
		return epoch.Limits{}, err
	}
	limits := epoch.Limits{Horizon: horizon}
	for _, s := range marks {
		mark, err := pr.past.TimeAttestation(s, horizon)
		if err != nil || mark.Accepted != nil && mark.Accepted.Header.Policy != policy.Hash {
			return epoch.Limits{}, err
		}
		limits.Attestations = append(limits.Attestations, mark)
	}
	return limits, pr.db.Err()
}
