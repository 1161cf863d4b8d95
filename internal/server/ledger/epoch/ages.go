package epoch

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// An AgeVote is one node's opinion of what may expire. Votes go through the log,
// so all nodes count the same ones, and no node's clock decides alone.
type AgeVote struct {
	Node format.NodeID
	// Old is a size of the history that the node saw a whole retention period ago, and ShownFor more,
	// measured in the time that it has been running since.
	Old uint64
	// Date is the node's calendar when it voted, in Unix nanoseconds.
	Date int64
}

func (v *AgeVote) Code(c *codec.Coder) {
	codec.Uint(c, &v.Node)
	codec.Uint(c, &v.Old)
	codec.Int(c, &v.Date)
}

// AgeVotes holds the latest vote of each node. It is replaced, never changed in place.
type AgeVotes struct {
	votes []AgeVote
	// HorizonDate is the agreed date when the horizon last rose.
	HorizonDate int64
}

func (a *AgeVotes) Code(c *codec.Coder) {
	codec.List(c, &a.votes, format.MaxNodes)
	codec.Int(c, &a.HorizonDate)
}

// Of returns a node's vote, which has only zeros if there is none.
func (a *AgeVotes) Of(node format.NodeID) AgeVote {
	for _, v := range a.votes {
		if v.Node == node {
			return v
		}
	}
	return AgeVote{Node: node}
}

// Cast replaces a node's vote. Its date may fall, as it does when a clock is mended.
func (a *AgeVotes) Cast(vote *AgeVote, p *state.Policy) {
	if vote == nil || int(vote.Node) >= len(p.Nodes) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(a.votes), func(v AgeVote) bool { return v.Node == vote.Node })
	a.votes = append(others, *vote)
}

// Agreed returns the largest size and the latest date that more than half of the
// policy's nodes have reached in their votes.
func (a *AgeVotes) Agreed(p *state.Policy) (old uint64, date int64) {
	var sizes []uint64
	var dates []int64
	for _, n := range p.Nodes {
		if n.State != format.NodeRemoved {
			vote := a.Of(n.ID)
			sizes = append(sizes, vote.Old)
			dates = append(dates, vote.Date)
		}
	}
	slices.Sort(sizes)
	slices.Sort(dates)
	median := (len(sizes) - 1) / 2
	return sizes[median], dates[median]
}

// ShownFor returns for how long a state may still answer reads once another has followed it. Its period
// of retention begins only then, so that the epoch in an answer can be looked at for a whole period.
func ShownFor(retention time.Duration) time.Duration {
	if retention == 0 {
		return time.Minute
	}
	return min(retention/8, time.Minute)
}
