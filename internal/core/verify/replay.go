package verify

import (
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// ErrFalseEpoch is wrapped by errors that show an epoch's header to be wrong,
// whatever proof might come with it. Whoever signed the header answers for it.
var ErrFalseEpoch = errors.New("the epoch is false")

func falseEpoch(why string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrFalseEpoch, fmt.Sprintf(why, args...))
}

// A Replayer works through epochs from a state that it has reason to accept.
type Replayer struct {
	Before format.Frontier // the history up to Header
	Header format.Header   // of the last epoch accepted
	Policy *state.Policy
	Vector format.Vector // see needsVector
	Tally  format.Tally
	Async  Async

	amendments []format.Amendment // that its epochs have applied

	own    []*Op // that the replaying device has signed, with ownKey
	ownKey format.PublicKey
}

// Async starts a check that can run while its caller goes on, and returns
// what waits for the outcome. With nil, checks run when they are waited for.
type Async func(check func() bool) (wait func() bool)

// signaturesPerCheck is enough to gain from a batch, and few enough to share
// a large epoch's among cores. Beyond maxChecks, the batches grow, which costs less.
// Signatures are a third of the work, so where stretches keep the other cores busy, fewChecks are enough.
const signaturesPerCheck, maxChecks, fewChecks = 24, 12, 3

func (r *Replayer) history() format.Frontier {
	line := r.Before.Clone()
	line.Append(&r.Header)
	return line
}

// needsVector reports whether the replay of an epoch takes the vector: it changes it, or may be the first to hash it in pages.
func (r *Replayer) needsVector(e *proof.Epoch) bool {
	return len(e.Counted) > 0 || e.Header.Pinning && !r.Header.Pinning
}

// Replay checks the next epoch and moves past it. An error wraps ErrProof or
// ErrFalseEpoch, and leaves r as it was.
func (r *Replayer) Replay(e *proof.Epoch) error { return r.replayTogether([]proof.Epoch{*e}) }

// replayAll moves past as many epochs as are right, and returns their number. They are
// tried together, which costs less. Only if that fails must each be judged by itself.
func (r *Replayer) replayAll(epochs []proof.Epoch) (right int, err error) {
	if len(epochs) > 1 && r.replayTogether(epochs) == nil {
		return len(epochs), nil
	}
	for i := range epochs {
		if err := r.replayTogether(epochs[i : i+1]); err != nil {
			return i, err
		}
	}
	return len(epochs), nil
}

// replayTogether moves past all of some epochs, or none. Their signatures, which are most of the work, are checked meanwhile.
func (r *Replayer) replayTogether(epochs []proof.Epoch) error {
	hashed := r.Async.hashAll(epochs)
	count := 0
	for _, e := range hashed {
		count += len(e.Counted) + len(e.Pins.Releases)
	}
	signatures := make([]signature, 0, count)
	for _, e := range hashed {
		for j := range e.Counted {
			s := &e.Counted[j].Structure
			if !r.isOwn(s, e.hashes[j]) {
				signatures = append(signatures, signature{s.Device, s.Job, e.hashes[j], &s.Signature})
			}
		}
		for j := range e.Pins.Releases {
			release := &e.Pins.Releases[j]
			signatures = append(signatures, signature{release.Device, nil, release.Hash(), &release.Signature})
		}
	}
	known, unknown := batchOf(signatures, r.Policy)
	areSigned := r.Async.checkAll(known, len(r.Async.divide(hashed)))
	next := *r
	if err := next.applyEach(hashed); err != nil {
		return err
	}
	// A device's key never changes, but these epochs may have enrolled it.
	if enrolled, _ := batchOf(unknown, next.Policy); !areSigned() || !enrolled.Valid() {
		return falseEpoch("it holds a structure or a release that its device did not sign")
	}
	*r = next
	return nil
}

// isOwn reports whether the replaying device made a structure's signature itself, with the key
// that the policy has for it. A lone user's save then waits for no such check.
func (r *Replayer) isOwn(s *format.Structure, hash format.Hash) bool {
	isSame := func(op *Op) bool { return op.Hash == hash && op.Signature == s.Signature }
	signer := r.Policy.Device(s.Device)
	return signer != nil && signer.Key == r.ownKey && slices.ContainsFunc(r.own, isSame)
}

// apply is all of an epoch's replay but its signatures. hashes are those of its structures.
func (r *Replayer) apply(e *proof.Epoch, hashes []format.Hash) error {
	leaves := make([]format.Hash, len(e.Counted))
	for i := range e.Counted {
		n := &e.Counted[i]
		leaves[i] = format.CountedLeaf(hashes[i], n.Structure.Signature, n.Result)
	}
	line := r.history()
	if e.Header.Number != line.Size || format.NewMerkleList(leaves).Root() != e.Header.Counted || e.Pins.Hash() != e.Header.Releases {
		return badProof("these are not the epoch's structures")
	}
	if err := r.checkViews(e, line); err != nil {
		return err
	}
	parser := merkle.NewParser()
	defer parser.Release()
	before, err := openState(parser, &e.Witness, &r.Header, r.Policy)
	if err != nil {
		return err
	}
	before.Vector = r.Vector
	before.Tally = r.Tally

	walk := parser.Walk()
	epoch := before.Begin(walk, &r.Header, line.Head)
	epoch.Expect(len(e.Counted))
	err = applyAll(epoch, walk, e.Counted, hashes)
	if walk.Err() != nil {
		return badProof(walk.Err().Error())
	}
	if err != nil {
		return err
	}
	header, _ := epoch.EndAs(&e.Header, &e.Pins)
	if !r.needsVector(e) {
		header.Vector = r.Header.Vector
	}
	if header != e.Header {
		return falseEpoch("its structures do not lead to its results and its state")
	}
	r.Before, r.Header, r.Policy, r.Vector = line, e.Header, epoch.Policy, epoch.Vector
	r.Tally = epoch.Tally
	r.amendments = append(slices.Clip(r.amendments), epoch.Amendments...)
	return nil
}

