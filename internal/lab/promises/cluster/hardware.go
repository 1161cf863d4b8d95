//go:build linux

package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"forkguard.dev/forkguard/internal/lab/harm"
)

// This file has the scenarios in which disks lose power, hang, fail or change what they hold.

const exitWithMessage = 1 // a panic gives 2

// cutPower kills some nodes, and drops all that they had not synced.
func (c *conductor) cutPower(nodes ...*node) {
	c.say("cut the power of %v", nodes)
	c.mark(true, nodes...)
	for _, n := range nodes {
		n.process.signal(syscall.SIGSTOP)
	}
	for _, n := range nodes {
		check(n.disk.Halt())
	}
	c.kill(nodes...)
	for _, n := range nodes {
		check(n.disk.Unmount())
		check(n.disk.Mount())
	}
}

// losePower strikes some nodes or all, and sometimes again while they start.
func (c *conductor) losePower() {
	nodes := c.members()
	if c.rng.IntN(3) == 0 {
		nodes = c.minority()
	}
	for range 1 + c.rng.IntN(2) {
		c.cutPower(nodes...)
		c.start(nodes...)
		c.wait(0, 1.5)
	}
}

// losePowerAndDisk leaves only what two nodes had synced: one disk does not come back.
func (c *conductor) losePowerAndDisk() {
	n := c.victims(1)[0]
	c.cutPower(c.members()...)
	c.emptyData(n)
	c.start(c.members()...)
}

func (c *conductor) emptyData(n *node) {
	c.say("%v has an empty disk", n)
	check(harm.Empty(n.dir + "/data"))
	c.needsRepair = true
}

// hangDisk has every write of one node wait. One hang in four outlasts deviceStallLimit.
func (c *conductor) hangDisk() {
	n := c.victims(1)[0]
	c.say("hang the disk of %v", n)
	c.mark(true, n)
	check(n.disk.Freeze())
	defer c.mark(false, n)
	defer func() { check(n.disk.Thaw()) }()
	if c.rng.IntN(4) == 0 {
		c.wait(35, 36)
	} else {
		c.wait(1, 12)
	}
	c.say("the disk of %v works again", n)
}

// failDisk has some of one node's system calls fail for a while. Half of the time all
// nodes then lose power, which shows whether it had promised what it failed to write.
func (c *conductor) failDisk() {
	n := c.victims(1)[0]
	calls := pick(c.rng, []string{"fsync,fdatasync", "fsync,fdatasync", "pread64", "pwrite64", "openat,unlinkat,renameat"})
	failure := fmt.Sprintf("inject=%s:error=EIO:when=1+%d", calls, pick(c.rng, []int{1, 3, 20}))
	c.say("fail the disk of %v: %s", n, failure)
	c.mark(true, n)
	n.process.mayGiveUp.Store(true)
	tracer := child("strace", "-f", "-qq", "-o", os.DevNull, "-e", "trace="+calls, "-e", failure,
		"-p", strconv.Itoa(n.process.cmd.Process.Pid))
	check(tracer.Start())
	c.wait(1, 5)
	tracer.Process.Signal(syscall.SIGTERM)
	tracer.Wait()
	c.say("the disk of %v works again", n)
	c.wait(1, 2)
	c.nurse(n)
	if c.rng.IntN(2) == 0 {
		c.cutPower(c.members()...)
		c.start(c.members()...)
	}
}

// damageDisk flips a few bits in one part of a node's data: while it runs, or after a crash
// or an orderly stop. The others may crash meanwhile, so that no leader can help.
func (c *conductor) damageDisk() {
	n := c.victims(1)[0]
	part := pick(c.rng, []string{"log", "ledger", "ledger", "blocks"})
	switch c.rng.IntN(3) {
	case 0:
		c.kill(n)
	case 1:
		c.stop(n)
	}
	c.mark(true, n)
	n.process.mayGiveUp.Store(true)
	for range 1 + c.rng.IntN(3) {
		c.flipBit(filepath.Join(n.dir, "data", part))
	}
	if n.process.running() {
		c.wait(1, 4)
		c.kill(n)
	}
	if c.rng.IntN(3) == 0 {
		c.kill(c.except(n)...)
		c.start(c.except(n)...)
	}
	c.nurse(n)
}

// flipBit changes one of the files in a folder, before the zeros that it may end in.
// One flip in three is in the last kilobyte, where it looks like a write that was torn.
func (c *conductor) flipBit(dir string) {
	names := must(filepath.Glob(dir + "/*"))
	for _, i := range c.rng.Perm(len(names)) {
		text, _ := os.ReadFile(names[i])
		text = bytes.TrimRight(text, "\x00")
		if len(text) == 0 {
			continue
		}
		file, err := os.OpenFile(names[i], os.O_WRONLY, 0)
		if err != nil { // A running node may have just removed it.
			continue
		}
		at := c.rng.IntN(len(text))
		if c.rng.IntN(3) == 0 {
			at = len(text) - 1 - at%1024
		}
		c.say("flip a bit of %s, at %d of %d", strings.TrimPrefix(names[i], c.dir), at, len(text))
		must(file.WriteAt([]byte{text[at] ^ 1<<c.rng.IntN(8)}, int64(at)))
		check(file.Close())
		return
	}
}

// nurse does what the runbook of ForkguardNodeDown says for a node whose disk has had trouble:
// it starts one that is down, and empties the data of one that will not start.
func (c *conductor) nurse(n *node) {
	for starts := 0; ; starts++ {
		await(recoveryLimit, func() bool { return !n.process.running() || n.metrics()["ready"] == 1 })
		if n.process.running() || starts == 3 {
			break
		}
		if starts == 2 {
			c.emptyData(n)
		}
		c.start(n)
		n.process.mayGiveUp.Store(true)
		c.mark(true, n)
	}
	n.process.mayGiveUp.Store(false)
	c.mark(false, n)
}
