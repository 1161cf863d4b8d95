package format

import "slices"

// A TouchLog has the touch lists of consecutive epochs, side by side in memory. Nodes and devices both ask it
// which states may answer a read, so they agree. The zero value knows none, and a copy is a snapshot.
type TouchLog struct {
	from    uint64 // the number of the first epoch
	lists   []byte
	dropped int       // the bytes that were before lists
	ends    []listEnd // one for each epoch
}

type listEnd struct {
	offset int  // which counts the dropped bytes too
	isUsed bool // tells a copy that this part of its spare capacity is another's
}

func (l *TouchLog) to() uint64 { return l.from + uint64(len(l.ends)) }

// Add takes the summary of an epoch. One without a whole list, or one that is not the next, ends what was known.
func (l *TouchLog) Add(number uint64, s *Summary) {
	switch n := len(l.ends); {
	case !s.HasList || !s.Touches.isWhole():
		*l = TouchLog{from: number + 1}
		return
	case number != l.to():
		*l = TouchLog{from: number}
	case n == cap(l.ends) || l.ends[:n+1][n].isUsed: // another copy may have gone on from here
		l.ends = slices.Grow(slices.Clip(l.ends), max(n, leastRoom))
		l.lists = slices.Grow(slices.Clip(l.lists), max(len(l.lists), leastRoom*len(s.Touches)))
	}
	l.lists = append(l.lists, s.Touches...)
	l.ends = append(l.ends, listEnd{l.dropped + len(l.lists), true})
}

// leastRoom is for how many more epochs a log makes room.
const leastRoom = 32

// ForgetBefore drops the lists of the epochs that a state of some size holds.
func (l *TouchLog) ForgetBefore(size uint64) {
	if size <= l.from {
		return
	}
	kept := min(size, l.to())
	start := l.startOf(kept)
	l.lists, l.ends = l.lists[start:], l.ends[kept-l.from:]
	l.from, l.dropped = size, l.dropped+start
}

// startOf returns where in lists that of an epoch starts, or would.
func (l *TouchLog) startOf(number uint64) int {
	if number <= l.from {
		return 0
	}
	if number >= l.to() {
		return len(l.lists)
	}
	return l.ends[number-1-l.from].offset - l.dropped
}

// Bytes returns how long the known lists of the epochs between two sizes are.
func (l *TouchLog) Bytes(from, to uint64) int { return max(l.startOf(to)-l.startOf(from), 0) }

// Untouched returns the smallest size, down to least, from which no epoch up to another size has
// changed the answers to some queries. An epoch whose list is not known counts as a change.
func (l *TouchLog) Untouched(least, to uint64, queries []Query) uint64 {
	least = max(least, l.from)
	if to <= least || to > l.to() {
		return to
	}
	start := l.startOf(least)
	met := endOfLastMet(l.lists[start:l.startOf(to)], queries)
	if met == 0 {
		return least
	}
	epoch, _ := slices.BinarySearchFunc(l.ends, l.dropped+start+met, func(e listEnd, offset int) int { return e.offset - offset })
	return l.from + uint64(epoch) + 1
}
