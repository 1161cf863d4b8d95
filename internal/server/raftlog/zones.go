package raftlog

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// A zoneLayout says how votes are to be spread over failure zones. With enough zones, each has so few that the
// others are a quorum. So every committed entry is in two zones, and the log goes on without any one.
//
// No change of voters brings a zone nearer to having a quorum of its own, unless it takes the vote of a removed node.
// So a lost zone keeps a vote rather than pass it to one of the two that are left.
type zoneLayout struct {
	members []format.Node
	spreads bool // there are enough zones
	limit   int  // of votes in one zone
	seats   int  // how many voters that allows
}

func newZoneLayout(members []format.Node) zoneLayout {
	sizes := format.FailureZoneSizes(members)
	if len(sizes) < format.MinFailureZones {
		return zoneLayout{members: members, limit: MaxVoters, seats: MaxVoters}
	}
	const minority = MaxVoters / 2
	room := 0
	for _, size := range sizes {
		room += min(size, minority)
	}
	if room < MaxVoters { // of three or four voters, only one can be lost
		return zoneLayout{members: members, spreads: true, limit: 1, seats: len(sizes)}
	}
	return zoneLayout{members: members, spreads: true, limit: minority, seats: MaxVoters}
}

func (z zoneLayout) zoneOf(id format.NodeID) format.FailureZone {
	i := slices.IndexFunc(z.members, func(n format.Node) bool { return n.ID == id })
	if i < 0 {
		return ""
	}
	return z.members[i].FailureZone
}

// inZoneOf counts the voters in the zone of a node, if it has one.
func (z zoneLayout) inZoneOf(id format.NodeID, voters []format.NodeID) (count int) {
	zone := z.zoneOf(id)
	for _, voter := range voters {
		if zone != "" && z.zoneOf(voter) == zone {
			count++
		}
	}
	return count
}

func (z zoneLayout) isOverLimit(voters []format.NodeID, id format.NodeID) bool {
	return z.inZoneOf(id, voters) > z.limit
}

// crowding is how many more votes the largest zone has than all others together, or 0.
func (z zoneLayout) crowding(voters []format.NodeID) (most int) {
	for _, id := range voters {
		if z.spreads {
			most = max(most, 2*z.inZoneOf(id, voters)-len(voters))
		}
	}
	return most
}

// survivesAnyLoss reports whether the voters have a quorum without any one zone.
func (z zoneLayout) survivesAnyLoss(voters []format.NodeID) bool {
	hasHalf := func(id format.NodeID) bool { return 2*z.inZoneOf(id, voters) >= len(voters) }
	return z.spreads && !slices.ContainsFunc(voters, hasHalf)
}

// isSaferWithout reports whether taking a vote lets the log outlast any zone, or brings a zone nearer to needing another for a quorum.
func (z zoneLayout) isSaferWithout(voters []format.NodeID, id format.NodeID) bool {
	return z.outvotesOthers(voters, id) || !z.survivesAnyLoss(voters) && z.survivesAnyLoss(without(voters, id))
}

// outvotesOthers reports whether a voter's zone has a quorum of its own, though another zone has a vote.
func (z zoneLayout) outvotesOthers(voters []format.NodeID, id format.NodeID) bool {
	return z.crowding(without(voters, id)) < z.crowding(voters) && z.inZoneOf(id, voters) < len(voters)
}

// mayAdd reports whether spare is to get a vote now. Between three voters and five, a zone may have two of four.
// That step is taken only if the next can follow at once: a fifth voter, or the removal of the one that spare replaces.
func (z zoneLayout) mayAdd(spare format.NodeID, voters, keepers, candidates []format.NodeID) bool {
	if len(voters) >= MaxVoters {
		return false
	}
	more := append(slices.Clip(voters), spare)
	if !z.survivesAnyLoss(voters) || z.survivesAnyLoss(more) || z.inZoneOf(spare, keepers) == 0 {
		return true
	}
	_, hasFifth := z.nextVoter(more, append(slices.Clip(keepers), spare), candidates)
	return hasFifth
}

// nextVoter picks the first of some candidates from the zone with the fewest keepers:
// those voters that are neither dead nor leaving.
func (z zoneLayout) nextVoter(voters, keepers, candidates []format.NodeID) (best format.NodeID, found bool) {
	fewest := z.limit
	for _, id := range candidates {
		neighbours := z.inZoneOf(id, keepers)
		if neighbours >= fewest || slices.Contains(voters, id) {
			continue
		}
		if len(voters) == 0 || z.crowding(append(slices.Clip(voters), id)) <= z.crowding(voters) {
			best = id
			fewest = neighbours
		}
	}
	return best, fewest < z.limit
}

func without(ids []format.NodeID, id format.NodeID) []format.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(other format.NodeID) bool { return other == id })
}
