package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// A save says which path it changed, and not which other names that file had. If its history is
// cut off, the device can work those out only as long as nobody else has changed any names.
// So it keeps Memory.OthersRenamed. That has no bearing on what it accepts.

// noteJump takes in the steps of a reply, which do not show what their epochs did.
// The vector is that of the last step if isCurrent is set.
func (k *check) noteJump(vector format.Vector, isCurrent bool) {
	filesChanged := len(k.out.Landmarks) > 0
	hasJobs := k.Head.Header.Date != 0 // which no vector counts
	if filesChanged && (!isCurrent || hasJobs || k.countsOthers(vector)) {
		k.OthersRenamed = k.history.Size
	}
}

// countsOthers reports whether a vector counts more of another device than the client's does.
func (k *check) countsOthers(vector format.Vector) bool {
	for slot := range vector.Since(k.VectorCheckpoint.Vector) {
		if slot > format.DeclarationsSlot && slot != k.Device.Slot() {
			return true
		}
	}
	return false
}

// noteEpoch takes in an epoch that has been replayed.
func (k *check) noteEpoch(number uint64, counted []format.Counted) {
	for i := range counted {
		s := &counted[i].Structure
		if s.Device != k.Device && counted[i].Result.Status == format.OK && slices.ContainsFunc(s.Update.Changes, changesNames) {
			k.OthersRenamed = number + 1
		}
	}
}

// maxRecorded is a size up to which a device keeps the contents of the files that it saves.
const maxRecorded = 60 << 10

func changesNames(h format.Change) bool {
	switch h.Action {
	case format.WriteFile:
		return h.Content.Size > maxRecorded // it may be a copy, which gives contents a name, and cannot be made again
	case format.MakeDir, format.EnsureDir, format.SetAttr, format.Check, format.Reencrypt:
		return false
	}
	return true // a symlink, too, takes the name from a file
}
