package verify

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A job has no pins. Its note proves a fork through the seen sizes of people's devices, once those have
// reached its receipt: they are lower in every tally of another branch. See journal/countersigning-jobs.md.

// NewJobState returns the memory with which a job starts: a head that its token's maker had accepted, so that the servers
// cannot show it an older state. The amendments go from the genesis to that head's policy, or further.
// Its window and vector are still those of the genesis, and no reply is accepted that leaves the window there.
func NewJobState(fs format.Hash, head *format.Checkpoint, amendments []format.Amendment) (DurableState, error) {
	policy, err := OldPolicy(amendments, fs, head.Header.Policy)
	if err != nil {
		return DurableState{}, err
	}
	memory, err := NewDurableState(fs, &amendments[0])
	memory.Head = *head
	memory.Policy = policy
	memory.OthersRenamed = head.Size()
	return memory, err
}

// Countersigned returns the largest size of a receipt whose fork the client's note is sure to prove without a pin.
func (c *Client) Countersigned() uint64 { return c.Policy.Countersigned(c.Window.Tally.Seen) }

// TakeSlot has a job with nothing pending go on from the latest structure of a slot.
// It need not believe what it is told of that: a structure that does not fit is never ordered.
func (c *Client) TakeSlot(slot format.DeviceID, counter uint32, last format.Hash) {
	c.Device = slot
	c.Settled = counter
	c.Last = last
}

// A SeenConflict is two windows, of which the one that starts later has a lower seen size.
type SeenConflict [2]struct {
	Window Window
	Head   format.Checkpoint // that the window leads to
}

func (x *SeenConflict) Code(c *codec.Coder) {
	for i := range x {
		x[i].Window.Code(c)
		x[i].Head.Code(c)
	}
}

func (x *SeenConflict) holds() bool {
	return x.seenFalls() && x[0].Window.leadsTo(x[0].Head.Head()) && x[1].Window.leadsTo(x[1].Head.Head())
}

func (x *SeenConflict) seenFalls() bool {
	if x[0].Head.Generation != x[1].Head.Generation { // a restore takes seen sizes back
		return false
	}
	early, late := &x[0].Window, &x[1].Window
	if early.Start() > late.Start() {
		early, late = late, early
	}
	for device, size := range early.Tally.Seen.All() {
		if late.Tally.Seen.At(device) < size {
			return true
		}
	}
	return false
}

func findSeenConflict(a, b *Note) *SeenConflict {
	if a.Window == nil || b.Window == nil {
		return nil
	}
	if x := (&SeenConflict{{*a.Window, a.Head}, {*b.Window, b.Head}}); x.seenFalls() {
		return x
	}
	return nil
}
