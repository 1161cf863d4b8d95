package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// A colleague may be unable to believe that a node signed this device's notes, if a key which has lost its
// office on her branch admitted that node. Endorsements and the lineage are there to convince her. But a home or its
// invitation can be too old to have endorsements, and a lineage or a vector too long to send. Unless it has certificates,
// such a device must find the fork in her note, even if that is stale or rests on a key that has lost its office here.

// wouldBeRefused reports whether a note's author may be unable to believe the client's own notes. Every node
// counts, since the servers choose who signs each head, and the client's note may have been written earlier.
func (c *Client) wouldBeRefused(theirs *Note, l lineage) bool {
	if c.Policy == nil || c.Invited != nil || c.Amendments == nil || c.Kept == nil || c.hadPolicy(theirs.Head.Header.Policy) {
		return false
	}
	own := c.Amendments()
	if len(own) == 0 || c.isBelievedByAll(own[0].Nodes) || len(own[0].Nodes) == len(c.Policy.Nodes) {
		return false
	}
	if c.hasLongVectors() {
		return true
	}
	endorsements := slices.Concat(c.Inherited, c.Endorsements)
	if isTooLong(c.Kept()) {
		if c.hasResumedElsewhere(theirs) {
			return true // only a lineage lets her use an endorsement from before that resume
		}
		// She needs one too for an inherited endorsement, which has no vector, and for any of an earlier generation.
		isEarlier := func(e Endorsement) bool { return e.Standing.Generation < theirs.Head.Generation }
		endorsements = slices.DeleteFunc(slices.Clone(c.Endorsements), isEarlier)
	}
	if c.reachesAll(endorsements, own[0].Nodes) {
		return false
	}
	if len(l) == 0 {
		known := slices.Clone(own[0].Nodes)
		for _, key := range theirs.KnownNodes {
			known = append(known, format.Node{Key: key})
		}
		return len(theirs.KnownNodes) > 0 && !c.reachesAll(endorsements, known)
	}
	chain := slices.Concat(own[:1], l.leadingTo(theirs.Head.Header.Policy))
	policy, err := OldPolicy(chain, c.Policy.FS, theirs.Head.Header.Policy)
	if err != nil {
		return false
	}
	var admissions []format.Amendment
	for _, node := range c.Policy.Nodes {
		ofNode, _ := AdmissionsOfNode(own, node.ID)
		admissions = JoinAdmissions(admissions, ofNode)
	}
	author := Client{DurableState: DurableState{Policy: policy}, Amendments: func() []format.Amendment { return chain }}
	return !c.reachesAll(endorsements, slices.Concat(policy.Nodes, author.admitted(nobody, admissions).nodes))
}

// isRefusedInTurn reports whether a note's signers rest on keys that once had an office, and its author would refuse the client's notes.
func (c *Client) isRefusedInTurn(theirs *Note, nodes []format.Node, l lineage) bool {
	admitted := c.admittedWith(theirs.Author, true, theirs.Admissions)
	return theirs.checkSigners(slices.Concat(nodes, admitted.nodes)) == nil && c.wouldBeRefused(theirs, l)
}

// hasResumedElsewhere reports whether a note's generation is no later than the client's, and began with an amendment that its history lacks.
func (c *Client) hasResumedElsewhere(theirs *Note) bool {
	generation := theirs.Head.Generation
	believed := theirs.Resumption[:c.admittedWith(theirs.Author, true, theirs.Resumption).followed]
	beginsIt := func(a format.Amendment) bool {
		return a.Settings != nil && a.Settings.Generation == generation && !c.Policy.HasVersion(a.Number, a.Hash())
	}
	return generation > 0 && generation <= c.Head.Generation && slices.ContainsFunc(believed, beginsIt)
}

// maxVectors is how many bytes of vectors leave room for the longest lineage in a note.
const maxVectors = 2 << 20

// hasLongVectors reports whether the client's notes may have to go, or be read, without their endorsements' vectors or their lineage.
func (c *Client) hasLongVectors() bool {
	size := len(c.VectorCheckpoint.Vector.Delta())
	counters := 0
	for _, e := range c.Endorsements {
		size += len(e.Standing.Vector.Delta())
		counters += len(e.Standing.Vector)
	}
	return size > maxVectors || counters > maxCounters
}

// reachesAll reports whether endorsements lead from some nodes to all those of the client's policy.
func (c *Client) reachesAll(endorsements []Endorsement, nodes []format.Node) bool {
	reached := map[format.PublicKey]bool{}
	for _, node := range nodes {
		reached[node.Key] = true
	}
	for _, e := range endorsements {
		for _, key := range e.Nodes {
			reached[key] = reached[key] || !e.isMissing() && reached[e.Signer]
		}
	}
	return !slices.ContainsFunc(c.Policy.Nodes, func(node format.Node) bool { return !reached[node.Key] })
}
