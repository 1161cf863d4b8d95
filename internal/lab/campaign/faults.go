package campaign

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"forkguard.dev/forkguard/client"
)

// A fault strikes a cluster under load, and returns while it is still in force.
// If what is left of the cluster ought to work, the fault waits to see it do so.
type fault struct {
	name   string
	weight int // how often it is drawn
	strike func(*trial) error
	mounts bool // it needs real file systems
	store  bool // it strikes the object store
	nodes  int  // if not 0, it is drawn only when all clusters have this size
}

// suits reports whether the fault may be drawn for clusters of a size, or of mixed sizes if that is 0.
func (f fault) suits(nodes int) bool { return f.nodes == nodes || f.nodes == 0 && nodes != 1 }

var faults = slices.Concat([]fault{
	{name: "kill", weight: 12, strike: one("kill")},
	{name: "pause", weight: 8, strike: one("pause")},
	{name: "cut", weight: 6, strike: one("cut")},
	{name: "kill-and-restart", weight: 8, strike: (*trial).bounce},
	{name: "partition", weight: 8, strike: (*trial).partition},
	{name: "one-way-partition", weight: 8, strike: (*trial).oneWay},
	{name: "broken-link", weight: 3, strike: (*trial).brokenLink},
	{name: "no-majority", weight: 3, strike: (*trial).noMajority},
	{name: "overlapping", weight: 5, strike: (*trial).overlap},
	{name: "kill-all", weight: 4, strike: (*trial).killAll},
	{name: "rolling-restart", weight: 2, strike: (*trial).roll},
	{name: "restart-with-one-down", weight: 4, strike: (*trial).restartWithOneDown, nodes: 3},
	{name: "replace-node", weight: 2, strike: (*trial).replaceNode},
	{name: "dead-voter", weight: 1, strike: (*trial).deadVoter},
	{name: "wiped-disk", weight: 4, strike: (*trial).wipe},
	{name: "killed-catching-up", weight: 3, strike: (*trial).killCatchingUp},
	{name: "kill-in-key-rotation", weight: 3, strike: (*trial).rotateKeys},
	{name: "left-behind", weight: 1, strike: (*trial).leaveBehind},
	{name: "old-disk", weight: 4, strike: (*trial).oldDisk},
	{name: "torn-log", weight: 4, strike: (*trial).tearLog},
	{name: "flipped-bits", weight: 4, strike: (*trial).flipBits},
	{name: "bare-majority", weight: 3, strike: (*trial).bareMajority},
	{name: "power-loss", weight: 6, strike: (*trial).powerLoss, mounts: true},
	{name: "power-loss-all", weight: 5, strike: (*trial).blackout, mounts: true},
	{name: "full-disk", weight: 1, strike: (*trial).fullDisk, mounts: true},
	{name: "full-disks", weight: 1, strike: (*trial).fullDisks, mounts: true},
	{name: "greedy-client", weight: 1, strike: func(t *trial) error { return t.flood(1, 128) }},
	{name: "overload", weight: 1, strike: func(t *trial) error { return t.flood(extraDevices, 32) }},
	{name: "hostile-user", weight: 1, strike: (*trial).hostileUser},
	{name: "stranger", weight: 1, strike: (*trial).stranger},
	{name: "slow-client", weight: 2, strike: (*trial).slowClient},
	{name: "restored-home", weight: 3, strike: (*trial).restoreHome},
	{name: "copied-home", weight: 3, strike: (*trial).copyHome},
	{name: "client-power-loss", weight: 3, strike: (*trial).clientPowerLoss, mounts: true},
	{name: "client-full-disk", weight: 3, strike: (*trial).clientFullDisk, mounts: true},
}, clockFaults, holderFaults, clientKills(), storeFaults, blockFaults, zoneFaults, slowFaults, jobFaults)

func one(op string) func(*trial) error {
	return func(t *trial) error { return t.endure(t.do(op, t.target())) }
}

// endure demands progress while a fault lasts, unless it failed to begin.
func (t *trial) endure(err error) error {
	if err != nil {
		return err
	}
	return t.progress(t.ctx)
}

// bounce brings a node back before the others have got over its death.
func (t *trial) bounce() error {
	err := t.do("kill", t.target())
	t.linger(300 * time.Millisecond)
	return err
}

// minority returns as many voters as can be spared.
func (t *trial) minority() ([]int, error) {
	voters, err := t.allVoters()
	if err != nil {
		return nil, err
	}
	start := t.rand.IntN(2) // with the leader, or without
	return voters[start:][:(len(voters)-1)/2], nil
}

