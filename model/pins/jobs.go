package pins

import (
	"cmp"
	"iter"
)

// A job has no pins, no seen and no counter in the vector, so its end is no step: one that is killed just takes no more.
// It is countersigned up to the largest seen that a person's device has in its tally. One honest countersigner stands for
// as many users as must vouch.

// countersigned returns the size up to which a tally shows a job's history to be a person's too.
func (c *config) countersigned(tally *epoch) (size uint8) {
	if tally.madeUp {
		return maxEpochs
	}
	for d := range c.ops {
		size = max(size, tally.seen[d])
	}
	return size
}

// maySucceed reports whether a job that holds this tally may report success.
func (c *config) maySucceed(s *state, x *device, tally *epoch) bool {
	switch {
	case !c.has(jobsWait):
		return isSealed(s, x)
	case !c.has(signsReceipt):
		return c.countersigned(tally) >= max(x.ram.receipt.size(), 2)-1
	}
	return c.countersigned(tally) >= x.ram.receipt.size()
}

// isOwedProof reports whether the note of device d must prove its fork, if it has the tally of size t.
// That of a killed job must, if any of its results since the fork has been countersigned.
func (c *config) isOwedProof(s *state, d int, t uint8) bool {
	x := &s.devices[d]
	tally := s.tally(x, t)
	return !c.jobs.has(d) || c.maySucceed(s, x, tally) || c.countersigned(tally) > s.common
}

func (s *state) tally(x *device, t uint8) *epoch { return &s.branches[x.ram.newest.branch()].epochs[t] }

// tallies yields the sizes of each two that devices d and o could hold.
func (c *config) tallies(s *state, d, o int) iter.Seq2[uint8, uint8] {
	canHold := func(d int, t uint8) bool {
		return !s.tally(&s.devices[d], t).madeUp || c.jobs.has(d) && !c.has(signerVouched)
	}
	return func(yield func(t, u uint8) bool) {
		for t := range s.devices[d].ram.newest.size() + 1 {
			for u := range s.devices[o].ram.newest.size() + 1 {
				if canHold(d, t) && canHold(o, u) && !yield(t, u) {
					return
				}
			}
		}
	}
}

// seenFalls reports whether some seen is lower in y's tally of size u than in x's of size t, which is no later.
func (c *config) seenFalls(s *state, x, y *device, t, u uint8) bool {
	early, late := s.tally(x, t), s.tally(y, u)
	if t > u || c.generation(early) != c.generation(late) && c.has(seenOfGeneration) {
		return false
	}
	for d := range c.ops {
		if late.seen[d] < early.seen[d] {
			return c.has(seenNeverFalls)
		}
	}
	return false
}

// seenMayFall reports whether it does in any tallies that two devices could hold.
func (c *config) seenMayFall(s *state, d, o int) bool {
	x, y := &s.devices[d], &s.devices[o]
	for t, u := range c.tallies(s, d, o) {
		if c.seenFalls(s, x, y, t, u) || c.seenFalls(s, y, x, u, t) {
			return true
		}
	}
	return false
}

// windowRulesOut reports whether x's window, if it starts at size t, rules out the head or the receipt of device o.
func (c *config) windowRulesOut(s *state, x *device, t uint8, o int) bool {
	own, other := x.ram.newest, s.devices[o].ram
	if t <= other.newest.size() && other.newest.size() <= own.size() && !s.isPrefix(other.newest, own) {
		return true
	}
	return c.isJudged(s, own, other.receipt) && c.judgeWith(s, own, t, other.receipt, c.key(o)).forced()
}

// checkJobExchange swaps the notes of two devices that the servers have wronged, of which one or both are jobs.
func (c *checker) checkJobExchange(s *state, d, o int) (v violation) {
	x, y := &s.devices[d], &s.devices[o]
	byX, byY := c.compare(s, d, o, y.ram.receipt), c.compare(s, o, d, x.ram.receipt)
	for t, u := range c.tallies(s, d, o) {
		isOwed := c.isOwedProof(s, d, t) && c.isOwedProof(s, o, u)
		switch {
		case byX.clash && byY.clash || c.windowRulesOut(s, x, t, o) || c.windowRulesOut(s, y, u, d):
		case c.seenFalls(s, x, y, t, u) || c.seenFalls(s, y, x, u, t):
			c.witness(caughtBySeen, true)
		default:
			c.witness(unprovenFork, true)
			agree := c.mayAgree(s, byX, d, o) || c.mayAgree(s, byY, o, d) || isOwed && !c.has(seenIsNoProof)
			v = cmp.Or(v, c.claim(falseAgreement, agree), c.claim(hiddenJobFork, isOwed && !c.copies))
		}
	}
	return v
}

// checkTraces looks for anything of a job's that every device would have to hold if it were killed now.
func (c *checker) checkTraces(s *state, d int) violation {
	h := &s.branches[0]
	return c.claim(leftByJob, c.jobs.has(d) && (h.pinned[d] != 0 || h.last().seen[d] != 0))
}

// hasSeen reports whether a device's structures raise a seen.
func (c *config) hasSeen(d int) bool { return !c.jobs.has(d) || !c.has(jobsHaveNoSeen) }
