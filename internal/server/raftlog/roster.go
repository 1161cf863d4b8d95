package raftlog

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A Roster is one node's list of the members. A node that has missed a move cannot learn of it from the
// log, since it may need the moved node to get that. So peers tell each other, and the newer policy wins.
// Keys are pinned, so a wrong address can only cost time.
type Roster struct {
	Policy  uint64 // the number of the policy that the addresses are from
	Nodes   []format.Node
	Current bool // the sender was ready, so its policy is of the history that goes on
}

// Code implements codec.Value.
func (r *Roster) Code(c *codec.Coder) {
	codec.Uint(c, &r.Policy)
	codec.List(c, &r.Nodes, maxMembers)
	c.Bool(&r.Current)
}

func (r Roster) has(n format.Node) bool {
	return slices.ContainsFunc(r.Nodes, func(m format.Node) bool { return m.ID == n.ID && m.Key == n.Key })
}

func (l *Log) newRoster() *Roster {
	return &Roster{Policy: l.given.Policy, Nodes: slices.Clone(l.members), Current: l.Status().Ready}
}

// tellSilentPeers is called at every tick. A silent peer may be calling an address that this node has left.
func (l *Log) tellSilentPeers() {
	if l.ticks%staleTicks != 0 || l.given.Policy == 0 {
		return
	}
	roster := l.newRoster()
	// Followers hardly talk to each other, so they need another sign. The peer may not know the leader.
	mayNeedIt := func(id format.NodeID) bool {
		return !l.leader.known || l.leading() || l.cfg.IsCutOff != nil && l.cfg.IsCutOff(id)
	}
	for _, n := range l.members {
		if p := l.peers[n.ID]; l.isPeer(n) && l.ticks-max(p.heard, p.reported) >= staleTicks && mayNeedIt(n.ID) {
			l.send(n.ID, message{roster: roster})
		}
	}
}

func (l *Log) receiveRoster(r Roster) {
	// A node with a wrong id would take itself for one of its peers.
	if self := l.memberIndex(l.cfg.Self); self >= 0 && !r.has(l.members[self]) {
		return
	}
	if len(l.members) < maxMembers {
		l.learnMembers(r.Nodes)
	}
	isNewer := r.Policy > max(l.given.Policy, l.heard.Policy)
	isSurer := r.Current && !l.heard.Current
	if !isNewer && !isSurer || !r.Current && l.Status().Ready {
		return
	}
	l.heard = r
	l.changed.raise()
	for _, n := range r.Nodes {
		if p := l.peers[n.ID]; p != nil && !l.given.has(n) { // so SetMembers will not move it
			known := &l.members[l.memberIndex(n.ID)]
			if known.Key == n.Key {
				known.Addr = n.Addr
				p.update(*known)
			}
		}
	}
}

// Heard returns the best roster that a peer has sent, if any. Its addresses count once they are given to SetMembers.
func (l *Log) Heard() Roster {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.heard
}
