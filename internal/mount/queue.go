//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"forkguard.dev/forkguard/client"
)

const (
	// maxQueued bounds the changes that wait, and so their small files' bytes.
	maxQueued = 512
	maxBatch  = 256
)

// A queue saves changes in the background, in order. Those that gather while
// one update is under way go together in the next.
//
// A change may rest on any before it, as in "copy, then delete". So when one
// fails, the rest are dropped until some program has been told. A nil queue is
// always empty.
type queue struct {
	client  *client.Client
	log     *slog.Logger
	dropped func() // called when changes that were shown as made are lost
	room    chan struct{}
	waiting chan *ticket

	mu     sync.Mutex
	last   *ticket
	untold error // a failure that no program has heard of
	broken int   // how many failures there have been
}

// A ticket is a queued change.
type ticket struct {
	changes []client.Change
	path    string
	broken  int // the queue's count when it was added
	done    chan struct{}
	err     error
}

func newQueue(c *client.Client, log *slog.Logger, dropped func()) *queue {
	return &queue{
		client: c, log: log, dropped: dropped,
		room: make(chan struct{}, maxQueued), waiting: make(chan *ticket, maxQueued),
	}
}

// add queues a change, or reports an earlier failure instead.
func (q *queue) add(ctx context.Context, path string, changes []client.Change) (*ticket, error) {
	select {
	case q.room <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if err := cmp.Or(q.tell(), ctx.Err()); err != nil {
		<-q.room
		return nil, err
	}
	q.last = &ticket{changes: changes, path: path, broken: q.broken, done: make(chan struct{})}
	q.waiting <- q.last
	return q.last, nil
}

func (q *queue) tell() (err error) {
	err, q.untold = q.untold, nil
	return err
}

// drain waits until all that is queued now has been saved or dropped.
func (q *queue) drain(ctx context.Context) error {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	last := q.last
	q.mu.Unlock()
	if last == nil {
		return nil
	}
	select {
	case <-last.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// sync drains the queue. It reports a failure that nobody has heard of, or else
// that of t, which may be nil.
func (q *queue) sync(ctx context.Context, t *ticket) error {
	if err := q.drain(ctx); err != nil || q == nil {
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if err := q.tell(); err != nil || t == nil {
		return err
	}
	return t.err
}

func (q *queue) run(ctx context.Context) {
	for {
		var batch []*ticket
		select {
		case t := <-q.waiting:
			batch = append(batch, t)
		case <-ctx.Done():
			return
		}
		for len(batch) < maxBatch && len(q.waiting) > 0 {
			batch = append(batch, <-q.waiting)
		}
		q.save(ctx, batch)
	}
}

// save applies a batch as one update. If that fails it goes by halves, to save
// everything before the change at fault.
func (q *queue) save(ctx context.Context, batch []*ticket) {
	for len(batch) > 0 && batch[0].broken < q.broken {
		q.finish(batch[0], fmt.Errorf("%s was not saved, because an earlier change failed", batch[0].path))
		batch = batch[1:]
	}
	if len(batch) == 0 {
		return
	}
	changes := make([]client.Change, 0, len(batch))
	for _, t := range batch {
		changes = append(changes, t.changes...)
	}
	_, err := applyAll(ctx, q.client, changes...)
	switch {
	case err == nil:
		for _, t := range batch {
			q.finish(t, nil)
		}
	case len(batch) > 1 && ctx.Err() == nil && !errors.Is(err, client.ErrMayApply):
		q.save(ctx, batch[:len(batch)/2])
		q.save(ctx, batch[len(batch)/2:])
	default:
		// The cause is not wrapped: its errno would mislead the call that reports it.
		outcome := "was not saved"
		if errors.Is(err, client.ErrMayApply) {
			outcome = "is not known to be saved"
		}
		err = fmt.Errorf("%s %s: %v", batch[0].path, outcome, err)
		q.mu.Lock()
		q.untold = err
		q.broken++
		q.mu.Unlock()
		q.dropped()
		for _, t := range batch {
			q.finish(t, err)
		}
	}
}

func (q *queue) finish(t *ticket, err error) {
	if err != nil {
		q.log.Error("writeback lost a change", "error", err)
	}
	t.changes, t.err = nil, err
	close(t.done)
	<-q.room
}
