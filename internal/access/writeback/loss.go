//go:build linux

package writeback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// Losses are the deferred changes that were not saved, by who has yet to hear of them. They outlive
// the mount that had them, so any mount may have some: see unreported.go. Their lock is taken after all others.
type Losses struct {
	keeper Keeper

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

func NewLosses(k Keeper) *Losses {
	return &Losses{keeper: k, byProcess: map[uint32]error{}, byPath: map[string]loss{}}
}

// Add records that a ticket was not saved.
func (l *Losses) Add(t *Ticket, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.untold = err
	for _, process := range t.processes {
		l.byProcess[process] = err
	}
	for _, at := range t.Paths {
		l.byPath[at] = loss{err, lostPath{t.processes, t.Action == ActionMkdir || l.byPath[at].MadeDir}}
	}
	if kept, ok := err.(*lossError); ok {
		l.stored = addOnce(l.stored, kept)
	}
}

// Report returns what a process's fsync of a path must tell it, and takes that as told.
func (l *Losses) Report(at string, process uint32) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := cmp.Or(l.untold, l.byProcess[process])
	l.untold = nil
	maps.DeleteFunc(l.byProcess, func(other uint32, _ error) bool {
		return other == process || proc.Thread(other).HasEnded() // whose number will be used again
	})
	for lostAt, lost := range l.byPath {
		if meta.IsWithin(lostAt, at) || slices.Contains(lost.Processes, process) {
			err = cmp.Or(err, lost.err)
			delete(l.byPath, lostAt)
		}
	}
	if err != nil {
		l.storeAll()
	}
	return err
}

func (l *Losses) IsEmpty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.untold == nil && len(l.byProcess) == 0 && len(l.byPath) == 0
}

// Unheard returns a loss that nobody whom it concerns has heard of, or nil.
func (l *Losses) Unheard() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, lost := range l.byPath {
		return lost.err
	}
	return nil
}

// ifUntold returns err if that is the last loss, and no fsync has reported it.
func (l *Losses) ifUntold(err error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.untold != err {
		return nil
	}
	return err
}

// ExplainMiss comes after a lookup has found nothing at a path. If that is because a mkdir was not
// saved, programs hear of the loss, and not "no such file", until an fsync has reported it.
func (l *Losses) ExplainMiss(at string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lost := l.byPath[at]; lost.MadeDir {
		return lost.err
	}
	return nil
}

// Untold returns a loss of this queue's that no fsync has reported, and tells of changes that are still queued.
func (q *Queue) Untold() error {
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

// DrainOrFail is drain that also fails if a change is given up meanwhile.
func (q *Queue) DrainOrFail(ctx context.Context) error {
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
