package pins

// findings is a set of what looking for a receipt's head can give.
type findings uint8

const (
	sameRoot findings = 1 << iota
	otherRoot
	absent
	released
	notJudged // there is no receipt, or it is stale, or newer than the head
)

// forced reports whether the verdict is "forked" whichever tally the servers have sent.
func (f findings) forced() bool { return f&^(otherRoot|absent) == 0 }

// possible reports whether it is with any.
func (f findings) possible() bool { return f&(otherRoot|absent) != 0 }

// judge looks for the receipt of a key on the side that has this newest head, with each tally that it could hold.
func (c *config) judge(s *state, newest, receipt head, key int) (f findings) {
	if !c.isJudged(s, newest, receipt) {
		return notJudged
	}
	for t := range newest.size() + 1 {
		f |= c.judgeWith(s, newest, t, receipt, key)
	}
	return f
}

func (c *config) isJudged(s *state, newest, receipt head) bool {
	return receipt != 0 && receipt.size() <= newest.size() && c.hasPins(s.epoch(newest))
}

// judgeWith looks for it with the tally of size t.
func (c *config) judgeWith(s *state, newest head, t uint8, receipt head, key int) findings {
	a, tally := receipt.size(), &s.branches[newest.branch()].epochs[t]
	compared := otherRoot
	if s.isPrefix(receipt, newest) {
		compared = sameRoot
	}
	hasRoot := a == t || a == newest.size() || a > t && c.has(everyLeaf)
	switch {
	case tally.madeUp && a < t && !c.has(tallyVouched):
		return released
	case tally.madeUp || !c.hasPins(tally):
		return 0
	case hasRoot || tally.pins.has(a):
		return compared
	}
	f := c.judgeUnlisted(tally, t, a, key)
	if c.hostile && !c.has(trueRoots) {
		f |= sameRoot
	} else if c.hostile { // they may as well have kept the pin
		f |= compared
	}
	return f
}

// judgeUnlisted is for a receipt of size a that a tally of size t does not list.
func (c *config) judgeUnlisted(tally *epoch, t, a uint8, key int) findings {
	isExcused := !c.has(absenceCounts) || !c.has(oldSizesCount) && a+2 <= t
	if tally.seen[key] >= a || isExcused || c.jobs.has(key) && c.has(jobsNeverAbsent) {
		return released
	}
	return absent
}

// A reading is what one device makes of another's note.
type reading struct {
	ofMine, ofTheirs findings // about the two receipts
	clash            bool     // the heads, vectors or policies contradict each other
	isStale          bool
}

func (r reading) forced() bool   { return r.clash || r.ofMine.forced() || r.ofTheirs.forced() }
func (r reading) possible() bool { return r.clash || (r.ofMine | r.ofTheirs).possible() }

// compare has device d read a note of device o's that holds this receipt. It stands for Client.Compare.
func (c *config) compare(s *state, d, o int, receipt head) reading {
	mine, theirs := &s.devices[d], &s.devices[o]
	generation, theirGeneration := c.generation(s.epoch(mine.ram.newest)), c.generation(s.epoch(theirs.ram.newest))
	r := reading{ofMine: notJudged, ofTheirs: notJudged, isStale: theirGeneration < generation}
	if r.isStale {
		return r
	}
	r.clash = c.clash(s, mine, theirs)
	if theirGeneration > generation && !c.has(acrossResume) {
		return r
	}
	r.ofMine = c.judge(s, theirs.ram.newest, mine.ram.receipt, c.key(d))
	if c.generation(s.epoch(receipt)) >= generation || !c.has(staleReceipts) {
		r.ofTheirs = c.judge(s, mine.ram.newest, receipt, c.key(o))
	}
	return r
}

// clash applies the rules that need no receipt.
func (c *config) clash(s *state, mine, theirs *device) bool {
	own, other := c.checkpoints(mine), c.checkpoints(theirs)
	for j, y := range other {
		if c.amendment != upgrade && rulesOut(s, mine.ram.newest, y) {
			return true
		}
		for i, x := range own {
			early, late := x, y
			if x.size() > y.size() {
				early, late = y, x
			}
			counterFell := i > 0 && j > 0 && s.epoch(early).seals&^s.epoch(late).seals&^c.jobs != 0
			pinsStopped := c.hasPins(s.epoch(early)) && !c.hasPins(s.epoch(late)) && c.has(pinsNeverStop)
			if x.size() == y.size() && x != y || counterFell || pinsStopped {
				return true
			}
		}
	}
	return false
}

// checkpoints returns a note's head, and then those whose vectors it has.
func (c *config) checkpoints(x *device) [3]head {
	heads := [3]head{x.ram.newest, x.seal.vector, x.seal.vector}
	if x.ram.receipt == 0 && x.seal.oldVector != 0 && c.has(oldVectorKept) {
		heads[2] = x.seal.oldVector
	}
	return heads
}

// rulesOut reports whether the policy of a device's own head shows another head to be elsewhere.
func rulesOut(s *state, own, other head) bool {
	if other.size() <= own.size() {
		return s.epoch(s.at(own.branch(), other.size())).policy != s.epoch(other).policy
	}
	return s.epoch(own).policy != 0 && s.epoch(other).policy == 0
}

// mayAgree reports whether any tallies would make this reading "consistent".
func (c *config) mayAgree(s *state, r reading, d, o int) bool {
	if r.isStale || r.forced() {
		return false
	}
	if (r.ofMine|r.ofTheirs)&sameRoot != 0 {
		return true
	}
	if (c.jobs.has(d) || c.jobs.has(o)) && c.has(jobsNeverSealed) {
		return false
	}
	return isSealed(s, &s.devices[d]) && isSealed(s, &s.devices[o]) // and the vectors do not clash, so the later holds both seals
}

func isSealed(s *state, x *device) bool {
	return x.seal.acknowledged && s.isPrefix(x.record.gave[0], x.seal.view) && s.isPrefix(x.record.gave[1], x.seal.view)
}

// convicts reports whether a receipt and a tally pass as evidence. It stands for Evidence.Check.
func (c *config) convicts(s *state, receipt head, key int, tally head) bool {
	e, a := s.epoch(tally), receipt.size()
	switch {
	case !c.hasPins(e) || c.jobs.has(key) && c.has(jobsNeverConvict):
		return false
	case a >= tally.size() && c.has(tallyIsLater):
		return false
	case c.generation(e) != c.generation(s.epoch(receipt)) && c.has(oneGeneration):
		return false
	case e.pins.has(a) && s.isPrefix(receipt, tally):
		return false
	}
	return e.seen[key] < a || !c.has(seenNotCounters)
}
