package verify

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// Accepted is what a good reply established.
type Accepted struct {
	Reads []ReadResult
	Saves []SaveResult
	// Files is the part of the new head's tree that answered the reads. It is set by
	// AcceptWith, and lasts until the parser is released or the reply's memory is reused.
	Files *merkle.Node
	// CounterTaken means that another copy of this device's home has used its
	// counter, and nothing is pending any more. Unknown are the first of the
	// structures that were: they may be in the history, and nobody has shown
	// whether. Dropped are the rest, which are not in it and never can be.
	CounterTaken bool
	Unknown      []*Op
	Dropped      []*Op
	// Horizon, if not 0, is the size that the head jumped to because the epochs
	// before it have expired.
	Horizon uint64
	// Vouch, if the client replayed anything, is its word on the new head.
	Vouch *format.Vouch
	// Amendments are the new ones, with their places. An alarm comes with those that
	// were verified before it, since its evidence may need them.
	Amendments []format.Amendment
	// Landmarks are the new heads at which files had changed.
	Landmarks []format.Head
}

// A ReadResult answers a read's queries, at the new head.
type ReadResult struct {
	ID      uint64
	Answers []state.Answer
	Began   uint64 // the size of the history that ends with its first ticket
	// TooLarge means that the queries cost more than a read may, and have no answers.
	TooLarge        bool
	Again           bool // a protected directory's chain needs more links, or is about to grow: ask anew
	NeedsViewProofs bool // the answer holds only once Place has taken all that is now in Owed
}

// A SaveResult is how a counted structure ended.
type SaveResult struct {
	Op     *Op
	Result format.Result
	Epoch  uint64
	Rank   uint32 // orders the structures of one epoch
}

// A check is a reply being verified against a copy of the client's memory.
type check struct {
	Client
	reply           *proof.Reply
	out             Accepted
	history         format.Frontier
	parser          *merkle.Parser
	passedUnvouched bool         // the reply has led through Ahead
	unvouchedState  *state.State // the files at the end of Onward
	scratch         *scratch
}

