package verify

import (
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/format"
)

// HearAppeal looks at the note of a device that is revoked here, and changes nothing. It reports whether
// nodes have signed another history for that device, and whether a node that still serves has signed a fork. A revoked
// device can show neither unless a node has lied, or a restore has cut off an amendment.
func (c *Client) HearAppeal(theirs *Note) (elsewhere, forked bool) {
	if c.Policy == nil || c.Invited != nil || theirs.check(c.Policy.FS) != nil {
		return false, false
	}
	// With no amendments, this one fears no refusal, so no key that has lost its office can alarm it.
	strict := Client{Memory: c.Memory, Key: c.Key, Device: c.Device}
	nodes := c.Policy.Nodes
	_, err := strict.Compare(c.Policy.FS, nodes, theirs)
	if alarm := new(Alarm); errors.As(err, &alarm) {
		// A removed node's word is not enough, or nothing would shut out a thief who has its key.
		serving := slices.DeleteFunc(slices.Clone(nodes), func(n format.Node) bool { return n.State == format.NodeRemoved })
		head := &Note{FS: theirs.FS, Head: alarm.Evidence.Clash[1].Checkpoint}
		return true, head.renumbered(serving).checkSigners(serving) == nil
	}
	// If the note is stale, only its author can find the fork, in the client's.
	isCutOff := func(n *Note) bool {
		isForeign := n.Head.Header.Number > 0 && n.Head.Generation < c.Head.Generation && !c.hadPolicy(n.Head.Header.Policy)
		return isForeign && (n.checkSigners(nodes) == nil || n.isCertified(nodes))
	}
	return isCutOff(theirs.renumbered(nodes)) || slices.ContainsFunc(c.foreignEndorsements(theirs, nodes), isCutOff), false
}
