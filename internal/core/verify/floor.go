package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
)

// A colleague's head becomes a floor, in PendingNotes: the device finishes nothing until
// a server has proved that head to be on its own history.

// manyFloors is how many notes can wait for a server's proof before any makes room for another.
const manyFloors = 256

// addFloor never refuses a note. But once many wait, each run of a home keeps only two: its
// first, and the one with the longest history, which extends those between. An author can name
// any run, so those of one who alone has that many count as a single run.
func (c *Client) addFloor(theirs *Note, isOwn bool) {
	floor := *theirs
	floor.Copies = nil
	floor.Receipt, floor.Window, floor.Roster = nil, nil, nil
	floor.Trail = nil
	if isOwn && floor.Head.Generation <= c.Head.Generation {
		floor.Charter = nil // see Binding for who needs it
	}
	if floor.VectorCheckpoint.Size() == 1 {
		floor.VectorCheckpoint = VectorCheckpoint{} // nobody signed it, and its vector can be huge
	}
	sameAuthor := func(f Note) bool { return f.Author == floor.Author && f.Head.Generation == floor.Head.Generation }
	authored := 0
	for _, f := range c.PendingNotes {
		if sameAuthor(f) {
			authored++
		}
	}
	same := func(f Note) bool { return sameAuthor(f) && (f.Copy == floor.Copy || authored >= manyFloors) }
	repeats := func(f Note) bool { return f.Signature == floor.Signature && (f.Charter != nil || floor.Charter == nil) }
	if floor.Head.Header.Number == 0 || slices.ContainsFunc(c.PendingNotes, repeats) {
		return
	}
	first := slices.IndexFunc(c.PendingNotes, same)
	if len(c.PendingNotes) < manyFloors || first < 0 {
		c.PendingNotes = append(slices.Clip(c.PendingNotes), floor)
		return
	}
	kept := slices.Clone(c.PendingNotes[:first+1])
	for _, f := range c.PendingNotes[first+1:] {
		if !same(f) {
			kept = append(kept, f)
		} else if f.Head.Header.Number > floor.Head.Header.Number {
			floor = f
		}
	}
	c.PendingNotes = append(kept, floor)
}

// Binding returns those of its predecessor's floors that a recovered device must pass. A node can
// sign a head of any generation, even one that is yet to begin, so each must have come with a charter of its own.
func (c *Client) Binding(floors []Note) []Note {
	return slices.DeleteFunc(slices.Clone(floors), func(n Note) bool {
		admitted, _, err := c.admit(&n, c.Charter())
		return err != nil || n.Head.Generation < c.Head.Generation || admitted.Charter == nil
	})
}

// DropStalePendingNote removes the first floor if a resume may have cut it off since, and reports whether it did.
func (c *Client) DropStalePendingNote() bool {
	stale := c.isStale(&c.PendingNotes[0].Head)
	if stale {
		c.PendingNotes = c.PendingNotes[1:]
	}
	return stale
}

// ConfirmPendingNote removes the first floor, given proof of what this client's history
// was at the floor's size. The client's vector must be at least that new.
// The proof is against head, which the client has accepted.
func (c *Client) ConfirmPendingNote(head *format.Checkpoint, p *proof.Consistency) error {
	floor := &c.PendingNotes[0]
	if p.Size > c.VectorCheckpoint.Size() {
		return badProof("a colleague's head is not shown to be in the history")
	}
	if err := c.ConfirmHead(head, &floor.Head, p); err != nil {
		return err
	}
	if x := (&HeadConflict{floor.VectorCheckpoint, c.VectorCheckpoint}); x.holds() {
		return c.forkAlarm(Evidence{HeadConflict: x})
	}
	if x := c.findPolicyConflict(floor); x != nil {
		return c.forkAlarm(Evidence{HeadConflict: x})
	}
	c.PendingNotes = c.PendingNotes[1:]
	return nil
}
