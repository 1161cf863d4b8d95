package verify

import (
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// A note's reader may never hear of the node that signed its heads, if that was added on the other
// side of a fork. To drop such a note would hide the fork, and to take it on its author's word would
// let anybody stop a colleague. So a note carries its charter, which needs no history to be checked.

// Charter returns the newest that the client believes, or nil if it knows no root keys.
func (c *Client) Charter() *format.Charter {
	if c.Policy == nil || c.Policy.Charter == nil || c.Invited != nil {
		return c.LearnedCharter // nothing pins a policy from before the invitation
	}
	own, learned := c.Policy.Charter, c.LearnedCharter
	if learned != nil && learned.SharesRoots(own) && learned.Supersedes(own) {
		return learned
	}
	return own
}

// Learn takes a charter that is later than the client's, and reports whether it did. It may
// never apply, so it stops no work. It only ends the word of root keys that it has replaced.
func (c *Client) Learn(fs format.Hash, h *format.Charter) (bool, error) {
	believed := c.Charter()
	if believed == nil || !h.Supersedes(believed) {
		return false, nil
	}
	if err := h.Succeeds(fs, believed); err != nil || h.Rivals(believed) { // only a recovery leaves a line of root keys
		return false, err
	}
	c.LearnedCharter = h
	return true, nil
}

// ownNodes returns those whose heads count with no further charter.
func (c *Client) ownNodes() []format.Node {
	if c.Policy == nil || c.Invited != nil {
		return c.InvitedNodes
	}
	return slices.DeleteFunc(slices.Clone(c.Policy.Nodes), func(n format.Node) bool { return !c.Policy.IsChartered(n.Key) })
}

var errNoRoots = fmt.Errorf("%w: this device has been shown no root keys to check it with, which may be how the servers hide a fork", format.ErrCharter)

// checkCharter returns nil if a note has a charter that counts for somebody who believes another.
func (n *Note) checkCharter(believed *format.Charter) error {
	switch {
	case n.Charter == nil:
		return fmt.Errorf("%w: it is missing", format.ErrCharter)
	case n.Charter.Generation != n.Head.Generation:
		return fmt.Errorf("%w: it is not of the head's generation", format.ErrCharter)
	}
	return CheckForeignCharter(n.FS, n.Charter, believed)
}

// CheckForeignCharter returns nil if the nodes of h count for somebody who believes another charter, which may be nil.
// The side that h is from may have missed a change of root keys, or made another. So it is enough that
// keys which are still root keys have signed it, or that change.
func CheckForeignCharter(fs format.Hash, h, believed *format.Charter) error {
	switch {
	case believed == nil:
		return errNoRoots
	case h.IsSignedBy(fs, believed.CurrentRoots()), h.BranchesFrom(fs, believed):
		return nil
	}
	return h.Follows(fs, believed)
}

// admit returns a note as the client holds it, if both its heads count. That has its signers under the client's own
// numbers, since no signature covers those, and no charter that is refused. isOwn says that it needs none.
func (c *Client) admit(n *Note, believed *format.Charter) (admitted *Note, isOwn bool, err error) {
	copied := *n
	doubt := n.checkCharter(believed)
	if doubt != nil && doubt != errNoRoots { // a device that recovers may then be able to check it
		copied.Charter = nil
	}
	// Somebody honest can have no charter, or one that this device has outgrown or cannot check.
	isExcused := n.Charter == nil || doubt == errNoRoots || errors.Is(doubt, format.ErrReplacedRoots) || errors.Is(doubt, format.ErrRivalRoots)
	if doubt != nil && !isExcused {
		return nil, false, fmt.Errorf("%w: %w", ErrBadNote, doubt)
	}
	isOwn = true
	nodes := c.ownNodes()
	for _, p := range []*format.Checkpoint{&copied.Head, &copied.VectorCheckpoint.Checkpoint} {
		if p.Header.Number == 0 || renumber(p, n.FS, nodes) {
			continue
		}
		switch {
		case doubt != nil:
			return nil, false, fmt.Errorf("%w, and %w", ErrUnknownNode, doubt)
		case !signedByOneOf(p, n.FS, n.Charter.Nodes):
			return nil, false, fmt.Errorf("%w: it holds a head that no node in its charter signed", ErrBadNote)
		}
		isOwn = false
	}
	var foreignNodes []format.PublicKey
	if doubt == nil {
		foreignNodes = n.Charter.Nodes
	}
	copied.Receipt = c.admitReceipt(&copied, foreignNodes)
	return &copied, isOwn, nil
}

// admitReceipt returns a note's receipt if it counts. It may be much older than the head, so its signer may have been dropped since.
// And a colleague could put one that a restore has cut off into a new note.
func (c *Client) admitReceipt(n *Note, foreignNodes []format.PublicKey) *format.Receipt {
	if n.Receipt == nil || c.isStale(&n.Receipt.Checkpoint) && !c.isStale(&n.Head) {
		return nil
	}
	receipt := *n.Receipt
	if renumber(&receipt.Checkpoint, n.FS, c.ownNodes()) || signedByOneOf(&receipt.Checkpoint, n.FS, foreignNodes) {
		return &receipt
	}
	return nil
}

func signedByOneOf(p *format.Checkpoint, fs format.Hash, keys []format.PublicKey) bool {
	claim := p.Head().Claim(fs, p.Generation)
	return slices.ContainsFunc(keys, func(key format.PublicKey) bool { return key.Signed(claim, p.Signature) })
}

// renumber reports whether one of some nodes signed a checkpoint, and gives it that node's number.
func renumber(p *format.Checkpoint, fs format.Hash, nodes []format.Node) bool {
	claim := p.Head().Claim(fs, p.Generation)
	if slices.ContainsFunc(nodes, func(n format.Node) bool { return n.ID == p.Node && n.Key.Signed(claim, p.Signature) }) {
		return true
	}
	i := slices.IndexFunc(nodes, func(n format.Node) bool { return n.Key.Signed(claim, p.Signature) })
	if i >= 0 {
		p.Node = nodes[i].ID
	}
	return i >= 0
}

// isStale reports whether a resume may have cut a head off. That is so in any earlier generation,
// except under the policy that the client's own began on: that one was made after the cut. Servers that fork
// there can bring both sides into the new generation, so such a head still counts, unless its signer was dropped.
func (c *Client) isStale(p *format.Checkpoint) bool {
	if p.Header.Number == 0 || p.Generation >= c.Head.Generation {
		return false
	}
	head, charter := *p, c.Policy.Charter
	return charter == nil || head.Header.Policy != charter.Base || !renumber(&head, c.Policy.FS, c.ownNodes())
}

// beganUnder reports whether the client has the same first root keys as a charter, or is given none.
// If not, a thief may have begun its generation, and that sets no head of the charter's aside.
func (c *Client) beganUnder(h *format.Charter) bool {
	own := c.Charter()
	return h == nil || own != nil && own.RootsHash(1) == h.RootsHash(1)
}

// signedByChartered reports whether a checkpoint's signer is a node that may sign under the client's policy.
func (c *Client) signedByChartered(p *format.Checkpoint, head format.Head) bool {
	return signedByNodeAs(p, head, c.Policy.FS, c.Policy.Nodes) && c.Policy.IsChartered(c.Policy.Nodes[p.Node].Key)
}
