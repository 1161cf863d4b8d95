package verify

import (
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/state"
	"forkguard.dev/forkguard/internal/tree"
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
	if p.Ahead != nil {
		return p.Ahead
	}
	return &p.Head
}

// goOnward follows the reply beyond the accepted head, which was of size from.
func (k *check) goOnward(from uint64) error {
	r, line := k.reply, k.line.CloneIn(k.room.onward[:])
	if k.Ahead != nil && k.Size() == from && (len(r.Onward) == 0 || r.Onward[0].Header.Number > k.Ahead.Header.Number) {
		line, k.passed = k.Ahead.FrontierIn(k.room.onward[:]), true
	}
	ahead := k.Ahead
	for i := range r.Onward {
		step := &r.Onward[i]
		if rest, ok := line.Extend(step.Header.Number, step.Gap); !ok || len(rest) > 0 {
			return badProof("the newest head does not extend the accepted one")
		}
		if k.Ahead == nil || step.Header.Number > k.Ahead.Header.Number {
			ahead = &format.Checkpoint{Before: line.Clone(), Header: step.Header, Generation: k.Head.Generation, Node: r.Node, Signature: r.OnwardSignature}
		}
		k.extend(&line, &step.Header)
	}
	if k.Ahead != nil && !k.passed {
		return badProof("the new head does not extend one that a read rested on")
	}
	// Without the node's signature, no colleague could be shown this side of a fork.
	if ahead != k.Ahead && !checkSigned(&k.node, ahead, k.Policy.FS, k.Policy.Nodes) {
		return badProof("no node signed the head that a read rests on")
	}
	if k.Ahead = ahead; ahead != nil && ahead.Header.Number < k.Size() {
		k.Ahead = nil
	}
	// No colleague could use a note with such a head.
	if k.Ahead != nil && k.Ahead.Generation != k.Head.Generation {
		return badProof("the head that a read rested on is of an earlier generation than one before it")
	}
	// Nor could he tell from such a head whom this device takes for an administrator.
	if k.Ahead != nil && k.Ahead.Header.Policy != k.Policy.Hash {
		return badProof("the head that a read rests on has another policy than the accepted one")
	}
	return nil
}

// extend adds a header to a line, and notes whether that has led to Ahead.
func (k *check) extend(line *format.Frontier, h *format.Header) {
	line.Append(h)
	if k.Ahead != nil && h.Number == k.Ahead.Header.Number && line.Head() == k.Ahead.Head() {
		k.passed = true
	}
}

// unchanged checks that the reply's last head answers a quick read as the
// accepted state s does.
func (k *check) unchanged(s *state.State, op *Op) error {
	last := &k.reply.Onward[len(k.reply.Onward)-1].Header
	if !op.Quick || last.Policy != k.Policy.Hash {
		return badProof("a read that needs a vouched head was given another")
	}
	if k.later == nil {
		files, err := k.parser.Parse(k.reply.Later, last.Files)
		if err != nil {
			return badProof(err.Error())
		}
		k.later = &state.State{Files: files}
	}
	var w tree.Walk
	if !s.Unchanged(&w, k.later.Files, op.queries()) || w.Err() != nil {
		return badProof("a read's answer is not shown to be still true")
	}
	return nil
}
