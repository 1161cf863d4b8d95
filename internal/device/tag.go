package device

import (
	"context"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/delivery"
	"forkguard.dev/forkguard/internal/core/format"
)

// A caller with a log of its own must learn, after a crash, whether its last update applied. No counter tells: seals and
// refusals take one too, and an update may be signed more than once. So the update has a tag, which never leaves the device.
// Each entry of the journal has the last tag, from the one that signs its update on, and its outcome from the one that settles it.

// A Tag is a caller's name for an update. 0 is none.
type Tag uint64

// taggedUpdate is the last update with a tag that the device has signed. It is guarded by the device's mutex.
type taggedUpdate struct {
	Tag     Tag
	Counter uint32 // 0 once it is settled
	Applied bool
}

func (t *taggedUpdate) Code(c *codec.Coder) {
	if codec.Uint(c, &t.Tag); t.Tag != 0 {
		codec.Uint(c, &t.Counter)
		c.Bool(&t.Applied)
	}
}

// noteSigned comes before the journal gets a structure.
func (t *taggedUpdate) noteSigned(tag Tag, counter uint32) {
	if tag != 0 {
		*t = taggedUpdate{Tag: tag, Counter: counter}
	}
}

// noteSettled comes before the journal gets a structure's outcome.
func (t *taggedUpdate) noteSettled(counter uint32, status format.Status) {
	if t.Counter == counter {
		t.Counter, t.Applied = 0, status == format.OK
	}
}

// noteDropped comes when all that is in flight is given up, since another copy of the home has moved on.
func (t *taggedUpdate) noteDropped() {
	if t.Counter != 0 {
		*t = taggedUpdate{}
	}
}

// LastTag returns that of the last update which was signed with one, or 0 if there is none whose outcome can be known.
func (d *Device) LastTag() Tag {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.journal.tagged.Tag
}

// LastTagOutcome is LastTag that waits until that update is settled, and reports whether it applied.
// Nobody else may be waiting for that update.
func (d *Device) LastTagOutcome(ctx context.Context) (tag Tag, applied bool, err error) {
	if err := d.reader.settleInherited(ctx); err != nil {
		return 0, false, err
	}
	if err := d.reader.settleAbandoned(SettleFirst(ctx)); err != nil {
		return 0, false, err
	}
	if err := d.gate.finish(ctx, delivery.Outcome); err != nil {
		return 0, false, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	last := d.journal.tagged
	if last.Counter != 0 {
		return 0, false, ErrMayApply
	}
	return last.Tag, last.Applied, nil
}
