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

	// Receipt is the author's largest, and Window leads to Head. Notes from before pins have neither.
	// A window beyond maxNoteWindow is left out, but for an excerpt that answers disputed receipts.
	Receipt *format.Receipt
	Window  *Window
	// Roster is that of Head, once there has been a resume. It is for readers of an earlier generation.
	Roster format.Roster
	// Trail, unless nil, leads to Head. It is for readers with a shorter history and no pin.
	Trail *Trail

	Signature format.Signature

	// Charter is that of the head's policy, if it has one. Only its root keys sign it.
	Charter *format.Charter
}

// maxNoteWindow is the most bytes of a window that a note carries. Servers choose how many pins they keep, and a note that
// nobody takes would hide their fork. Without the window, whoever has the longer history still judges the other's receipt.
const maxNoteWindow = format.MaxNote / 8

func (w *Window) fitsNote() bool {
	return w.Tally.Pins.Len()*len(format.Hash{}) <= maxNoteWindow && len(codec.Encode(w)) <= maxNoteWindow
}

// maxNoteExcerpt has room for the most summaries that a window can have.
const maxNoteExcerpt = maxNoteWindow * 3 / 2

// forNote returns as much of the window as a note carries, or nil.
func (w *Window) forNote(disputed []uint64) *Window {
	if w == nil || w.fitsNote() {
		return w
	}
	if part := w.excerpt(disputed); len(disputed) > 0 && len(codec.Encode(part)) <= maxNoteExcerpt {
		return part
	}
	return nil
}

func (n *Note) omitsWindow() bool { return n.Window == nil && (n.Receipt != nil || len(n.Roster) > 0) }

func (n *Note) body(c *codec.Coder) {
	n.FS.Code(c)
	n.Author.Code(c)
	n.Head.Code(c)
	n.VectorCheckpoint.Code(c)
	hasWindow := n.Window != nil
	omitsWindow := n.omitsWindow()
	hasTrail := n.Trail != nil
	c.Flags(&n.Sealed, &hasWindow, &omitsWindow, &hasTrail)
	codec.Uint(c, &n.Device)
	n.Copy.Code(c)
	n.Copies.Code(c)
	if hasWindow {
		if c.Reading() {
			n.Window = new(Window)
		}
		n.Window.Code(c)
	}
	if hasWindow || omitsWindow {
		codec.Option(c, &n.Receipt)
		n.Roster.Code(c)
	}
	if hasTrail {
		if c.Reading() {
			n.Trail = new(Trail)
		}
		n.Trail.Code(c)
	}
	if omitsWindow != n.omitsWindow() {
		c.Fail("bad note")
	}
}

func (n *Note) Code(c *codec.Coder) {
	n.body(c)
	n.Signature.Code(c)
}

// CodeWhole is Code with the charter, for a note that is given to a colleague.
func (n *Note) CodeWhole(c *codec.Coder) {
	n.Code(c)
	codec.Option(c, &n.Charter)
}

// ReceiptSize returns that of its receipt, or else of its head.
func (n *Note) ReceiptSize() uint64 {
	if n.Receipt == nil {
		return n.Head.Size()
	}
	return n.Receipt.Size()
}

func (n *Note) claim() format.Claim {
	return format.Claim{Domain: format.DomainNote, FS: n.FS, Digest: format.SumOf(format.DomainNote, codec.Func(n.body))}
}

// Note returns the client's note. The caller names the file system, for a
// device that has never met a server has no policy. disputed are the sizes of heads and receipts on other branches,
// whose holders are to find the fork in this note too.
func (c *Client) Note(fs format.Hash, disputed ...uint64) *Note {
	n := c.wholeNote(fs)
	if n.Head.Size() > 1 {
		n.Trail = c.trailOfNote(disputed)
	}
	n.Window = n.Window.forNote(disputed)
	n.Signature = c.Key.Sign(n.claim())
	return n
}

// wholeNote returns the body of the client's note, with a window of any size.
func (c *Client) wholeNote(fs format.Hash) *Note {
	n := c.headNote(fs)
	n.Sealed = c.Sealed() && c.Job == nil // no vector counts a job's seals
	n.Device = c.Device
	n.Copy = c.Copy
	n.Copies = c.tableOfNote()
	hasWindow := c.Window.End() >= c.Size() // a job has none before its first reply
	if n.Head.Header.Pinning && hasWindow {
		n.Receipt = c.Receipt
		n.Window = &Window{Before: c.Window.Before, Header: c.Window.Header, Tally: c.Window.Tally, Leaves: c.Window.Leaves}
		if n.Head.Generation > 0 {
			n.Roster = format.RosterOf(c.Policy.Devices)
		}
	}
	switch {
	case c.VectorCheckpoint.Generation != c.Head.Generation:
		n.Sealed = false // vectors of different generations say nothing of each other
	case c.OldVector != nil && c.OldVector.Generation == c.Head.Generation && c.VectorCheckpoint.Header.Pinning:
		n.VectorCheckpoint = *c.OldVector
		n.Sealed = false // the table of copies is not that vector's
	case c.VectorCheckpoint.Header.Number > 0:
		n.VectorCheckpoint = c.VectorCheckpoint
	}
	return n
}

// HeadNote returns a note with only the head and the charter, which says nothing of who has done what.
func (c *Client) HeadNote(fs format.Hash) *Note {
	n := c.headNote(fs)
	n.Signature = c.Key.Sign(n.claim())
	return n
}

