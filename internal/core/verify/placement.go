package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
)

// A receipt is the part of a note that shows a fork to whoever has the longer history. It rests on a node's
// signature alone, so anybody may pass one on, and its size does not grow with the team.

// A Placement is where another device's receipt lies, as seen from a client's history.
type Placement uint8

const (
	Unplaced Placement = iota // its signer or its generation is not the client's, so only a whole note can tell
	Ahead                     // it is of a longer history
	Unpinned                  // it is of a shorter one, and has no pin, so only a server can tell
	OnHistory
	Elsewhere // the nodes have forked the history
)

// Place judges a receipt by the rule that Compare has for it, and changes nothing. Elsewhere comes with an *Alarm.
func (c *Client) Place(r *format.Receipt) (Placement, error) {
	if c.Policy == nil || c.Invited != nil || !c.Newest().Header.Pinning {
		return Unplaced, nil
	}
	isOfGeneration := r.Generation == c.Head.Generation && r.Generation == c.Newest().Generation
	signed := func(n format.Node) bool {
		return n.ID == r.Node && n.Key.Signed(r.Head().Claim(c.Policy.FS, r.Generation), r.Signature)
	}
	w := &c.Window
	switch {
	case r.Size() <= 1 || !isOfGeneration || !slices.ContainsFunc(c.ownNodes(), signed):
		return Unplaced, nil
	case w.rulesOut(r):
		return Elsewhere, c.forkAlarm(Evidence{PinConflict: &PinConflict{*r, *w, *c.Newest()}})
	case w.holds(&r.Checkpoint):
		return OnHistory, nil
	case r.Size() > c.Size():
		return Ahead, nil
	}
	return Unpinned, nil
}

// IsOfOtherGeneration reports whether a node of the client's, past or present, has signed a receipt in another generation.
func (c *Client) IsOfOtherGeneration(r *format.Receipt) bool {
	isPlaced := c.Policy != nil && c.Invited == nil
	return isPlaced && r.Size() > 1 && r.Generation != c.Newest().Generation && signedByNode(&r.Checkpoint, c.Policy.FS, c.Policy.Nodes)
}

// ConfirmHead checks a server's proof of what the history at own, which the client has accepted, was at
// the size of another head. It returns an *Alarm if that is not the other head.
func (c *Client) ConfirmHead(own, other *format.Checkpoint, p *proof.Consistency) error {
	if !p.Of(own.Head()) {
		return badProof("a colleague's head is not shown to be in the history")
	}
	if p.Head() != other.Head() {
		return c.CheckDivergence(other, &proof.Divergence{Head: *own, Consistency: p})
	}
	return nil
}

// AddFloor makes a floor of a head that Place has passed.
func (c *Client) AddFloor(head *format.Checkpoint) {
	n := &Note{FS: c.Policy.FS, Author: c.Key.Public(), Head: *head}
	n.Signature = c.Key.Sign(n.claim())
	c.addFloor(n, true)
}
