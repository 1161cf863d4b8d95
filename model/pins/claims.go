package pins

import "cmp"

// A violation says which claim fails.
type violation string

const (
	hiddenFork      violation = "notes miss a fork"
	hiddenStaleRead violation = "notes miss a stale read"
	hiddenHolders   violation = "notes miss two holders of a lock"
	falseAgreement  violation = "notes are consistent across a fork"
	hiddenJobFork   violation = "notes miss the fork of a job that has succeeded"
	leftByJob       violation = "a job leaves something in the tally"
	lateLink        violation = "a protected update is shown late"
	staleRead       violation = "a read is stale on one history"
	falseAlarm      violation = "honest parties raise an alarm"
	framedByNote    violation = "a colleague's note frames honest nodes"
	framedByProof   violation = "evidence convicts honest nodes"
	overTheCap      violation = "a device's pins pass the cap"
	stuckAtTheCap   violation = "a device cannot get below the cap"
)

// witnesses is a set of situations that a search must reach if it is to mean anything.
type witnesses uint16

const (
	caughtByRoot witnesses = 1 << iota
	caughtByAbsence
	caughtBySeen
	staleReadCaught
	holdersCaught
	caughtAcrossResume
	caughtAcrossUpgrade
	lateLinkCaught
	unprovenFork
	agreeByRoot
	agreeBySeen
	staleReceiptIgnored
	linkAfterMiss
	capReached
)

// A checker tests the claims on each state.
type checker struct {
	*config
	wanted  violation // if it is not empty, others are passed over
	reached witnesses
}

func (c *checker) witness(w witnesses, isReached bool) {
	if isReached {
		c.reached |= w
	}
}

func (c *checker) claim(v violation, isBroken bool) violation {
	if isBroken && (c.wanted == "" || c.wanted == v) {
		return v
	}
	return ""
}

func (c *checker) check(s *state) (v violation) {
	for d := range c.ops {
		v = cmp.Or(v, c.checkChain(&s.devices[d]))
		if c.colluding {
			continue
		}
		missed := s.devices[d].record.missed
		v = cmp.Or(v, c.claim(staleRead, missed.has(d) || !c.hostile && missed != 0))
		if !c.hostile {
			v = cmp.Or(v, c.checkCap(s, d), c.checkTraces(s, d), c.checkReceipts(s, d))
			continue
		}
		for o := range c.ops {
			if o != d {
				v = cmp.Or(v, c.checkExchange(s, d, o))
			}
		}
	}
	return v
}

func (c *checker) checkChain(x *device) violation {
	past := &x.record
	c.witness(lateLinkCaught, past.missedLink && past.linkAlarm)
	c.witness(linkAfterMiss, x.shown > 0 && past.sawLink)
	return cmp.Or(c.claim(lateLink, past.missedLink && past.sawLink), c.claim(falseAlarm, past.linkAlarm && !c.hostile))
}

func (c *checker) checkCap(s *state, d int) violation {
	if !c.isAtCap(s, 0, d) {
		return ""
	}
	c.witness(capReached, true)
	x := &s.devices[d]
	canSignMore := x.ram != x.disk
	m := stepper{config: c.config, emit: func(n *state) { canSignMore = canSignMore || n.devices[d].ram != x.ram }}
	m.reply(s, d, 0)
	return cmp.Or(c.claim(overTheCap, c.uncovered(s, 0, d) > c.cap), c.claim(stuckAtTheCap, !canSignMore))
}

// checkExchange swaps the notes of two devices, if hostile servers have wronged them.
func (c *checker) checkExchange(s *state, d, o int) violation {
	x, y := &s.devices[d], &s.devices[o]
	areApart := s.areApart(x.record.gave[0], y.record.gave[1])
	isStale := x.record.missed.has(o)
	bothHold := x.record.holdsLock && y.record.holdsLock
	if !areApart && !isStale && !bothHold {
		return ""
	}
	if c.jobs.has(d) || c.jobs.has(o) {
		return c.checkJobExchange(s, d, o)
	}
	byX, byY := c.compare(s, d, o, y.ram.receipt), c.compare(s, o, d, x.ram.receipt)
	if (byX.forced() || byX.isStale) && (byY.forced() || byY.isStale) {
		found := byX.ofMine | byX.ofTheirs
		c.witness(caughtByRoot, found&otherRoot != 0 && !byX.clash)
		c.witness(caughtByAbsence, found&absent != 0 && !byX.clash)
		c.witness(staleReadCaught, isStale)
		c.witness(holdersCaught, bothHold)
		c.witness(caughtAcrossResume, byY.isStale && !byX.clash)
		c.witness(caughtAcrossUpgrade, x.ram.receipt == 0 && y.ram.receipt != 0)
		return ""
	}
	if v := c.claim(falseAgreement, c.mayAgree(s, byX, d, o) || c.mayAgree(s, byY, o, d)); v != "" {
		return v
	}
	// This is the limit: a copy may have released the pin.
	if c.copies && (c.key(d) == 0 || c.key(o) == 0) {
		c.witness(unprovenFork, true)
		return ""
	}
	return cmp.Or(c.claim(hiddenHolders, bothHold), c.claim(hiddenFork, areApart), c.claim(hiddenStaleRead, isStale && !areApart))
}

// checkReceipts tries all that device d has had from honest servers, on each colleague and as evidence.
func (c *checker) checkReceipts(s *state, d int) (v violation) {
	x := &s.devices[d]
	current := x.ram.receipt
	if !c.has(noteNamesReceipt) {
		current = x.ram.newest
	}
	v = c.claim(falseAlarm, c.alarmsAnyone(s, d, current))
	for b := range s.branchCount() {
		for a := uint8(1); a <= s.branches[b].size; a++ {
			if !x.record.receipts[b].has(a) && c.has(receiptNeeded) {
				continue
			}
			receipt := s.at(b, a)
			alarms := c.alarmsAnyone(s, d, receipt)
			v = cmp.Or(v, c.claim(falseAlarm, alarms && x.record.noted[b].has(a)), c.claim(framedByNote, alarms),
				c.claim(framedByProof, c.convictsWithAnyTally(s, d, receipt)))
		}
	}
	return v
}

// alarmsAnyone gives a note of device d's with this receipt to each colleague that no restore has cut off.
func (c *checker) alarmsAnyone(s *state, d int, receipt head) bool {
	isRestored := s.branches[1].size > s.common
	for o := range c.ops {
		if o == d || isRestored && !s.on(s.devices[o].ram.newest, 1) {
			continue
		}
		r := c.compare(s, o, d, receipt)
		if r.possible() || c.jobs.has(d) && receipt == s.devices[d].ram.receipt && c.seenMayFall(s, o, d) {
			return true
		}
		c.witness(agreeByRoot, r.ofTheirs&sameRoot != 0)
		c.witness(agreeBySeen, r.ofTheirs&released != 0)
		c.witness(staleReceiptIgnored, !r.isStale && s.areApart(receipt, s.devices[o].ram.newest))
	}
	return false
}

func (c *checker) convictsWithAnyTally(s *state, d int, receipt head) bool {
	key := c.key(d)
	if !c.has(ticketNamesOwner) {
		key = (key + 1) % len(c.ops)
	}
	for b := range s.branchCount() {
		for t := range s.branches[b].size + 1 {
			if c.convicts(s, receipt, key, s.at(b, t)) {
				return true
			}
		}
	}
	return false
}
