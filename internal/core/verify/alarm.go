package verify

import (
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// An Alarm is signed data that contradicts itself. No honest cluster causes
// one, so it lasts until a person resolves it.
type Alarm struct {
	Reason   string
	Evidence Evidence
	// Amendments, from the genesis on, let anyone check it. The device adds them.
	Amendments []format.Amendment
	// Charter, unless nil, is that of a colleague's head whose signer those may lack.
	Charter *format.Charter
}

func (a *Alarm) Error() string { return a.Reason }

func (a *Alarm) Code(c *codec.Coder) {
	c.String(&a.Reason, 4096)
	a.Evidence.Code(c)
	codec.List(c, &a.Amendments, format.MaxDevices)
	if c.More(a.Charter != nil) {
		codec.Option(c, &a.Charter)
		c.SkipRest() // earlier releases added the amendments behind a first charter
	}
}

// Evidence has one of its fields set. FalseState may also stand beside another that was found later.
type Evidence struct {
	Split        *Split
	HeadConflict *HeadConflict
	PinConflict  *PinConflict
	SeenConflict *SeenConflict
	FalseEpoch   *FalseEpoch
	// FalseState is a vouched head whose state cannot be right, or a receipt that extends one. A replay of
	// its history finds the false epoch, and who vouched for it.
	FalseState *format.Checkpoint
}

func (e *Evidence) Code(c *codec.Coder) {
	hasPins := e.PinConflict != nil
	if c.Mark(&hasPins); hasPins {
		if c.Reading() {
			e.PinConflict = new(PinConflict)
		}
		e.PinConflict.Code(c)
	}
	codec.Option(c, &e.Split)
	hasSeen := e.SeenConflict != nil
	c.Mark(&hasSeen)
	if hasSeen {
		if c.Reading() {
			e.SeenConflict = new(SeenConflict)
		}
		e.SeenConflict.Code(c)
	}
	codec.Option(c, &e.HeadConflict)
	codec.Option(c, &e.FalseEpoch)
	codec.Option(c, &e.FalseState)
}

// Branches returns the two signed heads that the evidence sets against each other, or nil if it is not of a fork.
func (e *Evidence) Branches() (one, other *format.Checkpoint) {
	switch {
	case e.Split != nil:
		return &e.Split.Head, &e.Split.From.Head
	case e.HeadConflict != nil:
		return &e.HeadConflict[0].Checkpoint, &e.HeadConflict[1].Checkpoint
	case e.PinConflict != nil:
		return &e.PinConflict.Receipt.Checkpoint, &e.PinConflict.Head
	case e.SeenConflict != nil:
		return &e.SeenConflict[0].Head, &e.SeenConflict[1].Head
	}
	return nil, nil
}

// A Split is a signed head, and a signed history that it is no part of.
type Split struct {
	Head format.Checkpoint
	From proof.Divergence
}

func (s *Split) Code(c *codec.Coder) {
	s.Head.Code(c)
	s.From.Code(c)
}

func (s *Split) holds() bool {
	lost, d, other := s.Head.Head(), &s.From, s.From.Head.Head()
	if d.Consistency != nil {
		return d.Consistency.Size == lost.Size && d.Consistency.Head() != lost && d.Consistency.Of(other)
	}
	return d.Probed != nil && d.Probed.Header.Number < lost.Size && d.Probed.In(other) &&
		d.Ticket.Root(lost.Probe()) == d.Probed.Header.Tickets
}

// HeadConflict is two signed heads that cannot be on one history: they are of one
// size and differ, the generation, a counter or undeclared is higher in the earlier, only the earlier has pins, or the policy of the first
// rules out that of the second. A vector may be left out where it is not needed.
type HeadConflict [2]VectorCheckpoint

func (x *HeadConflict) Code(c *codec.Coder) {
	x[0].Code(c)
	x[1].Code(c)
}

func (x *HeadConflict) holds() bool {
	early, late := &x[0], &x[1]
	if early.Size() > late.Size() {
		early, late = late, early
	}
	if early.Size() == late.Size() {
		return early.Head() != late.Head()
	}
	if early.Generation > late.Generation || early.Header.Pinning && !late.Header.Pinning {
		return true
	}
	fell := !late.Vector.Covers(early.Vector) || undeclared(late.Vector) < undeclared(early.Vector)
	return fell && early.Header.HasVector(early.Vector) && late.Header.HasVector(late.Vector)
}

// proves is holds for someone who can look up policies by their hashes.
func (x *HeadConflict) proves(policies func(format.Hash) *state.Policy) bool {
	if x.holds() {
		return true
	}
	p := policies(x[0].Header.Policy)
	return p != nil && rulesOut(p, &x[0].Header, &x[1].Header)
}

// rulesOut reports whether p, the policy of one header, shows another header to
// be of a different history. An earlier header must have the version of its
// time, and a later one cannot have a version that p has replaced.
func rulesOut(p *state.Policy, own, other *format.Header) bool {
	if other.Number <= own.Number {
		return !p.MatchesHeader(other)
	}
	return slices.ContainsFunc(p.Versions[:p.Number], func(v state.Version) bool { return v.Hash == other.Policy })
}

// A FalseEpoch is an epoch that fails its replay, in a signed history.
type FalseEpoch struct {
	Before  format.Frontier    // the history up to Base
	Base    format.Header      // of the epoch before
	Vector  format.VectorDelta // its vector
	Tally   format.Tally       // and its tally
	Epoch   proof.Epoch
	Later   []format.Header // from there towards the signed head
	After   []format.Hash   // the rest of the way
	Signed  format.Checkpoint
	Vouches []proof.VouchProof // that an audit found: see Backed
}

func (f *FalseEpoch) Code(c *codec.Coder) {
	f.Before.Code(c)
	f.Base.Code(c)
	c.Bytes((*[]byte)(&f.Vector), format.MaxDelta)
	f.Tally.CodeAt(c, &f.Base)
	f.Epoch.Code(c)
	codec.List(c, &f.Later, proof.MaxEpochs)
	format.CodeConsistencyProof(c, &f.After)
	f.Signed.Code(c)
	codec.List(c, &f.Vouches, format.MaxVouchers)
}

func (f *FalseEpoch) holds(p *state.Policy) bool {
	vector, err := format.Vector{}.Plus(f.Vector)
	r := Replayer{Before: f.Before, Header: f.Base, Policy: p, Vector: vector, Tally: f.Tally}
	hasState := f.Base.HasTally(f.Tally) && (!r.needsVector(&f.Epoch) || f.Base.HasVector(vector))
	if p == nil || err != nil || !hasState {
		return false
	}
	line := f.History()
	for i := range f.Later {
		line.Append(&f.Later[i])
	}
	return line.Reaches(f.Signed.Head(), f.After) && errors.Is(r.Replay(&f.Epoch), ErrFalseEpoch)
}

func (c *Client) falseState(reason string) error {
	head := *c.SignedHead()
	return &Alarm{Reason: reason + ", so the servers and the users who vouched have made up a state", Evidence: Evidence{FalseState: &head}}
}

// CheckDivergence judges a node's claim that a head, the client's own or a floor, is
// not in its history. It returns an *Alarm or an error that wraps ErrProof.
func (c *Client) CheckDivergence(lost *format.Checkpoint, d *proof.Divergence) error {
	split := &Split{*lost, *d}
	if !split.holds() || !c.signedByChartered(&d.Head, d.Head.Head()) {
		return badProof("a node denies a head that was signed earlier, and proves nothing")
	}
	whose := "a colleague's"
	if lost.Head() == c.Newest().Head() {
		whose = "this device's"
	}
	reason := fmt.Sprintf("the servers signed a history of %d epochs, and now show a different one: they have forked it or rewritten it", lost.Size())
	switch {
	case d.Head.Generation > lost.Generation:
		reason = "the servers say that an administrator has gone on from another branch of the history than " + whose
	case d.Consistency == nil: // the probe proves the size before its own epoch, and the head may have grown since
		reason = fmt.Sprintf("the servers signed a history of %d epochs, and later had only %d: they have rolled it back or forked it", lost.Size(), d.Probed.Header.Number)
	}
	return &Alarm{Reason: reason, Evidence: Evidence{Split: split}}
}

// Check says whether evidence proves that nodes of a file system lied, and
// returns them. It needs only what is public: the newest policy, and a
// way to find an earlier one by its hash.
func (e *Evidence) Check(policies func(hash format.Hash) *state.Policy, newest *state.Policy) ([]format.NodeID, error) {
	var heads []*format.Checkpoint
	switch {
	case e.Split != nil && e.Split.holds():
		heads = append(heads, &e.Split.Head, &e.Split.From.Head)
	case e.HeadConflict != nil && e.HeadConflict.proves(policies):
		heads = append(heads, &e.HeadConflict[0].Checkpoint, &e.HeadConflict[1].Checkpoint)
	case e.PinConflict != nil && e.PinConflict.holds():
		heads = append(heads, &e.PinConflict.Receipt.Checkpoint, &e.PinConflict.Head)
	case e.SeenConflict != nil && e.SeenConflict.holds():
		heads = append(heads, &e.SeenConflict[0].Head, &e.SeenConflict[1].Head)
	case e.FalseEpoch != nil && e.FalseEpoch.holds(policies(e.FalseEpoch.Base.Policy)):
		heads = append(heads, &e.FalseEpoch.Signed)
	case e.FalseState != nil:
		return nil, errors.New("this evidence names a false state, which only an audit of the history can confirm")
	default:
		return nil, errors.New("the evidence shows no contradiction")
	}
	first, last := heads[0].Generation, heads[len(heads)-1].Generation
	if first != last && max(first, last) <= newest.Settings.Generation {
		return nil, errors.New("the heads are of different generations, which an administrator allowed")
	}
	var liars []format.NodeID
	for _, h := range heads {
		signed := *h
		if !renumber(&signed, newest.FS, newest.Nodes) {
			return nil, errors.New("the evidence holds a head that no node signed")
		}
		liars = append(liars, signed.Node)
	}
	return liars, nil
}