// maxEpochCost is twice what honest nodes let an epoch cost before its last structure. Signatures
// are judged afterwards, so servers alone could otherwise have a replay use up all memory.
const maxEpochCost = 4 << 20

func applyAll(epoch *state.EpochBuilder, walk *merkle.Walk, counted []format.Counted, hashes []format.Hash) error {
	for i := range counted {
		if walk.Cost() > maxEpochCost {
			return badProof("an epoch costs more than any that an honest node makes")
		}
		s := &counted[i].Structure
		if _, err := epoch.Apply(s, hashes[i], counted[i].Result.Status == format.Void); err != nil {
			return falseEpoch("it holds structure %d of %s, but %v", s.Counter, epoch.Policy.DeviceName(s.Device), err)
		}
	}
	return nil
}

// A signature is that of a structure or a release.
type signature struct {
	device format.DeviceID
	job    *format.Job // apply checks the credential
	hash   format.Hash
	bytes  *format.Signature
}

// batchOf returns the signatures of a policy's devices and of jobs as a batch, and the others.
func batchOf(signatures []signature, p *state.Policy) (batch format.SignatureBatch, unknown []signature) {
	batch = make(format.SignatureBatch, 0, len(signatures))
	for _, s := range signatures {
		switch {
		case s.job != nil:
			batch.Add(s.job.Key, format.StructureClaim(p.FS, s.hash), *s.bytes)
		case int(s.device) < len(p.Devices):
			batch.Add(p.Devices[s.device].Key, format.StructureClaim(p.FS, s.hash), *s.bytes)
		default:
			unknown = append(unknown, s)
		}
	}
	return batch, unknown
}

// checkAll starts to check a batch in even parts, and returns what waits for the outcome. Some stretches run beside them.
func (start Async) checkAll(batch format.SignatureBatch, stretches int) func() bool {
	if start == nil || len(batch) == 0 {
		return batch.Valid
	}
	var waits []func() bool
	parts := max(min(len(batch)/signaturesPerCheck, max(maxChecks+1-stretches, fewChecks)), 1)
	for part := range slices.Chunk(batch, (len(batch)+parts-1)/parts) {
		waits = append(waits, start(part.Valid))
	}
	return func() bool { return waitForAll(waits) }
}

func waitForAll(waits []func() bool) bool {
	all := true
	for _, wait := range waits {
		all = wait() && all
	}
	return all
}

// checkViews makes sure that each structure and release was signed on this history. That is
// what keeps forks from merging.
func (r *Replayer) checkViews(e *proof.Epoch, history format.Frontier) error {
	if len(e.Counted)+len(e.Pins.Releases) == 0 {
		return nil
	}
	var line format.Frontier
	span, roots := e.Views, make(map[uint64]format.Hash, len(e.Counted)+1)
	for _, size := range e.ViewSizes() {
		if size > history.Size {
			return falseEpoch("it holds a structure that was signed on a longer history")
		}
		var ok bool
		if span, ok = line.Extend(size, span); !ok {
			return badProof("the views' proof is cut short")
		}
		roots[size] = line.Head().Root
	}
	if len(span) > 0 || roots[history.Size] != history.Head().Root {
		return badProof("the views' proof is of another history")
	}
	for i := range e.Counted {
		if s := &e.Counted[i].Structure; roots[s.View.Size] != s.View.Root {
			return falseEpoch("it holds a structure that %s signed on another history", r.Policy.DeviceName(s.Device))
		}
	}
	for i := range e.Pins.Releases {
		if release := &e.Pins.Releases[i]; roots[release.View.Size] != release.View.Root {
			return falseEpoch("it holds a release that %s signed on another history", r.Policy.DeviceName(release.Device))
		}
	}
	return nil
}

// blame turns a failed replay into an alarm, if the first of the epochs is
// false and a node signed the head that they lead to.
func (k *check) blame(err error, from *Replayer, epochs []proof.Epoch) error {
	if !errors.Is(err, ErrFalseEpoch) {
		return err
	}
	k.Head.Generation = from.Policy.Settings.Generation
	if !signedByNode(&k.Head, from.Policy.FS, from.Policy.Nodes) || !from.Policy.IsChartered(from.Policy.Nodes[k.Head.Node].Key) {
		return badProof(err.Error())
	}
	return from.accuse(err, epochs, nil, &k.Head)
}
