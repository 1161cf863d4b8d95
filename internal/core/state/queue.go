package state

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// Writers race for the turn in a protected directory, and the nearest would always win. So one
// that keeps losing joins a queue, and while anybody is in it, only the first can get the turn.
// The queue decides only who goes next. No reader relies on it.

func queueTag(r format.RuleID) format.Tag { return recordTag('q', uint32(r), 0) }

// Queue returns the writers who have joined a chain's queue. Some places may have lapsed.
func (s *State) Queue(w *merkle.Walk, r *format.Rule) (q format.Queue) {
	s.record(w, queueTag(r.ID), &q)
	return slices.DeleteFunc(q, func(waiter format.Waiter) bool { return !s.Policy.mayLink(waiter.Device, r) })
}

func (e *EpochBuilder) setQueue(r *format.Rule, q format.Queue) {
	if len(q) == 0 {
		e.Registry = e.walk.Set(e.Registry, queueTag(r.ID), nil)
	} else {
		e.setRecord(e.walk, queueTag(r.ID), &q)
	}
}

// requeue has a device join the queue, renew its place, or leave.
func (e *EpochBuilder) requeue(r *format.Rule, device format.DeviceID, move format.QueueMove) format.Status {
	now := e.header.Number
	q := e.Queue(e.walk, r).In(now)
	place := q.Place(device)
	switch {
	case move == format.LeaveQueue && place < 0:
		return format.OK
	case move == format.LeaveQueue:
		q = slices.Delete(q, place, place+1)
	case place < 0 && len(q) == format.MaxQueue:
		return format.StaleLink
	case place < 0:
		q = append(q, format.Waiter{Device: device, Until: now + format.MaxReservationEpochs})
	case place == 0 && !e.Reservation(e.walk, r.ID).Open(now):
		return format.StaleLink // or the first could keep its place for ever, and never take the turn
	default:
		q[place].Until = now + format.MaxReservationEpochs
	}
	e.setQueue(r, q)
	return format.OK
}

// leaveQueueFirst reports whether the queue lets a device take the turn, and then takes it out.
func (e *EpochBuilder) leaveQueueFirst(r *format.Rule, device format.DeviceID) bool {
	q := e.Queue(e.walk, r).In(e.header.Number)
	if len(q) == 0 {
		return true
	}
	if q[0].Device != device {
		return false
	}
	e.setQueue(r, q[1:])
	return true
}
