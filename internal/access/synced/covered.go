package synced

import (
	"forkguard.dev/forkguard/internal/access/synced/plan"
)

// An entry on which another disk is mounted is left out. Its files may have been moved to that disk.
// So once that is unmounted, what differs from the agreement there is no edit and no deletion.

func (r *record) cover(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isDirty = r.isDirty || !r.covered[name]
	r.covered[name] = true
}

// uncover forgets the agreement on what has changed under the disks that are gone. It comes before the saved side is listed.
func (r *run) uncover(local *scanned) error {
	if len(r.record.covered) == 0 {
		return nil
	}
	if err := r.enter(local); err != nil {
		return err
	}
	if r.walk.Context().Err() != nil {
		return errEnded
	}
	r.traceAgreed()
	for name := range r.record.covered {
		e := r.record.find(name)
		if _, isScanned := r.scannedAt(name); isScanned && e != nil {
			r.forgetUnlike(name, e)
		} else if e != nil && (e.Agreed[plan.Local].Kind != plan.None || e.Now[plan.Local].Kind == plan.Unknown) {
			continue
		}
		delete(r.record.covered, name)
		r.record.isDirty = true
	}
	return nil
}

func (r *run) forgetUnlike(name string, e *plan.Entry) {
	if !haveSameContents(e.Now[plan.Local], e.Agreed[plan.Local]) {
		r.record.agree(name, e, plan.Pair{})
		return
	}
	for _, child := range e.Children {
		r.forgetUnlike(name+"/"+child.Name, child)
	}
}

// hideCovered is for a disk that has been unmounted since uncover looked.
func (r *run) hideCovered() {
	for name := range r.record.covered {
		if e := r.record.find(name); e != nil && e.Now[plan.Local].Kind != plan.Excluded {
			clearSide(e, plan.Local)
			e.Now[plan.Local] = plan.State{Kind: plan.Unknown}
		}
	}
}
