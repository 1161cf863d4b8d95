package tip

import (
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/triestore"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// One epoch in keptTallies keeps its tally for as long as its header, for deltas to start from.
const keptTallies = 256

// Spot checks ask for the last checkedEpochs. Many small saves outweigh fullWeight long before that, and a busy node would
// have to rebuild those states. So it keeps spareStructures more, if it has the memory: none with 8 GB, and 3 s of ten times the peak with 32.
const checkedEpochs = 2048

var spareStructures = min(max(heap.NodeBudget().Whole-8<<30, 0)/(256<<10), 128<<10)

// lightened returns what replies need of an epoch once its state has left memory.
func lightened(e *epoch.Epoch) *epoch.Epoch {
	light := &epoch.Epoch{Header: e.Header, Summary: e.Summary, Raised: e.Raised}
	if e.Size()%keptTallies == 0 {
		light.KeptTally = new(e.State.Tally)
	}
	return light
}

// LimitsAndAges returns those at the tip, which the next entry goes on from.
func (hist *History) LimitsAndAges() (epoch.Limits, epoch.AgeVotes) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.limits, hist.ages
}

// PublishEntry shows readers all that an entry of the log has made, at once. It returns the oldest version of the tree that is still needed.
func (hist *History) PublishEntry(index uint64, made []*epoch.Epoch, limits epoch.Limits, ages epoch.AgeVotes) (oldest *triestore.Version) {
	hist.mu.Lock()
	defer hist.mu.Unlock()
	for _, e := range made {
		hist.publish(e)
	}
	hist.index, hist.limits = index, limits
	hist.term = hist.nextTerm
	hist.ages = ages
	hist.trim()
	hist.shown.Store(hist.tip())
	return hist.inMemory(hist.firstFull).Version
}

// PublishFollowed is PublishEntry for an epoch of another ledger. The history is then Partial.
func (hist *History) PublishFollowed(e *epoch.Epoch) (oldest *triestore.Version) {
	hist.mu.Lock()
	defer hist.mu.Unlock()
	hist.publish(e)
	hist.partial = true
	hist.shown.Store(e)
	return hist.inMemory(hist.firstFull).Version
}

// SkipEntry is PublishEntry for one that makes no epoch.
func (hist *History) SkipEntry(index uint64) {
	hist.mu.Lock()
	defer hist.mu.Unlock()
	hist.index = index
	hist.term = hist.nextTerm
}

// KeepOnlyTip forgets the other epochs, which must be in a checkpoint.
func (hist *History) KeepOnlyTip() {
	hist.mu.Lock()
	defer hist.mu.Unlock()
	tip := hist.tip()
	hist.recent = []*epoch.Epoch{tip}
	hist.firstFull = tip.Header.Number
	hist.weight = tip.Weight
	clear(hist.epochByStamp)
}

// SetTerm gives the term of the log's entries that are applied or skipped from now on.
func (hist *History) SetTerm(term uint64) {
	hist.mu.Lock()
	defer hist.mu.Unlock()
	hist.nextTerm = term
}

// Term returns the term of the last such entry, or 0 if it is not known.
func (hist *History) Term() uint64 {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.term
}

func (hist *History) publish(e *epoch.Epoch) {
	e.PinCount = hist.tip().PinCount - len(e.Pins.Drops)
	if e.Pins.Adds {
		e.PinCount++
	}
	hist.amendments = append(hist.amendments, e.Amendments...)
	hist.recent, hist.weight = append(hist.recent, e), hist.weight+e.Weight
	e.Summary = e.Header.Summary()
	hist.subtrees.append(e.Summary.Leaf())
	hist.addTouches(e)
	for i := range e.Counted {
		hist.epochByStamp[epoch.StampOf(&e.Counted[i].Structure)] = e.Header.Number
	}
}

// trim lets go of what is old and safely on disk.
func (hist *History) trim() {
	first := hist.recent[0].Header.Number
	for hist.firstFull < hist.saved.Header.Number && hist.tooManyFull(spareStructures) {
		e := hist.recent[hist.firstFull-first]
		for i := range e.Counted {
			delete(hist.epochByStamp, epoch.StampOf(&e.Counted[i].Structure))
		}
		hist.recent[hist.firstFull-first] = lightened(e)
		hist.firstFull, hist.weight = hist.firstFull+1, hist.weight-e.Weight
	}
	for ; len(hist.recent) > headerEpochs && first < hist.firstFull; first++ {
		hist.recent[0], hist.recent = nil, hist.recent[1:]
	}
	hist.subtrees.trim(hist.saved.Size())
}

func (hist *History) tooManyFull(spare int) bool {
	whole := hist.tip().Size() - hist.firstFull
	weight := hist.weight
	if whole <= checkedEpochs {
		weight -= min(len(hist.epochByStamp), spare)
	}
	if hist.firstFull+1 == hist.held.Load() {
		return whole > heldEpochs || weight > heldWeight
	}
	return whole > fullEpochs || weight > fullWeight
}

// TakePlace takes all of a target but its owners.
func (hist *History) TakePlace(t *store.Target) {
	hist.mu.Lock()
	defer hist.mu.Unlock()
	hist.index = t.Entry.Index
	hist.term = t.Entry.Term
	hist.limits = t.Limits
	hist.ages = t.Ages
	hist.partial = t.Partial
	hist.vouches.Store(&t.Vouches)
}

// Partial reports whether the ledger has stopped on its way to a target. It then has more epochs than the
// log's entries up to Durable have made, so no entry may be applied to it until it has caught up.
func (hist *History) Partial() bool {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.partial
}
