package frontend

import (
	"cmp"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/server/ledger"
)

// takeQuick returns as many of the reads that may be quick as suit one reply.
func (s *session) takeQuick() []*read {
	n := 0
	for cost := 0; n < len(s.quick) && cost < proof.MaxAnswers/2; n++ {
		cost += 1 + ledger.Cost(s.quick[n].Queries)
	}
	taken := s.quick[:n:n]
	s.quick = s.quick[n:]
	return taken
}

// sort adds to a plan the reads that need not wait for a vouch, and returns
// them and the others. The client's own head is the best to answer from, as it
// takes no vouch to check; the vouched head is the next best.
func (s *session) sort(plan *ledger.Plan, size uint64, vouched *ledger.Vouched, reads []*read) (quick, slow []*read) {
	try := func(size uint64) (quick, slow []*read) {
		for _, r := range reads {
			if r.Epoch < size || s.frontend.Ledger.Unchanged(size, plan.Tip, r.Queries, plan.Builder) {
				quick = append(quick, r)
			} else {
				slow = append(slow, r)
			}
		}
		if len(slow) > 0 {
			plan.Builder.Clear()
		}
		return quick, slow
	}
	if plan.Jump != nil {
		size = plan.Jump.Size
	}
	if quick, slow = try(size); len(slow) > 0 && vouched.Size > size && !s.noVouches {
		if more, fewer := try(vouched.Size); len(more) > len(quick) {
			quick, slow, plan.Jump = more, fewer, vouched
		}
	}
	for _, r := range quick {
		plan.Quick = append(plan.Quick, &r.Read)
	}
	return quick, slow
}

// requireVouch has reads wait for a vouch after all.
func (s *session) requireVouch(reads []*read) {
	if len(reads) > 0 {
		s.reads = append(s.reads, reads...)
		slices.SortStableFunc(s.reads, func(a, b *read) int { return cmp.Compare(a.Epoch, b.Epoch) })
		s.markWaiting(time.Now())
	}
}
