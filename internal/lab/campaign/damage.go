package campaign

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/harm"
	"forkguard.dev/forkguard/internal/lab/history"
)

func (t *trial) data(n int) string { return t.cluster.NodePath(n, "data") }

// spoil kills a node and damages its disk. Then it waits, as operators are told
// to, until the node is back and has been sent its blocks again.
func (t *trial) spoil(n int, damage func() error) error {
	if err := t.do("kill", n); err != nil {
		return err
	}
	if err := damage(); err != nil {
		return err
	}
	t.linger(300 * time.Millisecond)
	return t.repair(n)
}

func (t *trial) repair(n int) error {
	rounds := map[int]float64{}
	for _, other := range t.except(n) {
		rounds[other] = t.metric(other, "repair_rounds_total")
	}
	if err := t.heal(); err != nil {
		return err
	}
	return t.repaired(rounds)
}

func (t *trial) repaired(rounds map[int]float64) error {
	for n, before := range rounds {
		done := func() bool {
			return t.metric(n, "repair_rounds_total") > before && t.metric(n, "blocks_unsettled") == 0
		}
		if err := await(t.ctx, fmt.Sprint("node ", n, " to repair blocks"), done); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) wipe() error {
	n := t.target()
	return t.spoil(n, func() error { return harm.Empty(t.data(n)) })
}

// killCatchingUp wipes a node, and kills it again and again while it recovers.
func (t *trial) killCatchingUp() error {
	n := t.target()
	return t.spoil(n, func() error {
		err := harm.Empty(t.data(n))
		for i := 0; i < 3 && err == nil; i++ {
			err = t.cluster.Start(n)
			t.linger(400 * time.Millisecond)
			err = errors.Join(err, t.do("kill", n))
		}
		return err
	})
}

// leaveBehind keeps a node away until the others have dropped the log that it
// needs, so that it must take a snapshot. It is killed once on the way.
func (t *trial) leaveBehind() error {
	n := t.target()
	before := t.snapshotsRestored(n)
	err := t.spoil(n, func() error {
		err := errors.Join(t.outrunLog(), t.cluster.Start(n))
		t.linger(2 * time.Second)
		return errors.Join(err, t.do("kill", n))
	})
	if err == nil && t.snapshotsRestored(n) == before {
		return errMissed
	}
	return err
}

func (t *trial) snapshotsRestored(n int) int {
	log, _ := os.ReadFile(t.cluster.NodePath(n, "log"))
	return bytes.Count(log, []byte("restored a snapshot"))
}

// outrunLog saves more than the nodes keep of the log.
func (t *trial) outrunLog() (err error) {
	const ballast, updates, changes = 8000, 200, 100 // 160 MB
	attr := client.Attr{Xattrs: map[string][]byte{"user.ballast": make([]byte, ballast)}}
	heavy := slices.Repeat([]client.Change{client.Write("/ballast", nil, attr)}, changes)
	for i := 0; i < updates && err == nil; i++ {
		err = within(patience, func(ctx context.Context) error {
			_, err := t.admin.Apply(ctx, heavy...)
			return err
		})
	}
	sleep(t.ctx, 2*time.Second) // for a checkpoint
	return err
}

// backUp copies a node's disk, as a snapshot of its machine would, and returns
// what puts the copy back.
func (t *trial) backUp(n int) (restore func() error, err error) {
	backup := t.cluster.NodePath(n, "backup")
	if err := t.do("kill", n); err != nil {
		return nil, err
	}
	if err := errors.Join(replace(backup, t.data(n)), t.heal()); err != nil {
		return nil, err
	}
	return func() error { return errors.Join(replace(t.data(n), backup), os.RemoveAll(backup)) }, nil
}

func (t *trial) oldDisk() error {
	n := t.target()
	restore, err := t.backUp(n)
	if err != nil {
		return err
	}
	return t.spoil(n, restore)
}

// bareMajority has updates saved on a bare majority. One of those nodes then
// returns with an old disk, among nodes that never saw the updates, while the
// others that did are cut off. Together they are a majority that must not act.
func (t *trial) bareMajority() error {
	voters, err := t.allVoters()
	if err != nil {
		return err
	}
	n := voters[t.rand.IntN(len(voters))]
	restore, err := t.backUp(n)
	if err != nil {
		return err
	}
	if voters, err = t.allVoters(); err != nil {
		return err
	}
	var holders []int
	for _, v := range voters {
		if v != n && len(holders) < len(voters)/2 {
			holders = append(holders, v)
		}
	}
	if t.large() { // or most blocks would have no copy within the majority's reach
		holders = append(holders, t.except(voters...)...)
		holders = slices.DeleteFunc(holders, func(v int) bool { return v == n })
	}
	ignorant := t.except(append(holders, n)...)
	t.excused = len(ignorant) > 1
	if err := t.endure(t.cluster.Partition(append(holders, n), ignorant)); err != nil {
		return err
	}
	if err := errors.Join(t.do("kill", n), restore(), t.cluster.Repartition(holders, append(ignorant, n)), t.cluster.Start(n)); err != nil {
		return err
	}
	sleep(t.ctx, 5*time.Second) // longer than a node waits for stragglers
	return t.repair(n)
}

// tearLog loses the end of the log, even what was synced.
func (t *trial) tearLog() error {
	n := t.target()
	return t.spoil(n, func() error {
		segments, _ := filepath.Glob(filepath.Join(t.data(n), "log", "*.log"))
		if len(segments) == 0 {
			return errMissed // a learner keeps none
		}
		return edit(segments[len(segments)-1], func(used []byte) {
			tail := used[len(used)-1-t.rand.IntN(min(len(used), 8192)):]
			if clear(tail); t.rand.IntN(2) == 0 {
				copy(tail, contents(history.File{Label: t.rand.Uint64(), Size: 512}))
			}
		})
	})
}

// flipBits hits a few files, of any part of the node.
func (t *trial) flipBits() error {
	n := t.target()
	return t.spoil(n, func() error {
		var files []string
		filepath.WalkDir(t.data(n), func(path string, d fs.DirEntry, err error) error {
			if err == nil && d.Type().IsRegular() {
				files = append(files, path)
			}
			return nil
		})
		flipped := 0
		for _, i := range t.rand.Perm(len(files)) {
			err := edit(files[i], func(used []byte) { used[t.rand.IntN(len(used))] ^= 1 << t.rand.IntN(8) })
			if err != nil && err != errMissed {
				return err
			}
			if err == nil {
				t.Logger.Debug("flipped a bit", "file", files[i])
				if flipped++; flipped == 3 {
					return nil
				}
			}
		}
		return errMissed
	})
}

// edit changes a file in place, before the zeros that may pad it.
func edit(path string, change func(used []byte)) error {
	data, err := os.ReadFile(path)
	used := bytes.TrimRight(data, "\x00")
	if err != nil {
		return err
	}
	if len(used) == 0 {
		return errMissed
	}
	change(used)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(used)
	return errors.Join(err, f.Sync(), f.Close())
}

// replace makes a folder a copy of another, and forces it to disk.
func replace(dir, with string) error {
	if err := harm.Empty(dir); err != nil {
		return err
	}
	return errors.Join(harm.Run("cp", "-a", with+"/.", dir), harm.Flush(dir))
}

func (t *trial) powerLoss() error {
	n := t.target()
	return t.endure(errors.Join(t.do("kill", n), t.disks[t.data(n)].LosePower()))
}

func (t *trial) blackout() error {
	err := t.killAll()
	for _, n := range t.cluster.Members() {
		err = errors.Join(err, t.disks[t.data(n)].LosePower())
	}
	return err
}

// fullDisk leaves one node no room at all. The others carry on.
func (t *trial) fullDisk() error {
	n := t.target()
	d := t.disks[t.data(n)]
	err := d.Fill(0)
	sleep(t.ctx, 3*time.Second)
	return errors.Join(t.endure(err), d.Free())
}

// fullDisks brings all nodes down to their reserves. They must refuse saves,
// and go on answering reads.
func (t *trial) fullDisks() (err error) {
	t.excused = true
	for _, n := range t.cluster.Members() {
		err = errors.Join(err, t.disks[t.data(n)].Fill(diskSize/16))
	}
	if err == nil {
		w := sharedWorker(t.devices[1].actor, t.rand.Uint64(), t.prefix)
		err = await(t.ctx, "a save to be refused", func() bool { return within(patience, w.save).Outcome == history.NotSaved })
	}
	if reads := t.devices[1].reads.Load(); err == nil {
		err = await(t.ctx, "reads from full disks", func() bool { return t.devices[1].reads.Load() > reads+10 })
	}
	for _, n := range t.cluster.Members() {
		err = errors.Join(err, t.disks[t.data(n)].Free())
	}
	return errors.Join(err, t.awaitRoom(t.cluster.Members()...))
}

func (t *trial) awaitRoom(nodes ...int) error {
	for _, n := range nodes {
		if err := await(t.ctx, fmt.Sprint("node ", n, " to find room"), func() bool { return t.metric(n, "disk_full") == 0 }); err != nil {
			return err
		}
	}
	return nil
}
