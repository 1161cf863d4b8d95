package verify

import (
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A header names its policy by a hash, and each amendment names the policy before it. So the
// amendments that lead to a signed head rest on the node's signature, and not on the word of whoever
// shows them. They are that head's lineage.
//
// Admissions are enough while all agree on who is an administrator, and no note is stale.
// So a note carries its lineage once a generation has begun or a key has lost its office.

// maxLineage is how many bytes of amendments leave room for the rest of a note, as text.
const maxLineage = 8 << 20

// A lineage finds amendments by the hash of the policy that each gives.
type lineage map[format.Hash]*format.Amendment

func newLineage(amendments []format.Amendment) lineage {
	l := lineage{}
	for i := range amendments {
		if amendments[i].Number > 0 {
			l[amendments[i].Hash()] = &amendments[i]
		}
	}
	return l
}

// leadingTo returns as many of the last amendments of a policy as l has, oldest first.
func (l lineage) leadingTo(policy format.Hash) (chain []format.Amendment) {
	for a := l[policy]; a != nil; a = l[a.Prev] {
		chain = append(chain, *a)
	}
	slices.Reverse(chain)
	return chain
}

// leadingToAny returns the amendments that lead to any of some heads, once each.
func leadingToAny(amendments []format.Amendment, heads []VectorCheckpoint) (all []format.Amendment) {
	l := newLineage(amendments)
	for _, head := range heads {
		for _, a := range l.leadingTo(head.Header.Policy) {
			all = append(all, a)
			delete(l, a.Hash())
		}
	}
	return all
}

// LineageOf returns what the client's own note should carry, given all the amendments that its device has kept.
func (c *Client) LineageOf(n *Note, kept []format.Amendment) []format.Amendment {
	if c.Policy == nil || n.Head.Generation == 0 && !anyLostOffice(c.Policy, kept) {
		return nil
	}
	all := leadingToAny(kept, append([]VectorCheckpoint{{Checkpoint: n.Head}}, n.Endorsements...))
	if isTooLong(all) {
		return nil
	}
	return all
}

// KnownNodes returns what the client's note says if it must go without its lineage: the only nodes
// that the client is sure to believe. While no key has lost its office it believes any admission, and says nothing.
func (c *Client) KnownNodes(kept []format.Amendment) (keys []format.PublicKey) {
	if c.Policy == nil || !anyLostOffice(c.Policy, kept) {
		return nil
	}
	for _, node := range c.Policy.Nodes {
		keys = append(keys, node.Key)
	}
	return keys
}

func isTooLong(amendments []format.Amendment) bool {
	size := 0
	for i := range amendments {
		size += len(codec.Encode(&amendments[i]))
	}
	return size > maxLineage
}

// anyLostOffice reports whether a device of somebody who has been an administrator is not one now.
func anyLostOffice(p *state.Policy, kept []format.Amendment) bool {
	appointed := map[format.UserID]bool{}
	for _, a := range kept {
		for _, u := range a.Users {
			appointed[u.ID] = appointed[u.ID] || u.Admin
		}
	}
	return slices.ContainsFunc(p.Devices, func(d format.Device) bool { return appointed[d.User] && !p.Administers(d.ID) })
}

// Bequest returns those of a device's amendments that its successor's endorsements need, and that successor's history lacks.
func (c *Client) Bequest(kept []format.Amendment, successor *state.Policy) []format.Amendment {
	var heads []VectorCheckpoint
	for _, e := range slices.Concat(c.Inherited, c.Endorsements) {
		heads = append(heads, e.Standing)
	}
	return slices.DeleteFunc(leadingToAny(kept, heads), func(a format.Amendment) bool { return successor.HasVersion(a.Number, a.Hash()) })
}

// lineageClash returns what shows that a head has an amendment in a place where the client's history
// has none or another, or nil. Keys that were revoked can make up a vector, but not this.
func (c *Client) lineageClash(head *format.Checkpoint, l lineage) *HeadConflict {
	if c.Head.Header.Number == 0 || head.Header.Number == 0 { // no node has signed the genesis
		return nil
	}
	for _, a := range l.leadingTo(head.Header.Policy) {
		isPast := a.Number <= c.Policy.Number || a.Position.Epoch <= c.Head.Header.Number
		if isPast && !c.Policy.HasVersion(a.Number, a.Hash()) {
			return &HeadConflict{{Checkpoint: c.Head}, {Checkpoint: *head}}
		}
	}
	return nil
}

// maxRenumbered bounds the work that a note's endorsements can cause.
const maxRenumbered = 8

// isEndorsed reports whether a note's signers are among some nodes, or named by a policy that one of
// those has signed, and so on. Honest nodes name no others, even on a history that was cut off.
func (n *Note) isEndorsed(nodes []format.Node, l lineage) bool {
	nodes = slices.Clone(nodes)
	unread := maps.Clone(l)
	renumbered := 0
	for _, s := range slices.Backward(n.Endorsements) {
		e := &Note{FS: n.FS, Head: s.Checkpoint}
		if e.checkSigners(nodes) != nil && renumbered < maxRenumbered {
			e = e.renumbered(nodes)
			renumbered++
		}
		if s.Size() == 1 || e.checkSigners(nodes) != nil {
			continue
		}
		for _, a := range unread.leadingTo(s.Header.Policy) {
			nodes = append(nodes, a.Nodes...)
			delete(unread, a.Hash())
		}
	}
	return n.renumbered(nodes).checkSigners(nodes) == nil
}
