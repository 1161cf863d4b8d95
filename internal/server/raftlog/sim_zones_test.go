package raftlog

import (
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// mostVotesInAZone counts for itself, with none of the code under test.
func (s *simulation) mostVotesInAZone() (most int) {
	votes := map[byte]int{}
	for _, id := range s.voters.ids {
		votes[s.zones[id]]++
		most = max(most, votes[s.zones[id]])
	}
	return most
}

func (s *simulation) aZoneHasAQuorum() bool { return s.mostVotesInAZone() >= s.voters.quorum() }

func (s *simulation) awaitSpreadVoters(count int) {
	isSpread := func() bool { return len(s.voters.ids) == count && count-s.mostVotesInAZone() >= s.voters.quorum() }
	if !s.until(simPatience, isSpread) {
		s.fail("no progress", "in zones %s the voters stay %v", s.zones, s.voters.ids)
	}
}

// zoneLayouts have the number of voters that each allows.
var zoneLayouts = map[string]int{"abc": 3, "aaabc": 3, "aaaabbcc": 5, "aaaabbc": 5, "aaaaabcd": 5, "abcabcab": 5}

func TestVotesMoveOnceTheNodesHaveZones(t *testing.T) {
	for zones, voters := range zoneLayouts {
		simulateSeeds(t, 2, func(s *simulation) {
			s.found(len(zones))
			s.demandProgress(s.nodes)
			s.zones = zones
			for _, n := range s.up() {
				n.process.log.SetMembers(s.members(len(zones)), 0)
			}
			s.awaitSpreadVoters(voters)
			s.demandProgress(s.nodes)
			s.over = true
		})
	}
}

func TestTheLogGoesOnWithoutAZoneAndNoOtherGetsAQuorum(t *testing.T) {
	for zones, voters := range zoneLayouts {
		for lost := range strings.SplitSeq("ac", "") {
			simulateSeeds(t, 1, func(s *simulation) {
				s.config.ReplaceAfter = time.Second
				s.zones = zones
				s.found(len(zones))
				s.demandProgress(s.nodes)
				gone := s.where(func(n *simNode) bool { return zones[n.id] == lost[0] })
				s.crash(gone...)
				if s.until(4*time.Second, s.aZoneHasAQuorum) {
					s.fail("one zone", "in zones %s without %s the voters are %v", zones, lost, s.voters.ids)
				}
				s.demandProgress(s.up())
				s.start(gone...)
				s.demandProgress(s.nodes)
				s.awaitSpreadVoters(voters)
				s.over = true
			})
		}
	}
}

// The cluster is given its zones while it has four voters, and a fifth node that is down.
func TestNoZoneKeepsTwoOfFourVotes(t *testing.T) {
	simulateSeeds(t, 5, func(s *simulation) {
		s.found(4)
		s.demandProgress(s.nodes)
		s.addNode()
		s.zones = "abcab"
		for _, n := range s.up() {
			n.process.log.SetMembers(s.members(5), 0)
		}
		s.awaitSpreadVoters(3)
		if s.until(5*time.Second, func() bool { return len(s.voters.ids) != 3 }) {
			s.fail("one zone", "the voters have become %v", s.voters.ids)
		}
		s.over = true
	})
}

func TestNoZoneKeepsAQuorumWhileASpareNodeIsDown(t *testing.T) {
	simulateSeeds(t, 5, func(s *simulation) {
		s.found(5)
		s.demandProgress(s.nodes)
		s.addNode()
		s.zones = "aaabcc"
		for _, n := range s.up() {
			n.process.log.SetMembers(s.members(6), 0)
		}
		s.awaitSpreadVoters(3)
		s.over = true
	})
}

func TestRemovingALostZonesVotersGivesNoZoneAQuorum(t *testing.T) {
	simulateSeeds(t, 5, func(s *simulation) {
		s.zones = "aabbcb"
		s.found(6)
		s.demandProgress(s.nodes)
		s.crash(s.nodes[2], s.nodes[3], s.nodes[5])
		s.until(2*time.Second, s.aZoneHasAQuorum) // or the leader would give the third a vote
		s.demandProgress(s.up())
		s.setState(s.nodes[2], format.NodeRemoved)
		s.setState(s.nodes[3], format.NodeRemoved)
		s.until(simPatience, func() bool { return len(s.voters.ids) == 2 || s.aZoneHasAQuorum() })
		if len(s.voters.ids) != 2 || s.aZoneHasAQuorum() {
			s.fail("one zone", "the voters are %v", s.voters.ids)
		}
		s.over = true
	})
}

func TestTwoZonesOfTwoRestartWithoutADeadNode(t *testing.T) {
	simulateSeeds(t, 5, func(s *simulation) {
		s.config.ReplaceAfter = time.Second
		s.zones = "aabb"
		s.found(4)
		s.demandProgress(s.nodes)
		s.crash(s.nodes[3])
		s.sleep(5 * time.Second)
		s.demandProgress(s.up())
		s.restart(s.nodes[:3]...)
		s.demandProgress(s.up())
		s.over = true
	})
}

// In two zones, any node's word that it has synced an entry stands for its zone.
func TestSyncPutsAllThatIsCommittedOnAnyNodesDisk(t *testing.T) {
	simulateSeeds(t, 20, func(s *simulation) {
		s.found(7)
		s.demandProgress(s.nodes)
		for range 3 {
			s.strike(2)
			s.recover()
			n := oneOf(s, s.nodes...)
			s.save(n, simPatience)
			if s.over {
				return
			}
			l, isSynced := n.process.log, false
			commit := l.hard.commit
			l.Sync(func() { isSynced = true })
			if !s.until(simPatience, func() bool { return isSynced }) {
				s.fail("no progress", "node %v does not sync", n)
			}
			s.cutPower(n)
			s.start(n)
			if !s.over && !s.holds(n.process.log, commit) {
				s.fail("lost entry", "node %v has synced, and lacks entry %d", n, commit)
			}
		}
	})
}
