package tip

import "forkguard.dev/forkguard/internal/core/format"

// VectorDelta returns what leads from the vector at one size to that at a larger one,
// or false if the first is too long ago.
func (hist *History) VectorDelta(from, to uint64) (format.VectorDelta, bool) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	first := hist.recent[0].Header.Number
	if from <= first {
		return nil, false
	}
	if from == to {
		return nil, true
	}
	if old, now := hist.inMemory(from-1).State, hist.inMemory(to-1).State; old != nil && now != nil {
		return now.Vector.DeltaFrom(old.Vector), true
	}
	rises := make([]uint32, format.DeviceID(len(hist.tip().State.Policy.Devices)).Slot())
	for _, e := range hist.recent[from-first : to-first] {
		for _, slot := range e.Raised {
			rises[slot]++
		}
	}
	return format.VectorOf(rises...).Delta(), true
}

// RecentVector returns the vector at a size, or false if that is too long ago.
func (hist *History) RecentVector(size uint64) (format.Vector, bool) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	e := hist.inMemory(size - 1)
	if e == nil {
		return format.Vector{}, false
	}
	if e.State != nil {
		return e.State.Vector, true
	}
	later := hist.inMemory(hist.firstFull).State.Vector
	vector := make([]uint32, later.Len())
	for slot, counter := range later.All() {
		vector[slot] = counter
	}
	for number := size; number <= hist.firstFull; number++ {
		for _, slot := range hist.inMemory(number).Raised {
			vector[slot]--
		}
	}
	return format.VectorOf(vector...), true
}

// TallyBefore returns the last tally in memory that is of at most a size, and its size, or zeros.
func (hist *History) TallyBefore(size uint64) (format.Tally, uint64) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	if e := hist.inMemory(size - 1); e != nil && e.Version != nil {
		return e.State.Tally, size
	}
	size -= size % keptTallies
	if e := hist.inMemory(size - 1); e != nil && e.KeptTally != nil {
		return *e.KeptTally, size
	}
	return format.Tally{}, 0
}

// HasSummaries reports whether those of all epochs from a number on are in memory.
func (hist *History) HasSummaries(from uint64) bool {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	e := hist.inMemory(from)
	return e != nil && e.Header.Pinning
}

// AppendSummaries appends those of the epochs between two sizes. From a third size on they show their lists.
func (hist *History) AppendSummaries(summaries []format.Summary, from, to, listsFrom uint64) ([]format.Summary, error) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	for number := from; number < to; number++ {
		if number < listsFrom {
			summaries = append(summaries, format.Summary{Hash: hist.subtree(0, number)})
			continue
		}
		if e := hist.inMemory(number); e != nil {
			summaries = append(summaries, e.Summary)
			continue
		}
		h, err := hist.db.ReadHeader(number)
		if err != nil {
			return nil, err
		}
		summaries = append(summaries, h.Summary())
	}
	return summaries, nil
}
