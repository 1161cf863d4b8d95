package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A Note is a device's signed statement of where it stands.
type Note struct {
	FS     format.Hash
	Author format.PublicKey
	Head   format.Checkpoint
	// A device that has seen no more than the genesis has zero values here and
	// in Head: no node needs to have signed those.
	VectorCheckpoint VectorCheckpoint
	Sealed           bool
	// Device and Copy say which run of which home wrote the note, and Copies names some
	// structures in its history: see tableOfNote. They rest on the author's word, as
	// Sealed does, and can only turn "consistent" into "unproven".
	Device format.DeviceID
	Copy   format.CopyID
	Copies format.CopyTable

	Signature format.Signature

	// Charter is that of the head's policy, if it has one. Only its root keys sign it.
	Charter *format.Charter
	// Endorsements are those of that policy, if the file system was founded without root keys.
	Endorsements Endorsements
}

func (n *Note) body(c *codec.Coder) {
	n.FS.Code(c)
	n.Author.Code(c)
	n.Head.Code(c)
	n.VectorCheckpoint.Code(c)
	c.Bool(&n.Sealed)
	codec.Uint(c, &n.Device)
	n.Copy.Code(c)
	n.Copies.Code(c)
}

func (n *Note) Code(c *codec.Coder) {
	n.body(c)
	n.Signature.Code(c)
}

// CodeWhole is Code with the charter, for a note that is given to a colleague.
func (n *Note) CodeWhole(c *codec.Coder) {
	n.Code(c)
	codec.Option(c, &n.Charter)
	if c.More(len(n.Endorsements) > 0) {
		if n.Endorsements.Code(c); len(n.Endorsements) == 0 {
			c.Fail("trailing bytes")
		}
	}
}

func (n *Note) claim() format.Claim {
	return format.Claim{Domain: format.DomainNote, FS: n.FS, Digest: format.SumOf(format.DomainNote, codec.Func(n.body))}
}

// Note returns the client's note. The caller names the file system, for a
// device that has never met a server has no policy.
func (c *Client) Note(fs format.Hash) *Note {
	n := &Note{FS: fs, Author: c.Key.Public(), Sealed: c.Sealed(), Device: c.Device, Copy: c.Copy, Copies: c.tableOfNote()}
	if c.Head.Header.Number > 0 {
		n.Head = c.Head
	}
	if c.Unvouched != nil {
		n.Head = *c.Unvouched
	}
	switch {
	case c.VectorCheckpoint.Generation != c.Head.Generation:
		n.Sealed = false // vectors of different generations say nothing of each other
	case c.VectorCheckpoint.Header.Number > 0:
		n.VectorCheckpoint = c.VectorCheckpoint
	}
	n.Signature = c.Key.Sign(n.claim())
	if c.Policy != nil {
		n.Charter = c.Policy.Charter
	}
	if c.Succession != nil {
		n.Endorsements = c.Succession.endorsements
	}
	return n
}

// HeadNote returns a note with only the head and the charter, which says nothing of who has done what.
func (c *Client) HeadNote(fs format.Hash) *Note {
	whole := c.Note(fs)
	n := &Note{FS: fs, Author: whole.Author, Head: whole.Head, Charter: whole.Charter}
	n.Signature = c.Key.Sign(n.claim())
	return n
}

// A Verdict is the outcome of comparing two notes.
type Verdict uint8

const (
	Unproven Verdict = iota
	Consistent
	Forked
)

func (v Verdict) String() string { return [...]string{"unproven", "consistent", "forked"}[v] }

// The reasons why a note cannot be used. None of them is an alarm.
var (
	ErrBadNote     = errors.New("the note cannot be used")
	ErrUnknownNode = fmt.Errorf("%w: it holds a head that no node of this device's signed", ErrBadNote)
	ErrStaleNote   = fmt.Errorf("%w: it is of another generation of the history, an earlier one, so its author must compare with a note of this device", ErrBadNote)
	ErrCutOff      = fmt.Errorf("%w; its head is not on this device's history", ErrStaleNote)
)

// check makes sure that all of a note hashes to its heads. If nodes signed those,
// its author can neither frame the servers nor block a colleague.
func (n *Note) check(fs format.Hash) error {
	if n.FS != fs {
		return fmt.Errorf("%w: it is about another file system", ErrBadNote)
	}
	if !n.Author.Signed(n.claim(), n.Signature) {
		return fmt.Errorf("%w: its author's signature is wrong", ErrBadNote)
	}
	s := &n.VectorCheckpoint
	if s.Size() > n.Head.Header.Number+1 || s.Size() > 1 && (s.Generation != n.Head.Generation || s.Vector.Hash() != s.Header.Vector) {
		return fmt.Errorf("%w: its vector does not belong to its head", ErrBadNote)
	}
	return nil
}

