package raftlog

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

// rotLastSync cuts a node's power and spoils its last synced record. Without a copy, that passes for a torn write.
func (s *simulation) rotLastSync(n *simNode) {
	s.cutPower(n)
	if d := n.disk; len(d.records) > 0 && !d.records[len(d.records)-1].copied {
		d.records = d.records[:len(d.records)-1]
		d.synced = len(d.records)
	}
}

func TestASoleVoterLosesNoEntryToRotInItsLastRecord(t *testing.T) {
	for _, founders := range []int{1, 3} {
		simulateSeeds(t, 10, func(s *simulation) {
			s.found(founders)
			s.demandProgress(s.nodes)
			sole := s.nodes[0]
			// The machine keeps two nodes active, so the others leave by the log's list alone.
			members := s.members(founders)
			for i := range members[1:] {
				members[1+i].State = format.NodeDraining
			}
			for _, n := range s.up() {
				n.process.log.SetMembers(members, 0)
			}
			if !s.until(simPatience, func() bool { return sole.process.log.voters.isOnly(sole.id) }) {
				s.fail("no progress", "the voters stay %v", s.voters.ids)
			}
			s.save(sole, simPatience)
			s.rotLastSync(sole)
			s.start(sole)
			s.demandProgress([]*simNode{sole})
			s.over = true
		})
	}
}
