package admit

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// For a week, one user orders all that each of the nodes lets through.
func TestAUserWhoNeverStopsLeavesTheOthersHalfOfTheReserve(t *testing.T) {
	const (
		reserve = 100 << 20
		mallory = format.UserID(1)
		bob     = format.UserID(2)
	)
	policy := &state.Policy{Nodes: make([]format.Node, 3), Users: make([]format.User, 3)}
	var disks struct {
		left  uint64
		roomy bool
	}
	disks.left = reserve
	var nodes []*Table
	for range policy.Nodes {
		nodes = append(nodes, NewTable(func() (uint64, bool) { return disks.left, !disks.roomy }))
	}
	now := time.Now()
	for range 7 * 24 * 60 {
		now = now.Add(time.Minute)
		for _, node := range nodes {
			for node.User(mallory).SpendReserve(policy, 0, now) {
				disks.left -= LeastCharge
			}
		}
	}
	if disks.left < reserve/2 || !nodes[0].User(bob).SpendReserve(policy, 0, now) {
		t.Fatalf("%d KB are left for the others", disks.left>>10)
	}

	nodes[0].User(bob).ChargeReserve(policy, 1<<20, now)
	if nodes[0].User(bob).SpendReserve(policy, 0, now) {
		t.Fatal("a user is not held to her allowance")
	}

	disks.roomy = true
	nodes[0].User(bob).SpendReserve(policy, 0, now)
	disks.roomy = false
	if !nodes[0].User(mallory).SpendReserve(policy, 0, now) || !nodes[0].User(bob).SpendReserve(policy, 0, now) {
		t.Error("what a user took is held against her when the disks are full the next time")
	}
}
