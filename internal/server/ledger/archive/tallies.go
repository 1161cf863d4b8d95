package archive

import "forkguard.dev/forkguard/internal/core/format"

// TallyAt returns that of the state at a size, without rebuilding its tree.
func (past *Past) TallyAt(size uint64) (format.Tally, error) {
	if v := past.cachedOrRecent(size); v != nil {
		return v.Tally, nil
	}
	return past.storedTallyAt(size)
}

// storedTallyBefore returns the last tally on disk that is of at most a size, and its size.
func (past *Past) storedTallyBefore(size uint64) (format.Tally, uint64, error) {
	if h, isCold := past.ColdAt(size); isCold {
		return past.coldTallyBefore(h, size)
	}
	start, err := past.CheckpointBefore(size)
	if h, isCold := past.ColdAt(size); isCold { // as in storedBefore
		return past.coldTallyBefore(h, size)
	}
	if err != nil {
		return format.Tally{}, 0, err
	}
	return start.Tally, start.Header.Size(), nil
}

func (past *Past) storedTallyAt(size uint64) (format.Tally, error) {
	tally, at, err := past.storedTallyBefore(size)
	if err != nil {
		return format.Tally{}, err
	}
	if v := past.views.Nearest(size - 1); v != nil && v.Header.Size() > at {
		tally, at = v.Tally, v.Header.Size()
	}
	if kept, keptAt := past.history.TallyBefore(size); keptAt > at {
		tally, at = kept, keptAt
	}
	for ; at < size; at++ {
		e, err := past.Epoch(at)
		if err != nil {
			return format.Tally{}, err
		}
		if e.Header.Pinning {
			tally = tally.After(past.history.Head(at), e.Counted, &e.Pins)
		}
	}
	return tally, nil
}
