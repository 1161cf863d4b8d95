package campaign

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/harm"
)

// blockFaults aim at the copies of blocks, in clusters of the sizes where those were once lost.
var blockFaults = []fault{
	{name: "blocks-three-owners-out", weight: 1, nodes: 8, strike: thenCheckCold((*trial).threeOwnersOut)},
	{name: "blocks-disks-replaced", weight: 1, nodes: 8, strike: thenCheckCold((*trial).replaceDisks)},
	{name: "blocks-grown-from-one", weight: 1, nodes: 1, strike: thenCheckCold((*trial).growFromOne)},
}

// thenCheckCold follows a fault with a restart of all nodes, so that no block is
// only in their memory, and has a new device check every file.
func thenCheckCold(strike func(*trial) error) func(*trial) error {
	return func(t *trial) error {
		if err := strike(t); err != nil {
			return err
		}
		if err := t.heal(); err != nil {
			return err
		}
		if err := errors.Join(t.killAll(), t.heal()); err != nil {
			return err
		}
		name := fmt.Sprint("checker", unique())
		err := within(patience, func(ctx context.Context) error { return t.enrol(ctx, []string{name}, nil) })
		if err != nil {
			return err
		}
		return harm.Run(t.Binary, "--home", t.home(name), "--timeout", patience.String(), "check")
	}
}

// threeOwnersOut cuts off the three learners while small files are saved, and keeps
// them away until the others have dropped that part of the log.
func (t *trial) threeOwnersOut() error {
	voters, err := t.allVoters()
	if err != nil {
		return err
	}
	out := t.except(voters...)
	before := t.snapshotsRestored(out[0])
	t.excused = true
	if err := t.saveSmallFiles(func() error { return t.do("cut", out...) }); err != nil {
		return err
	}
	if err := errors.Join(t.outrunLog(), t.heal()); err != nil {
		return err
	}
	if t.snapshotsRestored(out[0]) == before {
		return errMissed
	}
	return nil
}

// saveSmallFiles saves enough that any three nodes own some, right after a fault has begun.
func (t *trial) saveSmallFiles(fault func() error) error {
	ctx, cancel := context.WithTimeout(t.ctx, patience)
	defer cancel()
	dir := fmt.Sprint("/small", unique())
	changes := []client.Change{client.Mkdir(dir, client.Attr{})}
	for i := range 300 {
		path := fmt.Sprint(dir, "/", i)
		content, err := t.admin.Seal(ctx, path, []byte{1})
		if err != nil {
			return err
		}
		changes = append(changes, client.Write(path, content, client.Attr{}))
	}
	if err := fault(); err != nil {
		return err
	}
	for batch := range slices.Chunk(changes, 50) { // so few travel in the log
		if _, err := t.admin.Apply(ctx, batch...); err != nil {
			return err
		}
	}
	return nil
}

// replaceDisks wipes three nodes, each as soon as the one before is ready.
func (t *trial) replaceDisks() error {
	members := t.cluster.Members()
	for _, i := range t.rand.Perm(len(members))[:3] {
		if err := t.replaceDisk(members[i]); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) replaceDisk(n int) error {
	if err := errors.Join(t.do("kill", n), harm.Empty(t.data(n)), t.cluster.Start(n)); err != nil {
		return err
	}
	return t.awaitReady(n)
}

// awaitReady waits for what /readyz does.
func (t *trial) awaitReady(n int) error {
	ready := func() bool { return t.metric(n, "ready") == 1 && t.metric(n, "refilling") == 0 }
	return await(t.ctx, fmt.Sprint("node ", n, " to be ready"), ready)
}

// growFromOne brings a cluster of one up to three, and replaces the disk of its founder.
func (t *trial) growFromOne() error {
	for len(t.cluster.Members()) < 3 {
		if err := t.addNode(); err != nil {
			return err
		}
	}
	if _, err := t.allVoters(); err != nil {
		return err
	}
	if err := errors.Join(t.awaitReady(1), t.awaitReady(2)); err != nil {
		return err
	}
	return t.replaceDisk(0)
}