// findConflict returns what shows two notes to be of different histories, or nil. What
// the other's says of the genesis does not count, for no node signed it.
func findConflict(mine, theirs *Note) *HeadConflict {
	for _, x := range []VectorCheckpoint{mine.VectorCheckpoint, {Checkpoint: mine.Head}} {
		for _, y := range []VectorCheckpoint{theirs.VectorCheckpoint, {Checkpoint: theirs.Head}} {
			if c := (HeadConflict{x, y}); y.Size() > 1 && c.holds() {
				return &c
			}
		}
	}
	return nil
}

// findPolicyConflict returns what shows that a note's policy is none that the client's
// history can have, or nil. Keys that were revoked can make up any vector for a
// device that has not heard of it, but they cannot make up this.
func (c *Client) findPolicyConflict(theirs *Note) *HeadConflict {
	if c.Head.Header.Number == 0 {
		return nil
	}
	for _, other := range []*format.Checkpoint{&theirs.Head, &theirs.VectorCheckpoint.Checkpoint} {
		if other.Header.Number > 0 && rulesOut(c.Policy, &c.Head.Header, &other.Header) {
			return &HeadConflict{{Checkpoint: c.Head}, {Checkpoint: *other}}
		}
	}
	return nil
}

// Compare judges another device's note with no help from a server, and makes it a floor. Both
// sides reach the same verdict, unless only the policy of one of them shows the fork.
//
// Forked comes with an *Alarm, or else with ErrCutOff. The root keys have then chosen this device's history
// over the author's, so it is for the author alone to stop. But he cannot see that in a note, and must be told.
func (c *Client) Compare(fs format.Hash, note *Note) (Verdict, error) {
	if err := note.check(fs); err != nil {
		return Unproven, err
	}
	theirs, isOwn, err := c.admit(note)
	if err != nil {
		return Unproven, err
	}
	mine := c.Note(fs)
	mutual := findConflict(mine, theirs)
	conflict := cmp.Or(mutual, c.findPolicyConflict(theirs))
	switch isStale := c.isStale(theirs); {
	case isStale && conflict == nil:
		return Unproven, ErrStaleNote
	case isStale && mutual == nil:
		return Forked, ErrCutOff
	case isStale:
		return Unproven, ErrCutOff
	}
	isLater := mine.Head.Header.Number > 0 && theirs.Head.Generation > mine.Head.Generation
	if conflict == nil || isLater { // a later one binds even the device that recovers from this alarm
		c.addFloor(theirs, isOwn)
	}
	if conflict != nil {
		alarm := forkAlarm(conflict)
		alarm.Charter = theirs.Charter
		alarm.Endorsements = theirs.Endorsements
		return Forked, alarm
	}
	if believed := c.Charter(); note.Charter != nil && believed != nil && !note.Charter.SharesRoots(believed) {
		return Unproven, fmt.Errorf("%w: %w", ErrBadNote, format.ErrRivalRoots)
	}
	// The later history holds the other device's seal, and that was ordered only
	// after a check that all its device had finished lies on the same history.
	if !isLater && mine.Sealed && theirs.Sealed && holdsSeals(mine, theirs) {
		return Consistent, nil
	}
	return Unproven, nil
}

// Inspect looks at a note from anybody, and changes nothing. isElsewhere says that nodes have signed another history for it.
// isNews says that its head counts, and has a policy that the client has not had: its author may be a colleague whom only that one knows.
func (c *Client) Inspect(fs format.Hash, note *Note) (isElsewhere, isNews bool) {
	trial := *c
	trial.PendingNotes = nil
	verdict, err := trial.Compare(fs, note)
	if errors.Is(err, ErrCutOff) {
		_, isOwn, _ := c.admit(note) // or a key that a resume has dropped could show that for ever
		return isOwn, false
	}
	isItsPolicy := func(v state.Version) bool { return v.Hash == note.Head.Header.Policy }
	return verdict == Forked, len(trial.PendingNotes) > 0 && c.Policy != nil && !slices.ContainsFunc(c.Policy.Versions, isItsPolicy)
}

func forkAlarm(x *HeadConflict) *Alarm {
	if x[0].Generation != x[1].Generation {
		return &Alarm{Reason: "a colleague's note shows that an administrator has gone on from another branch of the history than this device's", Evidence: Evidence{HeadConflict: x}}
	}
	return &Alarm{Reason: "the servers have shown this device and another one different histories: they have forked the file system", Evidence: Evidence{HeadConflict: x}}
}