func (c *Client) headNote(fs format.Hash) *Note {
	n := &Note{FS: fs, Author: c.Key.Public()}
	if c.Newest().Size() > 1 {
		n.Head = *c.Newest()
	}
	if c.Policy != nil {
		n.Charter = c.Policy.Charter
	}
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
	if s.Size() > n.Head.Header.Number+1 || s.Size() > 1 && (s.Generation != n.Head.Generation || !s.Header.HasVector(s.Vector)) {
		return fmt.Errorf("%w: its vector does not belong to its head", ErrBadNote)
	}
	if n.Window != nil && (n.Head.Size() == 1 || !n.Window.leadsTo(n.Head.Head())) {
		return fmt.Errorf("%w: its tally does not belong to its head", ErrBadNote)
	}
	if r := n.Receipt; r != nil && (!r.HasTicket() || r.Size() > n.Head.Size() || r.Generation > n.Head.Generation) {
		return fmt.Errorf("%w: its receipt does not belong to its head", ErrBadNote)
	}
	if len(n.Roster) > 0 && (n.Head.Size() == 1 || n.Roster.HashAfter(format.Hash{}) != n.Head.Header.Roster) {
		return fmt.Errorf("%w: its roster does not belong to its head", ErrBadNote)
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
			return &HeadConflict{{Checkpoint: *c.SignedHead()}, {Checkpoint: *other}}
		}
	}
	return nil
}

// findEvidence returns what shows two notes to be of different histories, or nil, and whether the other's author is sure to find that too.
func (c *Client) findEvidence(mine, theirs *Note) (e *Evidence, isMutual bool) {
	if x := findConflict(mine, theirs); x != nil {
		return &Evidence{HeadConflict: x}, true
	}
	if x := findPinConflict(mine, theirs); x != nil {
		return &Evidence{PinConflict: x}, x.Window.fitsNote()
	}
	if x := findSeenConflict(mine, theirs); x != nil {
		return &Evidence{SeenConflict: x}, true
	}
	if x := cmp.Or(c.findPolicyConflict(theirs), c.findRosterConflict(theirs)); x != nil {
		return &Evidence{HeadConflict: x}, false
	}
	return nil, false
}

// Compare judges another device's note with no help from a server, and makes it a floor. Both
// sides reach the same verdict, unless only the policy of one of them shows the fork, or a window or trail that its note leaves out.
//
// Forked comes with an *Alarm, or else with ErrCutOff. The root keys have then chosen this device's history
// over the author's, so it is for the author alone to stop. But he cannot see that in a note, and must be told.
func (c *Client) Compare(fs format.Hash, note *Note) (Verdict, error) {
	return c.compare(fs, note, c.Charter())
}

// CompareTrusted is Compare, but takes the note's root keys on its author's word, for this verdict alone. The author can thus raise the alarm.
func (c *Client) CompareTrusted(fs format.Hash, note *Note) (Verdict, error) {
	return c.compare(fs, note, note.Charter)
}

// compare counts the nodes of any charter that has the root keys of trusted.
func (c *Client) compare(fs format.Hash, note *Note, trusted *format.Charter) (Verdict, error) {
	if err := note.check(fs); err != nil {
		return Unproven, err
	}
	theirs, isOwn, err := c.admit(note, trusted)
	if err != nil {
		return Unproven, err
	}
	mine := c.wholeNote(fs)
	conflict, isMutual := c.findEvidence(mine, theirs)
	mustBeTold := conflict != nil && !isMutual // a trail also rules out each note that an honest restore has cut off
	split, byTrail := c.followTrail(mine, theirs)
	if conflict == nil && split != nil {
		conflict = &Evidence{Split: split}
	}
	switch isStale := c.isStale(&theirs.Head) && c.beganUnder(trusted); {
	case isStale && conflict == nil:
		return Unproven, ErrStaleNote
	case isStale && mustBeTold:
		return Forked, ErrCutOff
	case isStale:
		return Unproven, ErrCutOff
	}
	isLater := mine.Head.Header.Number > 0 && theirs.Head.Generation > mine.Head.Generation
	if conflict == nil || isLater { // a later one binds even the device that recovers from this alarm
		c.addFloor(theirs, isOwn)
	}
	if conflict != nil {
		alarm := c.forkAlarm(*conflict)
		alarm.Charter = theirs.Charter
		return Forked, alarm
	}
	if believed := c.Charter(); note.Charter != nil && believed != nil && !note.Charter.SharesRoots(believed) {
		return Unproven, fmt.Errorf("%w: %w", ErrBadNote, format.ErrRivalRoots)
	}
	// A seal was ordered only after a check that all its device had finished lies on the same history.
	bySeals := holdsSeals(mine, theirs) || holdsSeals(theirs, mine)
	byPins := mine.holdsReceipt(theirs) || theirs.holdsReceipt(mine)
	// A window that was left out may rule out this client's receipt, and its author would then be told Forked.
	isWhole := !note.omitsWindow() && (note.Window == nil || !note.Window.isExcerpt())
	if !isLater && isWhole && (bySeals || byPins || byTrail) {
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
		_, isOwn, _ := c.admit(note, c.Charter()) // or a key that a resume has dropped could show that for ever
		return isOwn, false
	}
	isItsPolicy := func(v state.Version) bool { return v.Hash == note.Head.Header.Policy }
	return verdict == Forked, len(trial.PendingNotes) > 0 && c.Policy != nil && !slices.ContainsFunc(c.Policy.Versions, isItsPolicy)
}

func (c *Client) forkAlarm(e Evidence) *Alarm {
	reason := "the servers have shown this device and another one different histories: they have forked the file system"
	if one, other := e.Branches(); max(one.Generation, other.Generation) > c.Newest().Generation {
		reason = "a colleague's note shows that an administrator has gone on from another branch of the history than this device's"
	} else if e.PinConflict != nil && e.PinConflict.isAbsence() {
		reason += ", or dropped the pin that would show whether they have"
	}
	return &Alarm{Reason: reason, Evidence: e}
}
