//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"forkguard.dev/forkguard/internal/access/mount/kernel"
)

// losses are the deferred changes that were not saved, by who has yet to hear of them.
// They are guarded by queue.mu.
type losses struct {
	untold    error            // the last, until any fsync has reported it
	byProcess map[uint32]error // for each process that made one, until its own fsync has
	byPath    map[string]loss  // until that process's fsync has, or one of the path or above it
}

type loss struct {
	err       error
	processes []uint32
	madeDir   bool
}

// add records that a ticket was not saved.
func (l *losses) add(t *ticket, err error) {
	if l.byPath == nil {
		l.byProcess = map[uint32]error{}
		l.byPath = map[string]loss{}
	}
	l.untold = err
	for _, process := range t.processes {
		l.byProcess[process] = err
	}
	for _, at := range t.paths {
		l.byPath[at] = loss{err: err, processes: t.processes, madeDir: t.action == actionMkdir || l.byPath[at].madeDir}
	}
}

// report returns what a process's fsync of a path must tell it, and takes that as told.
func (l *losses) report(at string, process uint32) error {
	err := cmp.Or(l.untold, l.byProcess[process])
	l.untold = nil
	maps.DeleteFunc(l.byProcess, func(other uint32, _ error) bool {
		return other == process || kernel.Thread(other).HasEnded() // whose number will be used again
	})
	for lostAt, lost := range l.byPath {
		if isWithin(lostAt, at) || slices.Contains(lost.processes, process) {
			err = cmp.Or(err, lost.err)
			delete(l.byPath, lostAt)
		}
	}
	return err
}

// unheard returns a loss that nobody whom it concerns has heard of, or nil.
func (l *losses) unheard() error {
	for _, lost := range l.byPath {
		return lost.err
	}
	return nil
}

// untold returns a loss that no fsync has reported, and tells of changes that are still queued.
func (q *queue) untold() error {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.tickets) > 0 {
		waiting := fmt.Errorf("%d deferred changes are not known to be saved; the next command on this home saves them", len(q.tickets))
		return errors.Join(q.losses.untold, waiting)
	}
	return q.losses.untold
}

func (q *queue) report(at string, process uint32) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.losses.report(at, process)
}

// explainMiss comes after a lookup has found nothing at a path. If that is because a mkdir was not
// saved, programs hear of the loss, and not "no such file", until an fsync has reported it.
func (q *queue) explainMiss(at string) error {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if lost := q.losses.byPath[at]; lost.madeDir {
		return lost.err
	}
	return nil
}

// checkEarlier comes before a removal, a rename or a link that is not deferred. It waits
// for the queue, and fails if the call could rest on changes that were not saved: if one
// fails meanwhile, or if no fsync has reported an earlier failure to those concerned.
func (q *queue) checkEarlier(ctx context.Context) error {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	last := q.serial
	earlier := q.lastFailure
	if err := q.await(ctx, func() bool { return q.passed(last) }); err != nil {
		return err
	}
	if q.lastFailure != earlier {
		return q.lastFailure
	}
	return q.losses.unheard()
}

// syncDeferred is the part of an fsync that waits for the queue. It also reports, once,
// if the last deferred change to n was not saved.
func (f *fileSystem) syncDeferred(ctx context.Context, n *node, thread uint32) error {
	if f.queue == nil {
		return nil
	}
	f.mu.Lock()
	last := n.ticket
	at := n.path()
	f.mu.Unlock()
	if err := f.queue.drain(ctx); err != nil {
		return err
	}
	err := f.queue.report(at, f.processOf(thread))
	f.mu.Lock()
	defer f.mu.Unlock()
	if last == nil {
		return err
	}
	if n.ticket == last {
		n.ticket = nil
	}
	return cmp.Or(err, last.err)
}

// processOf returns a thread's process, or 0 if that cannot be seen.
func (f *fileSystem) processOf(thread uint32) uint32 {
	if last := f.queue.lastProcess.Load(); kernel.Thread(thread).IsIn(last) {
		return last
	}
	process, _ := strconv.ParseUint(kernel.Thread(thread).Status()["Tgid"], 10, 32)
	f.queue.lastProcess.Store(uint32(process))
	return uint32(process)
}
