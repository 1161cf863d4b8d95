package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// updateCopyTable brings the table of copies from the old standing to the head,
// whose vector is given.
func (k *check) updateCopyTable(vector format.Vector) error {
	from := k.VectorCheckpoint.Vector.At(format.DeclarationsSlot)
	to := vector.At(format.DeclarationsSlot)
	if from == to {
		return nil
	}
	s, err := k.openHead()
	if err != nil {
		return err
	}
	var w merkle.Walk
	k.Copies = s.Copies(&w)
	if w.Err() != nil {
		return badProof("the vector counts declarations that the reply does not show")
	}
	return nil
}

// openHead returns as much of the new head's registry as the reply shows.
func (k *check) openHead() (*state.State, error) {
	return openState(k.parser, &proof.Witness{Registry: k.reply.HeadRegistry}, &k.Head.Header, k.Policy)
}

// undeclared counts the structures that were no declarations. Like a counter, it never falls along
// one history. In a small team only the first structure of a copied home raises it. So it shows the
// fork of a copy, even if the original has since used the same counters on the other branch.
func undeclared(v format.Vector) int64 {
	count := -int64(v.At(format.DeclarationsSlot))
	for slot, counter := range v.All() {
		if slot > format.DeclarationsSlot {
			count += int64(counter)
		}
	}
	return count
}

// theAuthor is a number that no device has. In a note's table, it marks the author's own structures.
const theAuthor format.DeviceID = format.MaxDevices

// tableOfNote returns the table of copies, then the client's latest structure with a result, and
// then the pending ones. A history that holds any of those holds all its acknowledged seals.
func (c *Client) tableOfNote() format.CopyTable {
	table := append(slices.Clone(c.Copies), format.Declaration{Device: theAuthor, Copy: format.CopyIDOf(c.Last)})
	for _, op := range c.Pending {
		table = append(table, format.Declaration{Device: theAuthor, Copy: format.CopyIDOf(op.Hash)})
	}
	return table
}

// holdsSeals reports whether the later note's history holds the very structures that sealed the earlier note, and
// so all that its author has finished. A counter cannot show that: on another branch it may have been used by a
// copy of the home, by the same process after a rollback, or by another device with that number.
func holdsSeals(late, early *Note) bool {
	size := early.VectorCheckpoint.Size()
	isAccountable := late.Sealed || late.Receipt != nil // a read from before pins may rest on a false head until it is sealed
	if !early.Sealed || !isAccountable || size > late.VectorCheckpoint.Size() {
		return false
	}
	if size == 1 || size == late.VectorCheckpoint.Size() {
		return true // it stands at the genesis, or at the same head
	}
	isHeld := func(d format.Declaration) bool {
		return d.Device == theAuthor && state.HoldsCounter(late.Copies, early.Device, d.Copy)
	}
	return state.CountsDeclarations(late.VectorCheckpoint.Vector) && slices.ContainsFunc(early.Copies, isHeld)
}

// signedByThisDevice takes all the jobs in a slot for copies of one home.
func (k *check) signedByThisDevice(s *format.Structure, h format.Hash) bool {
	if k.Job != nil {
		return s.Device == k.Device && k.Policy.Signed(s)
	}
	return s.Device == k.Device && k.Key.Public().Signed(format.StructureClaim(k.Policy.FS, h), s.Signature)
}

// adopt goes on from a structure that another copy of this device signed.
func (k *check) adopt(latest *format.Structure) error {
	s, err := k.openHead()
	if err != nil {
		return err
	}
	var w merkle.Walk
	h := s.Device(&w, k.Device).Last
	switch {
	case w.Err() == nil && k.takesBareCounter(latest):
	case latest.Hash() != h:
		return badProof("a structure said to be this device's latest is not in the state")
	case !k.signedByThisDevice(latest, h):
		return badProof("a structure said to be this device's is not")
	}
	fitsVector := k.Job != nil || latest.Counter == k.VectorCheckpoint.Vector.At(k.Device.Slot())
	if latest.Counter <= k.Settled || !fitsVector {
		return badProof("a structure said to be this device's latest is not")
	}
	if slices.ContainsFunc(k.Pending, func(op *Op) bool { return op.Hash == h }) {
		return badProof("a pending structure was passed off as another's")
	}
	rival := k.reply.Competing
	if rival != nil && !k.historyHolds(rival) {
		return badProof("a structure said to be another copy's is not in the history")
	}
	// Each pending structure names the one before, so all after a dropped one are dropped too.
	unknown := 0
	for unknown < len(k.Pending) && k.Pending[unknown].Counter < latest.Counter && !displaces(rival, k.Pending[unknown]) {
		unknown++
	}
	k.out.CounterTaken = true
	k.out.Unknown = k.Pending[:unknown]
	k.out.Dropped = k.Pending[unknown:]
	k.Pending = nil
	k.Settled = latest.Counter
	k.Last = h
	k.MustDeclare = true
	k.OthersRenamed = k.Size() // nothing shows what the other copy did
	return nil
}

// takesBareCounter reports whether the state's word is enough for a structure that is lost. That needs
// a successor that has signed nothing but seals, since a false counter could otherwise disown an update.
func (k *check) takesBareCounter(latest *format.Structure) bool {
	isMore := func(op *Op) bool { return !op.IsPlainSeal() }
	isBare := latest.Signature == format.Signature{}
	return isBare && k.Trusted != nil && k.IsSuccessor && k.Settled == 0 && !slices.ContainsFunc(k.Pending, isMore)
}

// historyHolds reports whether r is this device's structure, and in the history.
func (k *check) historyHolds(r *proof.Competing) bool {
	h := r.Structure.Hash()
	header := k.acceptedHeader(r.Epoch)
	if header == nil || !k.signedByThisDevice(&r.Structure, h) {
		return false
	}
	return r.Inclusion.Root(format.CountedLeaf(h, r.Structure.Signature, r.Result)) == header.Counted
}

// displaces reports whether op cannot be in a history that holds r: r took its
// counter, or had passed that counter before op was signed.
func displaces(r *proof.Competing, op *Op) bool {
	switch {
	case r == nil:
		return false
	case r.Structure.Counter == op.Counter:
		return r.Structure.Hash() != op.Hash
	}
	return r.Structure.Counter > op.Counter && r.Epoch < op.View.Size
}
