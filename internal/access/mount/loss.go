//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/access/mount/kernel"
)

// losses are the deferred changes that were not saved, by who has yet to hear of them. They outlive
// the mount that had them, so any mount may have some: see unreported.go. Their lock is taken after all others.
type losses struct {
	keeper keeper

	mu        sync.Mutex
	untold    error            // the last, until any fsync has reported it
	byProcess map[uint32]error // for each process that made one, until its own fsync has
	byPath    map[string]loss  // until that process's fsync has, or one of the path or above it
	stored    []*lossError     // those that the home has as unreported
}

type loss struct {
	err error
	lostPath
}

// A lostPath is what is stored of a loss. Its fields must keep their names.
type lostPath struct {
	Processes []uint32
	MadeDir   bool
}

func newLosses(k keeper) *losses {
	return &losses{keeper: k, byProcess: map[uint32]error{}, byPath: map[string]loss{}}
}

// add records that a ticket was not saved.
func (l *losses) add(t *ticket, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.untold = err
	for _, process := range t.processes {
		l.byProcess[process] = err
	}
	for _, at := range t.paths {
		l.byPath[at] = loss{err, lostPath{t.processes, t.action == actionMkdir || l.byPath[at].MadeDir}}
	}
	if kept, ok := err.(*lossError); ok {
		l.stored = appendNew(l.stored, kept)
	}
}

// report returns what a process's fsync of a path must tell it, and takes that as told.
func (l *losses) report(at string, process uint32) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := cmp.Or(l.untold, l.byProcess[process])
	l.untold = nil
	maps.DeleteFunc(l.byProcess, func(other uint32, _ error) bool {
		return other == process || kernel.Thread(other).HasEnded() // whose number will be used again
	})
	for lostAt, lost := range l.byPath {
		if isWithin(lostAt, at) || slices.Contains(lost.Processes, process) {
			err = cmp.Or(err, lost.err)
			delete(l.byPath, lostAt)
		}
	}
	if err != nil {
		l.storeAll()
	}
	return err
}

func (l *losses) isEmpty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.untold == nil && len(l.byProcess) == 0 && len(l.byPath) == 0
}

// unheard returns a loss that nobody whom it concerns has heard of, or nil.
func (l *losses) unheard() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, lost := range l.byPath {
		return lost.err
	}
	return nil
}

// ifUntold returns err if that is the last loss, and no fsync has reported it.
func (l *losses) ifUntold(err error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.untold != err {
		return nil
	}
	return err
}

// explainMiss comes after a lookup has found nothing at a path. If that is because a mkdir was not
// saved, programs hear of the loss, and not "no such file", until an fsync has reported it.
func (l *losses) explainMiss(at string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lost := l.byPath[at]; lost.MadeDir {
		return lost.err
	}
	return nil
}

// untold returns a loss of this queue's that no fsync has reported, and tells of changes that are still queued.
func (q *queue) untold() error {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	lost := q.losses.ifUntold(q.lastFailure)
	if len(q.tickets) > 0 {
		waiting := fmt.Errorf("%d deferred changes are not known to be saved; the next command on this home saves them", len(q.tickets))
		return errors.Join(lost, waiting)
	}
	return lost
}

// checkEarlier comes before a removal, a rename or a link that is not deferred. It waits
// for the queue, and fails if the call could rest on changes that were not saved: if one
// fails meanwhile, or if no fsync has reported an earlier failure to those concerned.
func (f *fileSystem) checkEarlier(ctx context.Context) error {
	return cmp.Or(f.queue.drainOrFail(ctx), f.losses.unheard())
}

// drainOrFail is drain that also fails if a change is given up meanwhile.
func (q *queue) drainOrFail(ctx context.Context) error {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	last := q.serial
	earlier := q.lastFailure
	if err := q.await(ctx, func() bool { return q.passed(last) }); err != nil || q.lastFailure == earlier {
		return err
	}
	return q.lastFailure
}

// syncDeferred is the part of an fsync that waits for the queue. It also reports, once,
// if the last deferred change to n was not saved.
func (f *fileSystem) syncDeferred(ctx context.Context, n *node, thread uint32) error {
	if f.queue == nil && f.losses.isEmpty() {
		return nil
	}
	f.mu.Lock()
	last, lastSave := n.ticket, n.lastSave
	at := n.path()
	f.mu.Unlock()
	if err := f.queue.drain(ctx); err != nil {
		return err
	}
	err := cmp.Or(f.losses.report(at, f.processOf(thread)), f.takeBackLostSave(ctx, n, lastSave))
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

// takeBackLostSave fails if a deferred save of n, which may be nil, was lost. From then on n shows
// the version that is saved. A file that was never created has none, so each of its fsyncs fails.
func (f *fileSystem) takeBackLostSave(ctx context.Context, n *node, save *ticket) error {
	if save == nil || save.err == nil {
		return nil
	}
	defer f.showSaved(ctx, n)
	if f.infoOf(n).ID != 0 && n.with(ctx, func() error { return f.catchUp(ctx, n) }) == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		if n.lastSave == save {
			n.lastSave = nil
		}
	}
	return save.err
}

// processOf returns a thread's process, or 0 if that cannot be seen.
func (f *fileSystem) processOf(thread uint32) uint32 {
	if last := f.lastProcess.Load(); kernel.Thread(thread).IsIn(last) {
		return last
	}
	process := kernel.Thread(thread).Process()
	f.lastProcess.Store(process)
	return process
}
