//go:build linux

package main

import (
	"errors"
	"fmt"
	"time"

	"forkguard.dev/forkguard/client"
)

// Bytes 0 to 9 of /lock guard /keys/list. Alice's program also holds other bytes of /lock, and has saves queued in /keys.
func unlockOfOneRange() {
	c, rival := open("alice", client.Options{}), open("bob", client.Options{})
	must(c.Apply(ctx, client.Mkdir("/keys", client.Attr{})))
	check(c.SetRule(ctx, client.Rule{Path: "/keys", Writers: []string{client.Everyone}, Protected: true}))
	id := must(c.WriteFile(ctx, "/lock", nil)).Version(0)
	guard := client.Range{End: 10, Exclusive: true}
	for round := range 3 {
		path := fmt.Sprint("/keys/list", round)
		must(c.WriteFile(ctx, path, []byte("old")))
		l, other := c.NewLock("/lock", id, client.RangeLock), rival.NewLock("/lock", id, client.RangeLock)
		check(l.TryLock(ctx, guard))
		if !control {
			check(l.TryLock(ctx, client.Range{Start: 100, End: 101}))
		}
		var queued []*client.Pending
		for i := range 200 {
			queued = append(queued, must(c.Submit(ctx, write(c, fmt.Sprint("/keys/other", i), path))))
		}
		if _, err := c.Apply(within(50*time.Millisecond), write(c, path, "alice's").Under(l)); !errors.Is(err, client.ErrMayApply) {
			check(fmt.Errorf("the save did not time out: %v", err))
		}
		check(l.Unlock(ctx, guard))

		check(other.Lock(ctx, guard))
		seen := read(rival, path)
		for _, p := range queued {
			must(p.Wait(ctx))
		}
		must(c.Stat(client.SettleFirst(ctx), path))
		if later := read(rival, path); later != seen && other.Held() {
			bug("bob locked the range and read %q; while he held it, alice's update under her former lock was applied, and he read %q", seen, later)
		}
		check(errors.Join(other.Unlock(ctx, guard), l.Unlock(ctx, client.WholeFile(false))))
	}
	fmt.Println("ok: nothing was applied under a range that had been given up")
}
