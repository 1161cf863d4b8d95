package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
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

	// Admissions let a reader on another branch tell that nodes signed the heads: see
	// admission.go. Each has its own signature.
	Admissions []format.Amendment
	// Resumption does the same for the amendment that began the head's generation. A floor
	// of a later generation keeps both here, for a device that recovers: see Binding.
	Resumption []format.Amendment
	// Endorsements are earlier heads, newest first, for a reader who does not believe the admissions: see endorsement.go.
	Endorsements []VectorCheckpoint
	// Lineage, if not empty, leads to the policies of the head and the endorsements: see lineage.go.
	Lineage []format.Amendment
	// Certificates lead from a founding node to the signers of the heads: see certificate.go.
	Certificates []format.Certificate
	// KnownNodes stands in for a lineage that is too long to send: see Client.KnownNodes.
	KnownNodes []format.PublicKey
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

// CodeWhole is Code with the admissions, for a note that is given to a colleague.
func (n *Note) CodeWhole(c *codec.Coder) {
	n.Code(c)
	codec.List(c, &n.Admissions, format.MaxDevices)
	lengths := []int{len(n.Resumption), len(n.Endorsements), len(n.Lineage), len(n.Certificates), len(n.KnownNodes)}
	goesOnTo := func(list int) bool { return c.More(slices.Max(lengths[list:]) > 0) }
	if goesOnTo(0) {
		codec.List(c, &n.Resumption, format.MaxDevices)
	}
	if goesOnTo(1) {
		n.codeEndorsements(c)
	}
	if goesOnTo(2) {
		codec.List(c, &n.Lineage, format.MaxDevices)
	}
	if goesOnTo(3) {
		codec.List(c, &n.Certificates, format.MaxNodes)
	}
	if goesOnTo(4) {
		codec.List(c, &n.KnownNodes, format.MaxNodes)
	}
}

// maxCounters is how many the vectors of a note's endorsements can have before a reader skips the rest.
// A few bytes can stand for a million zeros. All of a team of 4,000 devices and 1,024 nodes fit.
const maxCounters = 8 << 20

