//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// This file has the scenarios in which a node loses some of its blocks, and keeps the rest.

func (n *node) furtherDisks() []string { return []string{n.dir + "/a", n.dir + "/b"} }

// mountNewDisk puts a file system in memory at a folder, and labels it.
func (c *cluster) mountNewDisk(n *node, folder string) {
	check(os.MkdirAll(folder, 0o700))
	check(syscall.Mount("tmpfs", folder, "tmpfs", 0, fmt.Sprint("size=", roomyDisk)))
	mustRun(c.program, "node", "init-disk", n.dir, folder)
}

// loseFurtherDisk strikes one while its node runs or is down. The disk then comes back, or is replaced.
func (c *conductor) loseFurtherDisk() {
	n := c.victims(1)[0]
	folder := pick(c.rng, n.furtherDisks())
	isDown := c.rng.IntN(3) == 0
	if isDown {
		c.kill(n)
	}
	mend := func() {
		check(syscall.Unmount(folder, syscall.MNT_DETACH))
		c.mountNewDisk(n, folder)
	}
	how := pick(c.rng, []string{"hidden", "deleted", "full"})
	c.say("the disk %s of %v is %s", filepath.Base(folder), n, how)
	switch how {
	case "hidden": // as if it were unmounted
		check(syscall.Mount("tmpfs", folder, "tmpfs", 0, ""))
		mend = func() { check(syscall.Unmount(folder, syscall.MNT_DETACH)) }
	case "deleted":
		await(recoveryLimit, func() bool { return os.RemoveAll(folder+"/blocks") == nil })
	case "full":
		mend = fillUp(folder)
	}
	if isDown {
		c.start(n)
	}
	c.faultTime()
	c.demandWholeBlocks("without a disk")
	mend()
	var err error
	if !await(recoveryLimit, func() bool { out, ok := n.metrics()["block_disks_out"]; return ok && out == 0 }) {
		err = fmt.Errorf("%v does not use its disk after %v", n, recoveryLimit)
	}
	c.demand(ruleRecovery, "a mended disk", err)
	c.demandWholeBlocks("with the disk")
}

// fillUp leaves a file system in memory no room at all.
func fillUp(folder string) (free func()) {
	resize := func(size int64) error {
		return syscall.Mount("tmpfs", folder, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", size))
	}
	await(recoveryLimit, func() bool {
		var disk syscall.Statfs_t
		check(syscall.Statfs(folder, &disk))
		return resize(int64(disk.Blocks-disk.Bfree)*int64(disk.Bsize)+1<<20) == nil
	})
	return func() { check(resize(roomyDisk)) }
}

// losePack takes one file of blocks from a node that is down, so that only repair's sums can tell.
// Another node may crash while they are compared.
func (c *conductor) losePack() {
	n := c.victims(1)[0]
	c.kill(n)
	packs := must(filepath.Glob(n.dir + "/*/blocks/*.pack1"))
	if len(packs) > 0 {
		lost := pick(c.rng, packs)
		c.say("%v loses %s", n, strings.TrimPrefix(lost, n.dir))
		check(os.Remove(lost))
	}
	c.start(n)
	if c.rng.IntN(2) == 0 && c.demand(ruleRecovery, "a restart", c.awaitReady(n)) {
		other := pick(c.rng, c.except(n))
		c.kill(other)
		c.start(other)
	}
	c.demandWholeBlocks("without a pack")
}

// demandWholeBlocks waits for /readyz, and then for a count that finds every copy. Under load one may be on its way.
func (c *conductor) demandWholeBlocks(when string) {
	var said string
	isWhole := await(recoveryLimit, func() bool {
		for _, n := range c.members() {
			if !n.answersReady() {
				said = fmt.Sprintf("%v fails /readyz", n)
				return false
			}
		}
		said = c.admin("cluster", "lost").complaint
		return strings.Contains(said, "blocks: 0 short of copies, 0 lost")
	})
	var err error
	if !isWhole {
		err = fmt.Errorf("after %v: %s", recoveryLimit, said)
	}
	c.demand(ruleRecovery, "all copies "+when, err)
}
