package admit

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A node that cannot write its tree's pages keeps all changes in memory, so a user who only adds
// would in the end kill it, and keep it from starting again. So the tree's memory has a limit, at
// which updates that could enlarge it are void, as on a full disk. The last part
// before the limit is rationed, so that whoever filled the rest is stopped first.
const (
	reserveDivisor = 8  // of the limit
	reserveShares  = 16 // in that part
	// changeGrowth is about the most that one change adds beside its own bytes: a
	// chain of branches to a name that is nearly another's.
	changeGrowth = 10 << 10
)

// Growth rations the last of the tree's memory. It is for one goroutine at a time.
type Growth struct {
	Limit int                   // how many bytes the tree may take, or 0 for any number
	grown map[format.UserID]int // by each user since the tree became tight
}

// NearlyFull reports whether the tree has nearly all the memory that it may have, and a flush will not mend that.
func (g *Growth) NearlyFull(e *epoch.Epoch) bool {
	return g.Limit > 0 && e.TreeBytes-e.Unflushed > g.Limit-g.Limit/reserveDivisor
}

// growth returns about the most that a structure can add to the tree.
func growth(s *format.Structure) int {
	count, removes := 0, false
	for i := range s.Update.Changes {
		c := &s.Update.Changes[i]
		if c.Action.Creates() || c.Action.HasTo() || len(c.Attr.Xattrs) > 0 {
			count++
		}
		removes = removes || format.Remove <= c.Action && c.Action <= format.RemoveTree
	}
	// A link stays for ever. A removal makes room for its own, and must work in a full tree.
	if count == 0 && s.Update.Link != nil && !removes {
		count = 1
	}
	if count == 0 {
		return 0
	}
	return count*changeGrowth + state.StructureSize(s)
}

// Note counts an epoch's updates against their users' rations.
func (g *Growth) Note(e *epoch.Epoch) {
	if !g.NearlyFull(e) {
		g.grown = nil
		return
	}
	if g.grown == nil {
		g.grown = map[format.UserID]int{}
	}
	for i := range e.Counted {
		n := &e.Counted[i]
		if more := growth(&n.Structure); more > 0 && n.Result.Status == format.OK {
			// Its cost tells if it wrote more than it seems to, as through hard links.
			g.grown[e.State.Policy.UserOf(&n.Structure)] += max(more, e.Costs[i])
		}
	}
}

// Allows reports whether the tree has room for a user's structure.
func (g *Growth) Allows(tip *epoch.Epoch, user format.UserID, structure *format.Structure) bool {
	if !g.NearlyFull(tip) {
		return true
	}
	more := growth(structure)
	ration := g.Limit / reserveDivisor / reserveShares
	return more == 0 || tip.TreeBytes+more <= g.Limit && g.grown[user]+more <= ration
}
