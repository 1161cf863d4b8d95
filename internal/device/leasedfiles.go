package device

import (
	"context"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

// A lease's cache holds one state, so each file that others add hides a part of a large directory from it. But a file
// that a partial lease covers is the same in every state since the grant. So a caller can keep what it has read, and ask
// only whether the lease still stands, and whether this device has changed that name itself.

// maxOwnChanges bounds the names that such a lease remembers. It ends at the next.
const maxOwnChanges = 1 << 17

// AcquireFilesLease takes a partial lease for Keeps, on a directory whose tags were made under a policy with the given
// key version. It gives Void without asking if such leases have lately held up others.
func (d *Device) AcquireFilesLease(ctx context.Context, dir format.Path, cutoff int64, keyVersion uint32) (*Hold, format.Status, error) {
	d.mu.Lock()
	err := d.await(ctx, func() bool { return !d.leaser.acquiringLease }) // That one may cover the directory.
	now := time.Now()
	isOffered := d.config.NewLease != nil && d.verifier.Policy.HasPartialLeases() && d.leaser.mayLease(dir, now)
	if err != nil || !isOffered || !d.leaser.demand.AllowsPartial(now) {
		d.mu.Unlock()
		return nil, format.Void, err
	}
	h := d.leaser.newLease(format.SharedLease, dir)
	h.cutoff = max(cutoff, 1)
	h.keyVersion = keyVersion
	h.ownChanges = map[format.Tag]struct{}{}
	return d.acquireAndUnlock(ctx, h)
}

// Keeps reports whether a file with one name, which was read at some size with some Ctime, is still the same.
// It then counts as a fresh read. It is false unless h is from AcquireFilesLease, for the file's own directory.
func (h *Hold) Keeps(dir format.Path, name format.Tag, size uint64, ctime int64) bool {
	d := h.device
	d.mu.Lock()
	defer d.mu.Unlock()
	now := elapsed.Now()
	isCovered := h.ownChanges != nil && slices.Equal(dir, h.Path) && size >= h.grantedAt && ctime < h.cutoff
	if !isCovered || !h.serving(now) || !d.gate.isOpen() {
		return false
	}
	_, isChanged := h.ownChanges[name.Name()]
	if isChanged || d.leaser.mayBeChanging(h, append(slices.Clip(dir), name), ownEntry) || d.gate.markFinished() != nil {
		return false
	}
	h.used = now
	d.reader.asked.Add(1)
	d.leaser.leasedReads.Add(1)
	return true
}

// noteOwnChanges remembers which names in h's directory an update of the device's own has touched.
func (ls *leaser) noteOwnChanges(h *Hold, changes []format.Change) {
	for i := range changes {
		for _, path := range [...]format.Path{changes[i].Path, changes[i].To} {
			if len(path) == len(h.Path)+1 && path.Within(h.Path) {
				h.ownChanges[path[len(h.Path)].Name()] = struct{}{}
			}
		}
	}
	if len(h.ownChanges) > maxOwnChanges {
		ls.holder.end(h)
	}
}