func (t *trial) partition() error {
	few, err := t.minority()
	if err != nil {
		return err
	}
	t.excused = len(few) > 1
	return t.endure(t.cluster.Partition(few, t.except(few...)))
}

func (t *trial) oneWay() error {
	from := []int{t.target()}
	to := t.except(from...)
	if t.rand.IntN(2) == 0 {
		from, to = to, from
	}
	return t.endure(t.cluster.Silence(from, to))
}

// brokenLink parts two nodes that all the others can still reach.
func (t *trial) brokenLink() error {
	n := t.target()
	others := t.except(n)
	return t.endure(t.cluster.Partition([]int{n}, others[t.rand.IntN(len(others)):][:1]))
}

func (t *trial) noMajority() error {
	for _, n := range t.cluster.Members() {
		if err := t.cluster.Silence([]int{n}, t.except(n)); err != nil {
			return err
		}
	}
	t.linger(2 * time.Second)
	return nil
}

// overlap piles up faults with no care for a quorum.
func (t *trial) overlap() error {
	members := t.cluster.Members()
	for _, i := range t.rand.Perm(len(members))[:3] {
		if err := t.do([]string{"kill", "pause", "cut"}[t.rand.IntN(3)], members[i]); err != nil {
			return err
		}
		t.linger(500 * time.Millisecond)
	}
	return nil
}

func (t *trial) killAll() error {
	return errors.Join(t.do("pause", t.cluster.Members()...), t.do("kill", t.cluster.Members()...))
}

func (t *trial) roll() error {
	for _, n := range t.cluster.Members() {
		t.down[n] = true
		if err := errors.Join(t.cluster.Stop(n), t.heal()); err != nil {
			return err
		}
	}
	return nil
}

// restartWithOneDown restarts one of three in good order, while another is dead.
func (t *trial) restartWithOneDown() error {
	voters, err := t.allVoters()
	if err != nil {
		return err
	}
	order := t.rand.Perm(len(voters))
	dead, n := voters[order[0]], voters[order[1]]
	if err := t.endure(t.do("kill", dead)); err != nil {
		return err
	}
	return t.endure(errors.Join(t.cluster.Stop(n), t.cluster.Start(n)))
}

// rotateKeys revokes a device, which voids every update in flight and has it
// made again under new keys, and kills a node meanwhile.
func (t *trial) rotateKeys() error {
	ctx, cancel := context.WithTimeout(t.ctx, patience)
	defer cancel()
	leaver, n := fmt.Sprint("leaver", unique()), t.target()
	if err := t.enrol(ctx, []string{leaver}, nil); err != nil {
		return err
	}
	revoked := make(chan error)
	go func() { revoked <- t.admin.Revoke(ctx, leaver) }()
	t.linger(30 * time.Millisecond)
	return t.endure(errors.Join(t.do("kill", n), <-revoked))
}

func (t *trial) addNode() error {
	if err := t.addDisk(t.cluster.NodePath(t.cluster.Nodes(), "data")); err != nil {
		return err
	}
	err := within(patience, func(ctx context.Context) error {
		_, err := t.cluster.Add(ctx, t.admin)
		return err
	})
	if err != nil {
		return err
	}
	return t.heal()
}

// retire drains a node and removes it.
func (t *trial) retire(n int) error {
	ctx, cancel := context.WithTimeout(t.ctx, patience)
	defer cancel()
	if err := t.admin.SetNodeState(ctx, n, client.Draining); err != nil {
		return err
	}
	drained := func() bool { return t.metric(n, "drained") == 1 && t.metric(n, "voter") == 0 }
	if err := await(ctx, fmt.Sprint("node ", n, " to drain"), drained); err != nil {
		return err
	}
	return t.cluster.Remove(ctx, t.admin, n)
}

func (t *trial) replaceNode() error {
	old := t.target()
	if err := t.addNode(); err != nil {
		return err
	}
	return t.retire(old)
}

// deadVoter sees a learner take the place of a voter that stays away.
func (t *trial) deadVoter() error {
	if len(t.cluster.Members()) <= 5 {
		return errMissed
	}
	voters, err := t.allVoters()
	if err != nil {
		return err
	}
	if err := t.endure(t.do("kill", voters[t.rand.IntN(2)])); err != nil {
		return err
	}
	_, err = t.allVoters()
	return err
}
