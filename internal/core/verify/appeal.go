package verify

import (
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// MayAppeal reports whether a key is a device's here, revoked or not, or amendments show that such a device has enrolled
// it, directly or through others. Whether they had the right is no matter, since the first of them could as well appeal itself.
func (c *Client) MayAppeal(key format.PublicKey, enrolment []format.Amendment) bool {
	if c.Policy == nil {
		return false
	}
	isIt := func(d format.Device) bool { return d.Key == key }
	if slices.ContainsFunc(c.Policy.Devices, isIt) {
		return true
	}
	enrolled := map[format.DeviceID]format.PublicKey{}
	for i := range enrolment {
		a := &enrolment[i]
		if c.Policy.HasVersion(a.Number, a.Hash()) {
			continue
		}
		signer, known := enrolled[a.Signer]
		if !known && int(a.Signer) < len(c.Policy.Devices) {
			signer = c.Policy.Devices[a.Signer].Key
			known = true
		}
		if !known || !signer.Signed(a.Claim(c.Policy.FS), a.Signature) {
			return false
		}
		if slices.ContainsFunc(a.Devices, isIt) {
			return true
		}
		for _, d := range a.Devices {
			enrolled[d.ID] = d.Key
		}
	}
	return false
}

// HeadNote returns a note with only heads, and what proves their signers. It has no counters
// and no amendments, so it can be shown to a device that has been revoked.
func (c *Client) HeadNote(fs format.Hash, founding []format.Node) *Note {
	whole := c.Note(fs)
	n := &Note{FS: fs, Author: whole.Author, Head: whole.Head}
	n.Signature = c.Key.Sign(n.claim())
	if n.Head.Header.Number == 0 {
		return n
	}
	for _, e := range whole.Endorsements {
		n.Endorsements = append(n.Endorsements, VectorCheckpoint{Checkpoint: e.Checkpoint})
	}
	n.Certificates, _ = c.CertificatesFor(founding, []format.Node{c.Policy.Nodes[n.Head.Node]})
	return n
}

// ShowsOtherPolicy reports whether nodes have signed one of a note's heads under a policy that the client has not had.
func (c *Client) ShowsOtherPolicy(theirs *Note) bool {
	if c.Policy == nil || theirs.check(c.Policy.FS) != nil {
		return false
	}
	nodes := c.Policy.Nodes
	isOther := theirs.Head.Header.Number > 0 && !c.hadPolicy(theirs.Head.Header.Policy)
	return isOther && theirs.renumbered(nodes).IsProvedBy(nodes) || c.endorsedHead(theirs, nodes) != nil
}

// HearAppeal looks at the note of a device that is not enrolled here, and changes nothing. It reports whether
// nodes have signed another history for that device, and whether a node that still serves has signed a fork. Such a
// device can show neither unless a node has lied, or a restore has cut off some of the history.
func (c *Client) HearAppeal(theirs *Note) (elsewhere, forked bool) {
	if c.Policy == nil || c.Invited != nil || theirs.check(c.Policy.FS) != nil {
		return false, false
	}
	// With no amendments, this one fears no refusal, so no key that has lost its office can alarm it.
	strict := Client{DurableState: c.DurableState, Key: c.Key, Device: c.Device}
	nodes := c.Policy.Nodes
	mine := c.Note(theirs.FS)
	_, err := strict.Compare(c.Policy.FS, nodes, theirs)
	if alarm := new(Alarm); errors.As(err, &alarm) {
		// A removed node's word is not enough, or nothing would shut out a thief who has its key.
		serving := slices.DeleteFunc(slices.Clone(nodes), func(n format.Node) bool { return n.State == format.NodeRemoved })
		head := &Note{FS: theirs.FS, Head: alarm.Evidence.HeadConflict[1].Checkpoint}
		// An endorsement can show no more than a note with that head, which its holder could as well have sent.
		showsFork := func(n *Note) bool {
			isCurrent := n.Head.Generation >= mine.Head.Generation
			return isCurrent && (c.findPolicyConflict(n) != nil || findConflict(mine, n) != nil) && n.checkSigners(serving) == nil
		}
		isSigned := head.renumbered(serving).checkSigners(serving) == nil
		return true, isSigned || slices.ContainsFunc(c.foreignEndorsements(theirs, nodes), showsFork) || c.endorsedHeadClashes(theirs, serving)
	}
	// If the note is stale, only its author can find the fork, in the client's.
	isCutOff := func(n *Note) bool {
		isStale := n.Head.Header.Number > 0 && n.Head.Generation < c.Head.Generation
		isForeign := !c.hadPolicy(n.Head.Header.Policy) || c.findPolicyConflict(n) != nil || findConflict(mine, n) != nil
		return isStale && isForeign && n.IsProvedBy(nodes)
	}
	if n := c.endorsedHead(theirs, nodes); n != nil && (isCutOff(n) || c.findPolicyConflict(n) != nil) {
		return true, false
	}
	return isCutOff(theirs.renumbered(nodes)) || slices.ContainsFunc(c.foreignEndorsements(theirs, nodes), isCutOff), false
}

// endorsedHeadClashes reports whether the policy of an endorsement shows a fork. That needs no vector, and an inherited one has none.
func (c *Client) endorsedHeadClashes(theirs *Note, nodes []format.Node) bool {
	n := c.endorsedHead(theirs, nodes)
	if n == nil || n.Head.Generation < c.Head.Generation {
		return false
	}
	return c.findPolicyConflict(n) != nil || c.lineageClash(&n.Head, newLineage(theirs.Lineage)) != nil
}

// endorsedHead returns, as a note, the head of the newest endorsement that one of some nodes
// has signed under a policy that the client has not had. It returns nil if there is none.
func (c *Client) endorsedHead(theirs *Note, nodes []format.Node) *Note {
	renumbered := 0
	for _, s := range theirs.Endorsements {
		if s.Size() == 1 || c.hadPolicy(s.Header.Policy) {
			continue
		}
		n := &Note{FS: theirs.FS, Head: s.Checkpoint}
		if n.checkSigners(nodes) != nil && renumbered < maxRenumbered {
			n = n.renumbered(nodes)
			renumbered++
		}
		if n.checkSigners(nodes) == nil {
			return n
		}
	}
	return nil
}
