//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
)

func signalNodes(s syscall.Signal) {
	for n := range 3 {
		pid := must(os.ReadFile(fmt.Sprintf("%s/nodes/%d/pid", os.Getenv("C"), n)))
		check(syscall.Kill(must(strconv.Atoi(strings.TrimSpace(string(pid)))), s))
	}
}

// A file of this size has its block stored before its update is ordered, so a read can pass that.
var padding = strings.Repeat(".", 50_000)

// Two owners in one program take turns to add a line to a file. The first gives up on its save while the nodes stall for 0.4 s.
func keptLock() {
	c, other := open("alice", client.Options{NoLeases: true}), open("bob", client.Options{NoLeases: true})
	newLock, all := c.NewKeptLock, client.Range{End: 1 << 40, Exclusive: true}
	if control {
		newLock = c.NewLock
	}
	for round := range 10 {
		path := fmt.Sprint("/list", round)
		id := must(c.Apply(ctx, write(c, path, padding))).Version(0)
		for range 6 {
			l := newLock(path, id, client.RangeLock)
			check(l.TryLock(ctx, all))
			check(l.Unlock(ctx, all))
		}
		first, second := newLock(path, id, client.RangeLock), newLock(path, id, client.RangeLock)
		check(first.TryLock(ctx, all))
		change := write(c, path, read(c, path)+"first;").Under(first)
		signalNodes(syscall.SIGSTOP)
		time.AfterFunc(400*time.Millisecond, func() { signalNodes(syscall.SIGCONT) })
		if _, err := c.Apply(within(200*time.Millisecond), change); !errors.Is(err, client.ErrMayApply) {
			check(fmt.Errorf("the save did not time out: %v", err))
		}
		check(first.Unlock(ctx, all))

		check(second.TryLock(ctx, all))
		seen := read(c, path)
		time.Sleep(200 * time.Millisecond)
		later := read(other, path)
		isHeld := second.Held()
		must(c.Apply(ctx, write(c, path, seen+"second;").Under(second)))
		check(second.Unlock(ctx, all))
		if isHeld && later != seen {
			bug("round %d: the second holder read %q; while it held the lock, the first one's update was applied and a colleague read %q; the file ends as %q",
				round, seen[len(padding):], later[len(padding):], read(other, path)[len(padding):])
		}
	}
	fmt.Println("ok: nothing was applied under a lock that had been given up")
}
