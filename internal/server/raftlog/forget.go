package raftlog

import (
	"context"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/server/raftlog/wal"
)

// forgetPoll is also the time that peers get to take an entry before it is forgotten.
const forgetPoll = 500 * time.Millisecond

// Forget returns once no file of the log has any entry from before the call. A peer that
// lacks those entries then needs a snapshot. Forget calls hurry while it waits for the Machine to make them durable.
func (l *Log) Forget(ctx context.Context, hurry func()) error {
	// Until they are compacted they can be written again, so the segment ends only after that.
	if _, err := l.compactAll(ctx, hurry); err != nil {
		return err
	}
	if err := l.afterWrite(ctx, l.disk.wal.EndSegment); err != nil {
		return err
	}
	if err := l.afterWrite(ctx, func() error { return nil }); err != nil { // which begins the next segment
		return err
	}
	// The old segments go once the later entries in them have.
	base, err := l.compactAll(ctx, hurry)
	if err != nil {
		return err
	}
	return l.afterWrite(ctx, func() error {
		l.disk.deleting.Wait()
		return l.disk.wal.Drop(base)()
	})
}

// compactAll drops the entries that the log has now, queues the new base for the disk, and returns the last one's index.
func (l *Log) compactAll(ctx context.Context, hurry func()) (uint64, error) {
	l.mu.Lock()
	last := l.entries.last().index
	l.mu.Unlock()
	for {
		hurry()
		select {
		case <-time.After(forgetPoll):
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		if l.compactTo(last) {
			return last, nil
		}
	}
}

// compactTo reports false if the Machine, or a peer that is being served, still needs one of the entries.
func (l *Log) compactTo(index uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	m := &l.machine
	if m.broken || index > min(m.durable, m.applied, l.hard.commit, l.heldAfter(), l.fedUpTo()) {
		return false
	}
	l.entries.compact(index, -1)
	l.saveBase()
	l.disk.add(logChange{base: new(l.entries.base)}) // a learner's saveBase may leave it out
	return true
}

// afterWrite forces a synced write, and has the goroutine that owns the files call do after it.
func (l *Log) afterWrite(ctx context.Context, do func() error) error {
	done := make(chan error, 1)
	l.mu.Lock()
	l.disk.next.after = append(l.disk.next.after, func() { done <- do() })
	l.disk.force()
	l.mu.Unlock()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Redact is for a log that has been set aside, and must keep its other entries. It lets edit change each item and its parcels in place.
func Redact(dir string, edit func(item []byte, parcels []Parcel)) error {
	return wal.Edit(dir, func(body []byte) {
		var r record
		if codec.Decode(body, &r) != nil {
			return
		}
		for _, change := range r.changes {
			for _, entry := range change.entries {
				for _, item := range itemsOf(entry) {
					e := openEnvelope(item)
					edit(e.item, e.parcels)
				}
			}
		}
	})
}