func (n *Note) codeEndorsements(c *codec.Coder) {
	counters := 0
	codec.Each(c, &n.Endorsements, format.MaxNodes, func(c *codec.Coder, s *VectorCheckpoint) {
		if c.Reading() && counters > maxCounters {
			s.Checkpoint.Code(c)
			c.Bytes(new([]byte), format.MaxDelta)
			return
		}
		s.Code(c)
		counters += len(s.Vector)
	})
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
	n.Endorsements = c.endorsementsOf(n)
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
	ErrUnknownNode = fmt.Errorf("%w: it names a node that this device has not heard of, and no administrator whom it knows has admitted that node", ErrBadNote)
	ErrStaleNote   = fmt.Errorf("%w: it is of another generation of the history, an earlier one, so its author must compare with a note of this device", ErrBadNote)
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

// checkSigners makes sure that some of the given nodes signed a note's heads. Two
// branches may have given one number to different nodes.
func (n *Note) checkSigners(nodes []format.Node) error {
	for _, p := range []*format.Checkpoint{&n.Head, &n.VectorCheckpoint.Checkpoint} {
		named := func(node format.Node) bool { return node.ID == p.Node }
		signed := func(node format.Node) bool {
			return named(node) && node.Key.Signed(p.Head().Claim(n.FS, p.Generation), p.Signature)
		}
		switch {
		case p.Header.Number == 0:
		case !slices.ContainsFunc(nodes, named):
			return ErrUnknownNode
		case !slices.ContainsFunc(nodes, signed):
			return fmt.Errorf("%w: it holds a head that no node signed", ErrBadNote)
		}
	}
	return nil
}

// renumbered returns the note with the numbers that its signers have among some nodes. Another
// branch may have given a node another number, and no node's signature covers that.
func (n *Note) renumbered(nodes []format.Node) *Note {
	if n.checkSigners(nodes) == nil {
		return n
	}
	renumbered := *n
	for _, p := range []*format.Checkpoint{&renumbered.Head, &renumbered.VectorCheckpoint.Checkpoint} {
		claim := p.Head().Claim(n.FS, p.Generation)
		signer := slices.IndexFunc(nodes, func(node format.Node) bool { return node.Key.Signed(claim, p.Signature) })
		if signer >= 0 {
			p.Node = nodes[signer].ID
		}
	}
	return &renumbered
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

// Compare judges another device's note with no help from a server, and makes
// it a floor. Forked comes with an *Alarm. Both sides reach the same verdict, unless
// only the amendments that one of them holds show the fork.
func (c *Client) Compare(fs format.Hash, nodes []format.Node, theirs *Note) (Verdict, error) {
	if err := theirs.check(fs); err != nil {
		return Unproven, err
	}
	mine := c.Note(fs)
	theirs = theirs.renumbered(nodes)
	l := newLineage(theirs.Lineage)
	knownSigners := theirs.checkSigners(nodes) == nil
	if !knownSigners && !c.isRefusedInTurn(theirs, nodes, l) {
		believed := slices.Concat(nodes, c.admitted(nobody, theirs.Admissions).nodes)
		err := theirs.checkSigners(slices.Concat(nodes, c.admitted(theirs.Author, theirs.Admissions).nodes))
		certified := theirs.isCertified(believed)
		if err != nil && (len(theirs.Endorsements) == 0 && !certified || c.Policy == nil || c.Invited != nil) {
			return Unproven, err
		}
		if err != nil || theirs.checkSigners(believed) != nil && !c.believesFormerKeys() {
			verdict, err := c.compareEndorsements(mine, theirs, believed, l)
			if verdict == Forked || !certified && !theirs.isEndorsed(believed, l) {
				return verdict, err
			}
		}
	}
	bothWorked := mine.Head.Header.Number > 0 && theirs.Head.Header.Number > 0
	stale := bothWorked && theirs.Head.Generation < mine.Head.Generation
	if stale && !c.lacksEndorsement() && !c.wouldBeRefused(theirs, l) {
		return Unproven, ErrStaleNote
	}
	if bothWorked && theirs.Head.Generation > mine.Head.Generation {
		c.addFloor(theirs) // even if it raises an alarm, for it binds the device that recovers from that
	}
	if x := cmp.Or(findConflict(mine, theirs), c.findPolicyConflict(theirs), c.lineageClash(&theirs.Head, l)); x != nil {
		return Forked, forkAlarm(x)
	}
	if stale && !c.hadPolicy(theirs.Head.Header.Policy) {
		// This history has had all its policies of that generation. No floor can wait for proof, and a vector can be made up.
		return Forked, forkAlarm(&HeadConflict{{Checkpoint: c.Head}, {Checkpoint: theirs.Head}})
	}
	if stale {
		return Unproven, ErrStaleNote
	}
	c.addFloor(theirs)
	if !knownSigners || bothWorked && theirs.Head.Generation > mine.Head.Generation {
		return Unproven, nil // its policy is not this device's, so only the floor can tell
	}
	// The later history holds the other device's seal, and that was ordered only
	// after a check that all its device had finished lies on the same history.
	if mine.Sealed && theirs.Sealed && holdsSeals(mine, theirs) {
		return Consistent, nil
	}
	return Unproven, nil
}

// manyFloors is how many notes can wait for a server's proof before any makes room for another.
const manyFloors = 256

// addFloor never refuses a note. But once many wait, each run of a home keeps only two: its
// first, and the one with the longest history, which extends those between. An author can name
// any run, so those of one who alone has that many count as a single run.
func (c *Client) addFloor(theirs *Note) {
	floor := *theirs
	floor.Copies = nil
	floor.Admissions = nil
	floor.Endorsements = nil
	floor.Lineage = nil
	floor.Certificates = nil
	floor.KnownNodes = nil
	floor.Resumption = nil
	if floor.Head.Generation > c.Head.Generation {
		floor.Resumption = c.believedResumption(theirs)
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
	repeats := func(f Note) bool { return f.Signature == floor.Signature && len(f.Resumption) >= len(floor.Resumption) }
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

func forkAlarm(x *HeadConflict) *Alarm {
	if x[0].Generation != x[1].Generation {
		return &Alarm{Reason: "a colleague's note shows that an administrator has gone on from another branch of the history than this device's", Evidence: Evidence{HeadConflict: x}}
	}
	return &Alarm{Reason: "the servers have shown this device and another one different histories: they have forked the file system", Evidence: Evidence{HeadConflict: x}}
}

// believedResumption returns as much of a note's resumption and admissions as is believed and needed.
func (c *Client) believedResumption(n *Note) []format.Amendment {
	believed := n.Resumption[:c.admitted(n.Author, n.Resumption).followed]
	admissions := n.Admissions[:c.admitted(n.Author, n.Admissions).followed]
	genesis := make([]format.Amendment, 1) // only its place matters
	ofGeneration := AdmissionsOfGeneration(slices.Concat(genesis, believed), n.Head.Generation)
	ofSigners := AdmissionsOfNote(slices.Concat(genesis, admissions), &Note{Head: n.Head, VectorCheckpoint: n.VectorCheckpoint})
	return JoinAdmissions(ofGeneration, ofSigners)
}

// Binding returns those of its predecessor's floors that a recovered device must pass. A node
// can sign a head of any generation, so each must show that an administrator has begun its own, and admitted its signers.
// That is judged by the new policy, so a note that rests on a revoked key lapses once its author is revoked.
func (c *Client) Binding(floors []Note) []Note {
	return slices.DeleteFunc(slices.Clone(floors), func(n Note) bool {
		shown := c.admitted(n.Author, n.Resumption)
		nodes := slices.Concat(c.Policy.Nodes, shown.nodes)
		isBegun := n.Head.Generation <= shown.generation
		return n.Head.Generation < c.Head.Generation || !isBegun || n.renumbered(nodes).checkSigners(nodes) != nil
	})
}

// DropStalePendingNote removes the first floor if an administrator has since chosen
// a head to go on from, and reports whether it did.
func (c *Client) DropStalePendingNote() bool {
	stale := c.PendingNotes[0].Head.Generation < c.Head.Generation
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
	if p.Size > c.VectorCheckpoint.Size() || !p.Of(head.Head()) {
		return badProof("a colleague's head is not shown to be in the history")
	}
	if p.Head() != floor.Head.Head() {
		return c.CheckDivergence(&floor.Head, &proof.Divergence{Head: *head, Consistency: p})
	}
	if x := (&HeadConflict{floor.VectorCheckpoint, c.VectorCheckpoint}); x.holds() {
		return forkAlarm(x)
	}
	if x := c.findPolicyConflict(floor); x != nil {
		return forkAlarm(x)
	}
	c.PendingNotes = c.PendingNotes[1:]
	return nil
}
