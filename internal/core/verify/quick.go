package verify

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
)

// A quick read waits for no vouch. Its answer comes from the accepted head, so it
// is as true as any. What makes it fresh is a newer head, which holds its ticket
// and whose tree gives the same answer.
//
// Nobody has vouched for that newer head, Ahead. But the client holds the
// servers to it: every later head must extend it, and so must the view of the
// client's next seal. If its tree was made up to hide an update, no replay will
// ever pass it, and the client is on a fork that cannot even be sealed.

// Newest returns the head that every later one must extend.
func (p *Progress) Newest() *format.Checkpoint {
	if p.Unvouched != nil {
		return p.Unvouched
	}
	return &p.Head
}

// followUnvouched follows the reply beyond the accepted head, which was of size from.
func (k *check) followUnvouched(from uint64) error {
	r, line := k.reply, k.history.CloneIn(k.scratch.unvouched[:])
	if k.Unvouched != nil && k.Size() == from && (len(r.Unvouched) == 0 || r.Unvouched[0].Header.Number > k.Unvouched.Header.Number) {
		line, k.passedUnvouched = k.Unvouched.FrontierIn(k.scratch.unvouched[:]), true
	}
	ahead := k.Unvouched
	for i := range r.Unvouched {
		step := &r.Unvouched[i]
		if rest, ok := line.Extend(step.Header.Number, step.Gap); !ok || len(rest) > 0 {
			return badProof("the newest head does not extend the accepted one")
		}
		if k.Unvouched == nil || step.Header.Number > k.Unvouched.Header.Number {
			ahead = &format.Checkpoint{Before: line.Clone(), Header: step.Header, Generation: k.Head.Generation, Node: r.Node, Signature: r.UnvouchedSignature}
		}
		k.extend(&line, &step.Header)
	}
	if k.Unvouched != nil && !k.passedUnvouched {
		return badProof("the new head does not extend one that a read rested on")
	}
	// Without the node's signature, no colleague could be shown this side of a fork.
	if ahead != k.Unvouched && !k.signedByChartered(ahead) {
		return badProof("no node signed the head that a read rests on")
	}
	if k.Unvouched = ahead; ahead != nil && ahead.Header.Number < k.Size() {
		k.Unvouched = nil
	}
	// No colleague could use a note with such a head.
	if k.Unvouched != nil && k.Unvouched.Generation != k.Head.Generation {
		return badProof("the head that a read rested on is of an earlier generation than one before it")
	}
	// Nor could he tell from such a head whom this device takes for an administrator.
	if k.Unvouched != nil && k.Unvouched.Header.Policy != k.Policy.Hash {
		return badProof("the head that a read rests on has another policy than the accepted one")
	}
	return nil
}

// extend adds a header to a line, and notes whether that has led to Ahead.
func (k *check) extend(line *format.Frontier, h *format.Header) {
	line.Append(h)
	if k.Unvouched != nil && h.Number == k.Unvouched.Header.Number && line.Head() == k.Unvouched.Head() {
		k.passedUnvouched = true
	}
}

// checkUnchanged checks that the reply's last head answers a quick read as the
// accepted state s does.
func (k *check) checkUnchanged(s *state.State, op *Op) error {
	last := &k.reply.Unvouched[len(k.reply.Unvouched)-1].Header
	if !op.Quick || last.Policy != k.Policy.Hash {
		return badProof("a read that needs a vouched head was given another")
	}
	if k.unvouchedState == nil {
		files, err := k.parser.Parse(k.reply.UnvouchedFiles, last.Files)
		if err != nil {
			return badProof(err.Error())
		}
		k.unvouchedState = &state.State{Files: files}
	}
	var w merkle.Walk
	if !s.Unchanged(&w, k.unvouchedState.Files, op.queries()) || w.Err() != nil {
		return badProof("a read's answer is not shown to be still true")
	}
	return nil
}
