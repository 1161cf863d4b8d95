package raftlog

import (
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/lab/faketime"
)

// None of its calls arrives, since every address that it knows is one at which nothing answers to that key.
func TestANodeHearsOfAllTheMovesThatItHasMissed(t *testing.T) {
	faketime.Test(t, testANodeHearsOfAllTheMovesThatItHasMissed)
}

func testANodeHearsOfAllTheMovesThatItHasMissed(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{})
	away := c.nodes[2]
	c.kill(away)
	old := c.members()
	for _, n := range c.except(away) {
		n.log.Load().SetMembers(c.members(), 2)
		old[n.ID].Addr = away.Addr
	}
	l := away.open(c.config)
	l.SetMembers(old, 1)
	c.eventually("it has heard", func() bool {
		heard := l.Heard()
		return heard.Policy == 2 && slices.Equal(heard.Nodes, c.members())
	})
}
