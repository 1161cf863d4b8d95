package verify

import (
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// A file system that began without a charter can fork where the sides share no root keys, and a reader
// may then be able to tie a head's signer to nothing. So until the first resume under a charter, a
// colleague's word makes such a head a floor. A colleague who lies can raise an alarm with that, and
// the resume that ends the alarm ends this too. See journal/a-head-on-its-authors-word.md.

// unknownNode stands for the signer of such a floor's head. No node has that number, and no node's signature covers it.
const unknownNode format.NodeID = format.MaxNodes

// ErrKeptOnWord is the error of a note that has become a floor, although its head does not count.
var ErrKeptOnWord = fmt.Errorf("%w. Its author is enrolled, so this device finishes nothing until a server has answered for that head", ErrUnknownNode)

// isBeingUpgraded reports whether a file system with this charter, or none, has had no root keys from the start, nor a resume under any.
func isBeingUpgraded(believed *format.Charter) bool {
	return believed == nil || believed.HasSponsor() && believed.Base == (format.Hash{})
}

// takesWord reports whether a note's author alone can make its head a floor.
func (c *Client) takesWord(n *Note) bool {
	isAuthor := func(d format.Device) bool { return d.Key == n.Author && !d.Revoked }
	return c.Policy != nil && c.Invited == nil && isBeingUpgraded(c.Charter()) && !c.isStale(n) && slices.ContainsFunc(c.Policy.Devices, isAuthor)
}

func (c *Client) keepOnWord(n *Note) {
	floor := *n
	floor.Head.Node = unknownNode
	c.addFloor(&floor, false)
}

// RestsOnWord reports whether a floor was kept on its author's word, and still has nothing else
// behind it. It must be judged under a fresh policy, which may have revoked that author.
func (c *Client) RestsOnWord(floor *Note) bool {
	if floor.Head.Node != unknownNode {
		return false
	}
	_, _, err := c.admit(floor)
	return err != nil
}

// Attribute completes an alarm that a floor has led to.
func (c *Client) Attribute(alarm *Alarm, floor *Note) {
	alarm.Charter = floor.Charter
	author := slices.IndexFunc(c.Policy.Devices, func(d format.Device) bool { return d.Key == floor.Author })
	if author >= 0 && c.RestsOnWord(floor) {
		alarm.Reason = fmt.Sprintf("%q has shown a history that is not this device's, signed by a node that this device does not know: "+
			"either the servers have forked the file system, or that note is made up", c.Policy.DeviceName(format.DeviceID(author)))
	}
}
