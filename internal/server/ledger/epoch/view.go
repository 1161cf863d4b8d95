package epoch

import (
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/triestore"
)

// A View is the state after some epoch. An old one is rebuilt from the
// checkpoint before it, and reads directories from disk as they are needed.
type View struct {
	Header format.Header
	*state.State
	Version *triestore.Version // nil for an old one
	Work    int                // applied since that checkpoint: it stands for the memory held
	IsHuge  *atomic.Bool       // whether its source has outlined huge directories; nil unless it grew from a checkpoint
	// OpenedBytes grows with what its source opens of those. It is nil if IsHuge is.
	OpenedBytes *atomic.Int64
}

// Stat returns the entry at a path after a recent epoch, without its secrets, or
// zeros. It proves nothing.
func (e *Epoch) Stat(path format.Path) format.Entry {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	entry := e.State.Visit(&w, &format.Query{Path: path}).Entry
	entry.Name, entry.Xattrs, entry.Content.Secret = nil, nil, nil // they end with the walk
	return entry
}

// Device returns a device's record after a recent epoch.
func (e *Epoch) Device(d format.DeviceID) format.DeviceRecord {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.Device(&w, d)
}

// Reservation returns a protected directory's turn after a recent epoch.
func (e *Epoch) Reservation(r format.RuleID) format.Reservation {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.Reservation(&w, r)
}

// Queue returns those who wait for that turn.
func (e *Epoch) Queue(r *format.Rule) format.Queue {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.Queue(&w, r).In(e.Size())
}

// BlockingHolds returns the holds in a structure's way after a recent epoch.
func (e *Epoch) BlockingHolds(s *format.Structure) []state.BlockingHold {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.BlockingHolds(&w, s)
}

// LeasesHiding returns the exclusive leases whose holders may have deferred changes that a device's query would show.
func (e *Epoch) LeasesHiding(asker format.DeviceID, q *format.Query) []state.BlockingHold {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.LeasesHiding(&w, asker, q)
}

// LinkedNames returns the names of linked files that a structure would rewrite after a recent epoch.
func (e *Epoch) LinkedNames(s *format.Structure) []format.Path {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.LinkedNames(&w, s)
}

// Releases returns the holds that a renewal would end after a recent epoch.
func (e *Epoch) Releases(s *format.Structure) []format.HoldID {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.Releases(&w, s)
}

// Witness returns the parts of v that a recording walk has looked at.
func (v *View) Witness(w *merkle.Walk) proof.Witness {
	return proof.Witness{Files: w.Witness(v.Files), Registry: w.Witness(v.Registry)}
}

// ReadAhead reads, on all cores, the parts of huge directories that some structures are about to look at one by one.
func (v *View) ReadAhead(counted []format.Counted) {
	if !v.HoldsHugeDir() {
		return
	}
	var reading errgroup.Group
	reading.SetLimit(runtime.GOMAXPROCS(0))
	for i := range counted {
		for changes := range slices.Chunk(counted[i].Structure.Update.Changes, 32) {
			reading.Go(func() error {
				for j := range changes {
					v.PathVersions(new(merkle.Walk), changes[j].Path)
				}
				return nil
			})
		}
	}
	reading.Wait()
}

// Counter returns that of a device, or of a job's slot, after a recent epoch.
func (e *Epoch) Counter(d format.DeviceID) uint32 {
	if !d.IsJob() {
		return e.State.Counter(nil, d)
	}
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.Counter(&w, d)
}

// Tenant is State.Tenant after a recent epoch.
func (e *Epoch) Tenant(slot format.DeviceID) format.Hash {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.Tenant(&w, slot)
}

// CheckToken returns why a token does not work after a recent epoch, or nil. The date is in Unix seconds.
func (e *Epoch) CheckToken(t *format.TokenGrant, date uint64) error {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.CheckToken(&w, t, date)
}

// OpenedWork returns OpenedBytes in the units of Work.
func (v *View) OpenedWork() int {
	if v.OpenedBytes == nil {
		return 0
	}
	return int(v.OpenedBytes.Load() >> 10)
}

// HoldsHugeDir reports whether the view keeps much memory for the outlines of huge directories.
func (v *View) HoldsHugeDir() bool { return v.IsHuge != nil && v.IsHuge.Load() }
