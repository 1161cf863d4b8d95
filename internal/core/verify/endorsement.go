package verify

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A revoked administrator's key may still rule on a branch that the servers keep from that news,
// and admit a node there that signs all later heads. A colleague on that branch must be able to show
// the fork. But whoever holds the key can make up such a node, its heads and a note.
//
// What he cannot make up is the word of a true node. A device calls only nodes that it knows, so it
// hears of each new node in a reply that an older one has signed. It keeps that head as the new
// node's endorsement, and its notes carry it. A reader who does not believe the admissions goes by that.

// An Endorsement says how a device came to know some nodes.
type Endorsement struct {
	Nodes []format.PublicKey
	// VectorCheckpoint has a policy that names them, and Signer was known before. Signer is zero if the
	// reply lacked the vector or was signed by one of the new nodes, which no honest node does.
	// Standing is then the device's last before that reply. It may have left a fork to a
	// colleague who could believe that one, and its next note must still show it.
	Standing VectorCheckpoint
	Signer   format.PublicKey
}

func (e *Endorsement) Code(c *codec.Coder) {
	codec.List(c, &e.Nodes, format.MaxNodes)
	e.Standing.Code(c)
	e.Signer.Code(c)
}

func (e Endorsement) isMissing() bool { return e.Signer == format.PublicKey{} }

// endorse records how the reply has brought the nodes that follow the first known ones.
func (k *check) endorse(known int, before *VectorCheckpoint) {
	var e Endorsement
	for _, node := range k.Policy.Nodes[known:] {
		isSame := func(n format.Node) bool { return n.Key == node.Key }
		if !slices.ContainsFunc(k.Introduced, isSame) {
			e.Nodes = append(e.Nodes, node.Key)
		}
	}
	if len(e.Nodes) == 0 {
		return
	}
	signer := k.Policy.Nodes[k.Head.Node].Key
	if k.VectorCheckpoint.Size() == k.Size() && !slices.Contains(e.Nodes, signer) {
		e.Standing = k.VectorCheckpoint
		e.Signer = signer
	} else if before.Size() > 1 {
		e.Standing = *before
	}
	k.Endorsements = append(slices.Clip(k.Endorsements), e)
}

// lacksEndorsement reports whether the servers have kept back an endorsement. Colleagues may then be
// unable to believe this device's notes, so it must find the fork in theirs, whatever keys they rest on.
func (c *Client) lacksEndorsement() bool {
	return slices.ContainsFunc(c.Endorsements, Endorsement.isMissing)
}

// believesFormerKeys reports whether keys that have lost their office count in anybody's note.
func (c *Client) believesFormerKeys() bool { return c.lacksEndorsement() || len(c.unendorsed()) > 0 }

// unendorsed returns the nodes of the policy whose endorsement was kept back from the client, or from whoever invited it.
func (c *Client) unendorsed() (keys []format.PublicKey) {
	if c.Policy == nil {
		return nil
	}
	for _, n := range c.Policy.Nodes {
		keys = append(keys, n.Key)
	}
	missing := slices.DeleteFunc(slices.Concat(c.Inherited, c.Endorsements), func(e Endorsement) bool { return !e.isMissing() })
	return endorsedBy(missing, keys)
}

// endorsementsOf returns those of the nodes that signed a note, those of their signers, and so on.
func (c *Client) endorsementsOf(n *Note) (standings []VectorCheckpoint) {
	all := slices.Concat(c.Inherited, c.Endorsements)
	if len(all) == 0 || c.Policy == nil {
		return nil
	}
	signers := []format.PublicKey{c.Policy.Nodes[n.Head.Node].Key, c.Policy.Nodes[n.VectorCheckpoint.Node].Key}
	isSigner := func(key format.PublicKey) bool { return slices.Contains(signers, key) }
	for _, e := range slices.Backward(all) {
		signer := e.Signer
		if e.isMissing() {
			if e.Standing.Size() == 1 || int(e.Standing.Node) >= len(c.Policy.Nodes) {
				continue
			}
			signer = c.Policy.Nodes[e.Standing.Node].Key
		}
		if slices.ContainsFunc(e.Nodes, isSigner) {
			standings = append(standings, e.Standing)
			signers = append(signers, signer)
		}
	}
	return standings
}

