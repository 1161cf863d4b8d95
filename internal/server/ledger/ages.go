package ledger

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
	// Old is a size of the history that the node saw a whole retention period ago,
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

// ageVotes holds the latest vote of each node. It is replaced, never changed in place.
type ageVotes struct {
	votes []AgeVote
	// horizonDate is the agreed date when the horizon last rose.
	horizonDate int64
}

func (a *ageVotes) Code(c *codec.Coder) {
	codec.List(c, &a.votes, format.MaxNodes)
	codec.Int(c, &a.horizonDate)
}

func (a *ageVotes) of(node format.NodeID) AgeVote {
	for _, v := range a.votes {
		if v.Node == node {
			return v
		}
	}
	return AgeVote{Node: node}
}

// cast replaces a node's vote. Its date may fall, as it does when a clock is mended.
func (a *ageVotes) cast(vote *AgeVote, p *state.Policy) {
	if vote == nil || int(vote.Node) >= len(p.Nodes) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(a.votes), func(v AgeVote) bool { return v.Node == vote.Node })
	a.votes = append(others, *vote)
}

// agreed returns the largest size and the latest date that more than half of the
// policy's nodes have reached in their votes.
func (a *ageVotes) agreed(p *state.Policy) (old uint64, date int64) {
	var sizes []uint64
	var dates []int64
	for _, n := range p.Nodes {
		if n.State != format.NodeRemoved {
			vote := a.of(n.ID)
			sizes = append(sizes, vote.Old)
			dates = append(dates, vote.Date)
		}
	}
	slices.Sort(sizes)
	slices.Sort(dates)
	median := (len(sizes) - 1) / 2
	return sizes[median], dates[median]
}

// AgeVoteOf returns a node's latest vote, which has only zeros if there is none.
func (hist *History) AgeVoteOf(node format.NodeID) AgeVote {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.ages.of(node)
}

// AgreedAge returns the size of the history that a majority of the nodes find a
// whole retention period old, and the date that a majority say it is at least.
func (hist *History) AgreedAge() (old uint64, date time.Time) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	old, nanos := hist.ages.agreed(hist.tip().State.Policy)
	return old, time.Unix(0, nanos)
}

// HorizonDate returns the date by which the nodes judged the horizon's marks, in
// Unix nanoseconds. A client whose clock is well before it cannot accept them.
func (hist *History) HorizonDate() int64 {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.ages.horizonDate
}