// scratch is the memory that checks use one after another.
type scratch struct {
	check              check
	history, unvouched [32]format.Hash
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func (k *check) release() {
	room := k.scratch
	*k = check{}
	scratchPool.Put(room)
}

// Accept verifies a reply. If all of it holds, the client moves on. Otherwise
// nothing changes, and the error is an *Alarm or wraps ErrProof. Only an alarm
// and a new policy keep any of the reply's memory.
func (c *Client) Accept(r *proof.Reply) (Accepted, error) {
	parser := merkle.NewParser()
	defer parser.Release()
	accepted, err := c.AcceptWith(parser, r)
	accepted.Files = nil
	return accepted, err
}

// AcceptWith is Accept for a caller that wants Accepted.Files.
func (c *Client) AcceptWith(parser *merkle.Parser, r *proof.Reply) (Accepted, error) {
	room := scratchPool.Get().(*scratch)
	k := &room.check
	*k = check{Client: *c, reply: r, history: c.Head.FrontierIn(room.history[:]), parser: parser, scratch: room}
	defer k.release()
	onward := func() error { return k.followUnvouched(c.Size()) }
	for _, step := range []func() error{k.advance, k.checkInvitation, onward, k.checkSaves, k.checkReads} {
		if err := step(); err != nil {
			return Accepted{Amendments: k.out.Amendments}, err
		}
	}
	for _, read := range k.out.Reads {
		delete(c.reads, read.ID)
	}
	c.DurableState, c.verifier = k.DurableState, k.verifier
	return k.out, nil
}

// advance moves the head, the policy and the vector.
func (k *check) advance() error {
	r, old := k.reply, k.VectorCheckpoint
	generation := k.Head.Generation
	if err := k.jump(); err != nil {
		return err
	}
	vector, vectorHash := old.Vector, old.Header.Vector
	if len(r.Vector) > 0 {
		if r.FullVector {
			vector = nil
		}
		var err error
		if vector, err = vector.Plus(r.Vector); err != nil {
			return badProof(err.Error())
		}
		if vectorHash = vector.Hash(); vectorHash != k.Head.Header.Vector {
			return badProof("the vector does not match the head")
		}
	}
	k.noteJump(vector, vectorHash == k.Head.Header.Vector)
	before, base := k.Head.Before, k.Head.Header
	for i := range r.Epochs {
		if !k.append(&r.Epochs[i].Header) {
			return badProof("an epoch is out of place")
		}
	}
	if len(r.Steps)+len(r.Epochs) > 0 {
		k.Head.Node, k.Head.Signature = r.Node, r.Signature
	}
	if len(r.Epochs) > 0 {
		from := &Replayer{Before: before, Header: base, Policy: k.Policy, Vector: vector, Async: k.Async}
		if err := k.replay(from, vectorHash == base.Vector); err != nil {
			return err
		}
		if vectorHash == base.Vector {
			vector, vectorHash = from.Vector, from.Header.Vector
		}
	}
	if len(r.Steps)+len(r.Epochs) > 0 {
		k.Head.Generation = k.Policy.Settings.Generation
		if !k.signedByChartered(&k.Head) {
			return badProof("no node signed the head")
		}
	}
	if vectorHash != k.Head.Header.Vector {
		// A note holds no standing of an earlier generation than its head, and without one it could not show a fork.
		if old.Header.Number > 0 && k.Head.Generation != generation {
			return badProof("a new generation came without the vector")
		}
		return nil
	}
	if r.FullVector && !vector.Covers(old.Vector) {
		return k.falseState("a device's counter has gone back")
	}
	if !k.countsChains(vector) {
		return k.falseState("the vector leaves out an update to a protected directory")
	}
	if err := k.updateCopyTable(vector); err != nil {
		return err
	}
	k.VectorCheckpoint = VectorCheckpoint{k.Head, vector}
	return nil
}

// append extends the line by the header that comes next.
func (k *check) append(h *format.Header) bool {
	changesFiles := h.Files != k.Head.Header.Files
	k.Head = format.Checkpoint{Before: k.history.Clone(), Header: *h}
	k.extend(&k.history, h)
	if changesFiles {
		k.out.Landmarks = append(k.out.Landmarks, k.history.Head())
	}
	return h.Number == k.Head.Before.Size
}

// jump follows the steps, if enough users vouch for where they lead.
func (k *check) jump() error {
	r := k.reply
	from := k.history.Size
	for i := range r.Steps {
		step := &r.Steps[i]
		if rest, ok := k.history.Extend(step.Header.Number, step.Gap); !ok || len(rest) > 0 {
			return badProof("the new head does not extend the old one")
		}
		if k.Unvouched != nil && step.Header == (format.Header{Number: k.Unvouched.Header.Number}) {
			k.append(&k.Unvouched.Header) // it has expired, and only this client still has it
		} else {
			k.append(&step.Header)
		}
	}
	policy, err := k.Policy.Amend(r.Amendments...)
	if err != nil {
		return badProof(err.Error())
	}
	if policy.Hash != k.Head.Header.Policy {
		return badProof("the policy does not match the head")
	}
	if len(r.Amendments) > 0 && (r.Amendments[0].Position.Epoch < from || policy.LastAmendedIn() >= k.history.Size) {
		return badProof("an amendment is placed outside the epochs that were passed over")
	}
	k.Policy = policy
	k.out.Amendments = slices.Clip(r.Amendments)
	if len(r.Attestations) > 0 {
		return k.jumpToHorizon()
	}
	if len(r.Steps) > 0 && (k.NoVouches || !k.vouched()) {
		return badProof("too few users vouch for the head")
	}
	return nil
}

// vouched reports whether enough distinct users vouch for the line, or for
// histories that extend it. Each must have held this very policy. A voucher with
// another may have jumped here on the word of keys that no longer count.
func (k *check) vouched() bool {
	users, head := make(map[format.UserID]bool, 4), k.history.Head()
	for i := range k.reply.Vouches {
		v := &k.reply.Vouches[i]
		device, root := k.Policy.Device(v.Device), head.Root
		if device == nil || !k.Policy.MayVouch(device.User) {
			return false
		}
		if v.Size != head.Size || len(v.After) > 0 {
			line := k.history.Clone()
			if rest, ok := line.Extend(v.Size, v.After); !ok || len(rest) > 0 {
				return false
			}
			root = line.Head().Root
		}
		if !device.Key.Signed(v.Claim(k.Policy.Hash, root), v.Signature) {
			return false
		}
		users[device.User] = true
	}
	return len(users) >= int(k.Policy.Settings.Vouchers)
}

// replay checks the reply's epochs, and vouches for them.
func (k *check) replay(from *Replayer, haveVector bool) error {
	base := from.Header.Number + 1
	epochs := make([]begunEpoch, len(k.reply.Epochs))
	for i := range epochs {
		epochs[i] = from.begin(&k.reply.Epochs[i])
	}
	for i, epoch := range epochs {
		if len(epoch.Counted) > 0 && !haveVector {
			return badProof("epochs came without the vector")
		}
		if err := from.finish(epoch); err != nil {
			return k.blame(err, from, k.reply.Epochs[i:])
		}
		k.out.Amendments = append(k.out.Amendments, from.amendments...)
		k.noteEpoch(epoch.Header.Number, epoch.Counted)
	}
	k.Policy = from.Policy
	v := &format.Vouch{Device: k.Device, Base: base, Size: k.history.Size}
	v.Signature = k.Key.Sign(v.Claim(k.Policy.Hash, k.history.Head().Root))
	k.out.Vouch = v
	return nil
}

// header returns that of an epoch, if the reply shows it to be in the history.
func (k *check) header(number uint64) *format.Header {
	r := k.reply
	if number == k.Head.Header.Number {
		return &k.Head.Header
	}
	for i := range r.Steps {
		if h := &r.Steps[i].Header; h.Number == number {
			return h
		}
	}
	for i := range r.Epochs {
		if h := &r.Epochs[i].Header; h.Number == number {
			return h
		}
	}
	for i := range r.OldHeaders {
		if p := &r.OldHeaders[i]; p.Header.Number == number && p.In(k.history.Head()) {
			return &p.Header
		}
	}
	return nil
}

func (k *check) checkSaves() error {
	r := k.reply
	if (len(r.Saves) > 0 || r.Latest != nil) && k.VectorCheckpoint.Size() != k.Size() {
		return badProof("an acknowledgement came without the vector")
	}
	for _, save := range r.Saves {
		if len(k.Pending) == 0 || k.Pending[0].Counter != save.Counter {
			return badProof("an acknowledgement is out of turn")
		}
		op, h := k.Pending[0], k.header(save.Epoch)
		if h == nil || save.Inclusion.Root(format.CountedLeaf(op.Hash, op.Signature, save.Result)) != h.Counted {
			return badProof("an acknowledged update is not in the history")
		}
		if k.VectorCheckpoint.Vector.At(k.Device.Slot()) < op.Counter {
			return k.falseState("the vector leaves out an update that its own history holds")
		}
		k.Pending, k.Settled, k.Last = k.Pending[1:], op.Counter, op.Hash
		if op.Declares || len(k.Policy.Devices) > smallTeam { // a copy seals once more, for the table to name it
			k.SealedSize = max(k.SealedSize, op.View.Size)
		}
		if signed, dated := op.Time(); dated {
			k.LastSignedAt = signed
		}
		k.out.Saves = append(k.out.Saves, SaveResult{op, save.Result, save.Epoch, save.Inclusion.Rank()})
	}
	if r.Latest != nil {
		return k.adopt(r.Latest)
	}
	return nil
}

func (k *check) checkReads() error {
	if len(k.reply.Reads) == 0 {
		return nil
	}
	s, err := openState(k.parser, &k.reply.Witness, &k.Head.Header, k.Policy)
	if err != nil {
		return err
	}
	k.out.Files = s.Files
	for _, read := range k.reply.Reads {
		// The ticket did not exist before the read began, so a head that holds
		// it is fresh, or else on a branch that nobody else can ever join.
		op, h := k.reads[read.ID], k.header(read.Epoch)
		quick := slices.IndexFunc(k.reply.Unvouched, func(s proof.Step) bool { return s.Header.Number == read.Epoch })
		if quick >= 0 {
			h = &k.reply.Unvouched[quick].Header
		}
		if op == nil || h == nil || read.Ticket.Root(op.Hash) != h.Tickets {
			return badProof("a read's ticket is not in the history")
		}
		if slices.ContainsFunc(k.out.Reads, func(r ReadResult) bool { return r.ID == read.ID }) {
			return badProof("a read is answered twice")
		}
		if quick >= 0 {
			if err := k.checkUnchanged(s, op); err != nil {
				return err
			}
		}
		found, err := runQueries(s, op.queries())
		if errors.Is(err, state.ErrTooLarge) {
			k.out.Reads = append(k.out.Reads, ReadResult{ID: read.ID, TooLarge: true})
			continue
		}
		if err != nil {
			return err
		}
		result := ReadResult{ID: read.ID, Answers: found, Began: cmp.Or(op.Began, read.Epoch+1)}
		if err := k.followChains(op, &result); err != nil {
			return err
		}
		k.out.Reads = append(k.out.Reads, result)
	}
	return nil
}

// openState returns as much of the state at a header as a witness shows.
func openState(p *merkle.Parser, w *proof.Witness, h *format.Header, policy *state.Policy) (*state.State, error) {
	files, err := p.Parse(w.Files, h.Files)
	if err != nil {
		return nil, badProof(err.Error())
	}
	registry, err := p.Parse(w.Registry, h.Registry)
	if err != nil {
		return nil, badProof(err.Error())
	}
	return &state.State{Files: files, Registry: registry, Policy: policy}, nil
}

func runQueries(s *state.State, queries []format.Query) ([]state.Answer, error) {
	var w merkle.Walk
	found, tooLarge := s.QueryAll(&w, queries)
	if err := w.Err(); err != nil {
		return nil, badProof(err.Error())
	}
	return found, tooLarge
}

// OldState verifies answers about an earlier state, that of the given size in
// the history at head, under the policy of that time. What it finds inside a
// protected directory must still pass Client.OnChain.
func OldState(a *proof.OldState, head format.Head, size uint64, policy *state.Policy, queries []format.Query) ([]state.Answer, error) {
	parser := merkle.NewParser()
	defer parser.Release()
	s, err := openOldState(parser, a, head, size, policy)
	if err != nil {
		return nil, err
	}
	found, err := runQueries(s, queries)
	for i := range found {
		if !leadsToRules(policy, &queries[i], &found[i]) {
			return nil, badProof("a directory that leads to a rule is gone from an old epoch")
		}
	}
	return found, err
}

// OldPolicy returns the version of a file system's policy that has a hash,
// given its amendments from the genesis on.
func OldPolicy(amendments []format.Amendment, fs, h format.Hash) (*state.Policy, error) {
	last := slices.IndexFunc(amendments, func(a format.Amendment) bool { return a.Hash() == h })
	if last < 0 {
		return nil, badProof("no amendment leads to an old epoch's policy")
	}
	memory, err := NewDurableState(fs, &amendments[0])
	if err != nil {
		return nil, err
	}
	p, err := memory.Policy.Amend(amendments[1 : last+1]...)
	if err != nil {
		return nil, badProof(err.Error())
	}
	return p, nil
}