// EndorsementsFor returns what a newcomer inherits with an invitation that lists some nodes, oldest first.
// The last has a policy that names them all, and each other one names the signer of the next.
// They have no vectors, so they only show a reader that those are nodes: see isEndorsed.
// Before them comes a missing one, if any was kept back.
func (c *Client) EndorsementsFor(nodes []format.Node) (chain []Endorsement) {
	if c.Policy == nil {
		return nil
	}
	var wanted []format.PublicKey
	for _, n := range nodes {
		wanted = append(wanted, n.Key)
	}
	isUnusable := func(e Endorsement) bool { return e.isMissing() || !c.hadPolicy(e.Standing.Header.Policy) }
	usable := slices.DeleteFunc(slices.Concat(c.Inherited, c.Endorsements), isUnusable)
	for i, e := range slices.Backward(usable) {
		if len(endorsedBy(usable[i:i+1], wanted)) == 0 {
			continue
		}
		head := VectorCheckpoint{Checkpoint: e.Standing.Checkpoint}
		chain = append(chain, Endorsement{Nodes: endorsedBy(usable[:i+1], wanted), Standing: head, Signer: e.Signer})
		wanted = []format.PublicKey{e.Signer}
	}
	if keys := c.unendorsed(); len(keys) > 0 {
		chain = append(chain, Endorsement{Nodes: keys})
	}
	slices.Reverse(chain)
	return chain
}

// endorsedBy returns those of some keys that any of the endorsements is for.
func endorsedBy(endorsements []Endorsement, keys []format.PublicKey) []format.PublicKey {
	return slices.DeleteFunc(slices.Clone(keys), func(key format.PublicKey) bool {
		return !slices.ContainsFunc(endorsements, func(e Endorsement) bool { return slices.Contains(e.Nodes, key) })
	})
}

func (c *Client) hadPolicy(hash format.Hash) bool {
	return slices.ContainsFunc(c.Policy.Versions, func(v state.Version) bool { return v.Hash == hash })
}

// Heritage returns the nodes that a successor may take as introduced, and the endorsements
// that it keeps. They end where the first one is missing.
func (c *Client) Heritage() ([]format.Node, []Endorsement) {
	end := slices.IndexFunc(c.Endorsements, Endorsement.isMissing)
	if end < 0 {
		end = len(c.Endorsements)
	}
	isDoubtful := func(n format.Node) bool {
		return slices.ContainsFunc(c.Endorsements[end:], func(e Endorsement) bool { return slices.Contains(e.Nodes, n.Key) })
	}
	nodes := slices.DeleteFunc(slices.Clone(c.Policy.Nodes), isDoubtful)
	return slices.Concat(c.Introduced, nodes), slices.Clip(c.Endorsements[:end])
}

// compareEndorsements judges a note whose signers are not believed, by those of its endorsements
// that some nodes have signed and whose policy is not the reader's. The oldest may also rest
// on certificates. Unless they show a fork, the newest becomes a floor.
//
// Anybody may hold a head that a resume has cut off. So an endorsement of an earlier generation
// is not judged. It can only show that the note's signers are nodes: see isEndorsed.
func (c *Client) compareEndorsements(mine, theirs *Note, nodes []format.Node, l lineage) (Verdict, error) {
	if theirs.Head.Generation < mine.Head.Generation {
		return Unproven, ErrStaleNote
	}
	var believed []*Note
	current := slices.DeleteFunc(c.foreignEndorsements(theirs, nodes), func(n *Note) bool { return n.Head.Generation < mine.Head.Generation })
	for i, n := range current {
		if i == len(current)-1 { // one is enough, and certificates take long to follow
			n.Certificates = theirs.Certificates
		}
		if n.checkSigners(nodes) != nil && !n.isCertified(nodes) {
			continue
		}
		if x := cmp.Or(c.findPolicyConflict(n), findConflict(mine, n), c.lineageClash(&n.Head, l)); x != nil {
			return Forked, forkAlarm(x)
		}
		believed = append(believed, n)
	}
	if len(believed) > 0 {
		c.addFloor(believed[0])
	}
	return Unproven, ErrUnknownNode
}

// foreignEndorsements returns, each as a note, those of a note's endorsements whose policy is not
// the reader's. The oldest was signed by a node from before the split, whatever number it has there.
func (c *Client) foreignEndorsements(theirs *Note, nodes []format.Node) (foreign []*Note) {
	for _, s := range theirs.Endorsements {
		if c.hadPolicy(s.Header.Policy) || s.Size() == 1 || s.Vector.Hash() != s.Header.Vector {
			continue
		}
		foreign = append(foreign, &Note{FS: theirs.FS, Author: theirs.Author, Copy: theirs.Copy, Head: s.Checkpoint, VectorCheckpoint: s, Signature: s.Signature})
	}
	if oldest := len(foreign) - 1; oldest >= 0 {
		foreign[oldest] = foreign[oldest].renumbered(nodes)
	}
	return foreign
}
