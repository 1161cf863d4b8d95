package fair

import "time"

// A voucher takes longer over a small save than a node does, since it checks the signature. So a flood of those can
// leave the node time to spare, and still make a queue at the vouchers, behind which every other save waits.
//
// While they are the slower, that queue has room for queueRoom saves, and for one more in each timePerPlace that a save now takes: if vouchers are far
// away or short of CPU, no throttle shortens the wait. Each user may fill a multiple of the room that is left,
// which gives equal parts to all who want more.
const (
	queueRoom     = 200
	timePerPlace  = 100 * time.Microsecond
	roomLeftTimes = 4
	// A user may have this many in the queue or on their way there, however full it is.
	leastRoom = 16
	// A node does not know what the others have admitted, so its own saves count this many times on their way.
	admittedTimes = 3
	// Saves that have waited so long are no longer counted. Their users replay them by themselves.
	longestQueued = 500 * time.Millisecond
)

// unvouched holds the saves that have been applied, and that vouchers have yet to replay.
type unvouched struct {
	saves     []unvouchedSave // the oldest first
	admitted  int             // by this node, and not yet applied
	behindAt  time.Time       // when vouchers last took longer over an entry than the node
	orderedAt time.Time       // when the saves of the last entry were about admitted
}

type unvouchedSave struct {
	account    *account
	size       uint64 // of the history that holds it
	admittedAt time.Time
}

// note comes before an entry's saves are added.
func (q *unvouched) note(e Entry, now time.Time) {
	q.orderedAt = now.Add(-e.Ordering)
	if e.VouchLag > e.Took {
		q.behindAt = now
	}
}

func (q *unvouched) add(a *account, size uint64) {
	q.saves = append(q.saves, unvouchedSave{a, size, q.orderedAt})
	a.unvouched++
}

// drop forgets those up to a size of the history, and those that have waited too long.
func (q *unvouched) drop(size uint64, now time.Time) {
	for len(q.saves) > 0 && (q.saves[0].size <= size || now.Sub(q.saves[0].admittedAt) > longestQueued) {
		q.saves[0].account.unvouched--
		q.saves = q.saves[1:]
	}
}

// isFullFor reports whether a user has all the saves between admission and vouches that there is room for.
func (q *unvouched) isFullFor(a *account, now time.Time) bool {
	if a.unvouched < leastRoom || now.Sub(q.behindAt) > longestQueued {
		return false
	}
	oldest := q.orderedAt
	if len(q.saves) > 0 {
		oldest = q.saves[0].admittedAt
	}
	room := queueRoom + int(min(now.Sub(oldest), longestQueued)/timePerPlace)
	return a.unvouched >= roomLeftTimes*(room-len(q.saves)-admittedTimes*q.admitted)
}
