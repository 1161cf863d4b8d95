package device

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
)

// noteReplayed counts epochs as progress if users had signed something in them before the device began
// to wait. That is only apparent, since a colleague can backdate any number of seals. The mutex is held.
func (se *session) noteReplayed(epochs []proof.Epoch) {
	if !se.outstanding() {
		return
	}
	began := se.config.Clock().Add(-time.Since(se.waitingSince)).UnixNano()
	isEarlier := func(c format.Counted) bool {
		signed := max(c.Structure.Update.Time, c.Structure.SealedAt)
		return signed > 0 && signed < began
	}
	for i := range epochs {
		if slices.ContainsFunc(epochs[i].Counted, isEarlier) {
			se.config.Activity.NoteApparent()
			return
		}
	}
}

// A node's word that it is at work on an update's blocks is believed for checkPerBlock
// for each of them. That is what an object store needs that takes 250 ms a request.
const (
	checkPerBlock = 50 * time.Millisecond
	// bytesPerBlock is a little less than the least that a large file's blocks hold.
	bytesPerBlock = 512 << 10
	// maxChecked is more blocks than a node allows an update.
	maxChecked = 1 << 23
)

// hearChecking takes a node's word that the blocks of the oldest update are being seen
// to. The time is not given anew at each node, or all could hold the device in turn. The mutex is held.
func (se *session) hearChecking(now time.Time) {
	se.watch.LastHeard = now
	if len(se.pipeline.inFlight) == 0 {
		return
	}
	f := se.pipeline.inFlight[0]
	if f.checkingUntil.IsZero() {
		f.checkingUntil = now.Add(checkTime(f.op.Update.Changes))
	}
	if now.Before(f.checkingUntil) {
		se.watch.LastAnswered = now
		se.config.Activity.NoteVerified()
	}
}

func checkTime(changes []format.Change) time.Duration {
	var blocks uint64
	for i := range changes {
		if content := &changes[i].Content; content.Levels > 0 {
			blocks += 1 + content.Size/bytesPerBlock
		}
	}
	return time.Duration(min(blocks, maxChecked)) * checkPerBlock
}
