//go:build linux

package writeback

import (
	"slices"
	"time"
)

// No node renews a lease that another machine has asked for, so the queue must be saved in what is left of its term.
// It therefore holds only what the link has lately carried in half a term. See journal/a-queue-that-has-lost-its-lease.md.

const (
	drainTime = time.Second // half a lease's term
	maxQueued = 512
	// The bound on bytes is what has lately been saved in backlogTime, within these two.
	backlogTime                    = drainTime / 4
	minQueuedBytes, maxQueuedBytes = 128 << 10, 8 << 20
)

// A linkSpeed is what recent updates say of the way to the servers. The zero value knows of none.
type linkSpeed struct {
	recent [4]time.Duration // how long the last few took, or 0
	next   int
	bytes  int64
}

// noteUpdate takes any update, deferred or not.
func (s *linkSpeed) noteUpdate(took time.Duration) {
	s.recent[s.next] = took
	s.next = (s.next + 1) % len(s.recent)
}

// noteBatch takes one of the queue's. A small batch says little of the link, so the bound on bytes grows in steps.
func (s *linkSpeed) noteBatch(bytes int64, took time.Duration) {
	const maxGrowth = 4
	s.noteUpdate(took)
	if fitting := bytes * int64(backlogTime) / int64(max(took, backlogTime/maxGrowth)); took > backlogTime || fitting > s.bytes {
		s.bytes = fitting
	}
}

func (s *linkSpeed) mostBytes() int64 { return min(max(s.bytes, minQueuedBytes), maxQueuedBytes) }

// mostChanges is 0 on a link too slow to defer anything. An update may have just left, so one round trip carries nothing.
// The fastest of the last few counts, since one stall says nothing of the link.
func (s *linkSpeed) mostChanges() int {
	roundTrips := int(drainTime / max(slices.Min(s.recent[:]), time.Millisecond))
	return min(max(roundTrips-1, 0)*maxBatch, maxQueued)
}

// pace comes when a batch has been saved.
func (q *Queue) pace(batch []*Ticket, took time.Duration) {
	var bytes int64
	for _, t := range batch {
		bytes += t.bytes()
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.speed.noteBatch(bytes, took)
}
