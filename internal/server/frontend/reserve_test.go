package frontend

import (
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// fullDisks are down to their reserve, unless they have been given room.
type fullDisks struct {
	Blocks
	left  uint64
	roomy bool
}

func (d *fullDisks) Reserve() (uint64, bool) { return d.left, !d.roomy }

// For a week, one user orders all that each of the nodes lets through.
func TestAUserWhoNeverStopsLeavesTheOthersHalfOfTheReserve(t *testing.T) {
	const (
		reserve = 100 << 20
		mallory = format.UserID(1)
		bob     = format.UserID(2)
	)
	policy := *team.Policy
	policy.Nodes = slices.Repeat(policy.Nodes[:1], 3)
	disks := &fullDisks{left: reserve}
	var fronts []*Frontend
	for range policy.Nodes {
		f := bareFront()
		f.Blocks = disks
		f.tip.State.Policy = &policy
		fronts = append(fronts, f)
	}
	now := time.Now()
	for range 7 * 24 * 60 {
		now = now.Add(time.Minute)
		for _, f := range fronts {
			for f.spendReserve(mallory, nil, now) {
				disks.left -= leastCharge
			}
		}
	}
	if disks.left < reserve/2 || !fronts[0].spendReserve(bob, nil, now) {
		t.Fatalf("%d KB are left for the others", disks.left>>10)
	}

	fronts[0].chargeReserve(bob, 1<<20, now)
	if fronts[0].spendReserve(bob, nil, now) {
		t.Fatal("a user is not held to her allowance")
	}

	disks.roomy = true
	fronts[0].spendReserve(bob, nil, now)
	disks.roomy = false
	if !fronts[0].spendReserve(mallory, nil, now) || !fronts[0].spendReserve(bob, nil, now) {
		t.Error("what a user took is held against her when the disks are full the next time")
	}
}
