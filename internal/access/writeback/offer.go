//go:build linux

package writeback

import (
	"context"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/access/vfs/source"
)

// A change is deferred only under an exclusive lease, and only after it was checked under that lease that it will
// succeed. Its caller saves any other at once, behind the queue, so that the servers give the answer.

// Offer queues t if a lease covers its paths and its plan holds, and reports whether it did.
func (q *Queue) Offer(ctx context.Context, t *Ticket, check Plan) bool {
	failures, err := q.awaitRoom(ctx)
	if err != nil {
		return false
	}
	for _, at := range t.Paths {
		lease := q.client.Owned(at)
		if lease == nil {
			q.leaser.want(path.Dir(at))
			return false
		}
		t.leases = append(t.leases, lease)
	}
	if !q.client.Permits(ctx, t.Paths...) {
		return false
	}
	q.leaser.noteUse(t.leases)
	claim := q.claim(t.Paths)
	defer q.withdraw(claim)
	effects := check()
	if effects == nil || t.complete(ctx, q.Planned(), effects) != nil || q.checkRoom(t.bytes()) != nil {
		return false
	}
	unfenced := t.Changes
	t.Changes = slices.Clone(t.Changes)
	for _, lease := range t.leases {
		t.Changes[0] = t.Changes[0].Under(lease)
	}
	if last := effects[len(effects)-1]; last.IsTouch {
		t.Changes[0] = t.Changes[0].At(last.Info.ChangeTime) // Programs are shown that from now on.
	}
	if q.add(t, claim, effects, failures) {
		return true
	}
	t.Changes = unfenced // The caller saves it at once, which must not need a lease that has ended.
	return false
}

// WantLease asks in the background for the lease of a directory that is about to be changed.
func (q *Queue) WantLease(dir string) {
	if q != nil {
		q.leaser.want(dir)
	}
}

// Planned returns the tree as the queue will leave it. It is never stale.
func (q *Queue) Planned() source.Tree {
	return q.Over(func() source.Tree { return source.Fresh(q.client) })
}

// Over returns a source that shows the queued changes on top of the saved tree.
func (q *Queue) Over(saved func() source.Tree) source.Tree {
	return withOverlay{queue: q, saved: saved}
}
