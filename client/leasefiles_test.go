package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func (u user) leaseFiles(dir string) (l *client.Lease) {
	u.t.Helper()
	u.until("it leases the files of "+dir, func() bool {
		var err error
		if l, err = u.LeaseFiles(u.ctx, dir); !errors.Is(err, client.ErrLocked) {
			u.ok(err)
		}
		return l != nil
	})
	return l
}

func TestALeaseOnFilesKeepsThemWhileOthersAreAdded(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		_, alice, bob := start(t, 1)
		names := []string{"/d/other's", "/d/own", "/d/linked", "/d/in/deeper", "/e/beside"}
		alice.apply(client.Mkdir("/d", none), client.Mkdir("/d/in", none), client.Mkdir("/e", none))
		for _, name := range names {
			alice.apply(alice.file(name, "old"))
		}
		alice.apply(client.Link("/d/linked", "/e/link"))
		time.Sleep(time.Millisecond)
		alice.apply(alice.file("/d/last", ""))
		stat := func(name string) *client.Info {
			info, err := bob.Stat(bob.ctx, name)
			bob.ok(err)
			return &info
		}
		early := stat("/d/own")
		lease := bob.leaseFiles("/d")
		others, own := stat("/d/other's"), stat("/d/own")
		keeps := func(info *client.Info) {
			t.Helper()
			bob.until("the lease keeps "+info.Name, func() bool { return lease.Keeps(info) }) // A renewal may be late.
		}
		leavesOut := func(which string, info *client.Info) {
			t.Helper()
			if lease.Keeps(info) {
				t.Errorf("the lease keeps a file %s", which)
			}
		}

		alice.apply(alice.file("/d/new", ""))
		bob.apply(bob.file("/d/newer", ""))
		keeps(others)
		keeps(own)
		leavesOut("that was read before the grant", early)
		for _, name := range []string{"/d/new", "/d/last", "/d/linked", "/d/in", "/d/in/deeper", "/e/beside"} {
			leavesOut("at "+name, stat(name))
		}

		bob.apply(client.Unlink("/d/own"))
		leavesOut("that the holder has removed", own)
		keeps(others)
		alice.apply(alice.file("/d/other's", "new"))
		leavesOut("that another has replaced", others)
	})
}

// The holder and a colleague change a tree at random, and whatever the lease keeps is held against a view.
func TestALeaseOnFilesKeepsNoneThatHasChanged(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, func(t *testing.T) {
		cluster, alice, bob := start(t, 1)
		kept := 0
		for seed := range seeded.Seeds(t, *walkSeeds) {
			cluster.CloseClient("bob") // After a recall it would go without leases for a while.
			bob.Client = cluster.Client("bob")
			w := walkedTree{Rand: rand.New(rand.NewPCG(seed, 0)), walker: bob, top: fmt.Sprint("/", seed)}
			w.plant(alice)
			dir := w.top + "/in"
			alice.apply(alice.file(dir+"/first", ""))
			time.Sleep(time.Millisecond)
			alice.apply(alice.file(dir+"/last", ""))
			lease := bob.leaseFiles(dir)
			var seen []client.Info
			for step := 0; step < 30 && lease.Remaining() > 0; step++ {
				_, entries, _ := bob.ReadDir(bob.ctx, dir) // It may be gone.
				seen = slices.Concat(seen, entries)
				w.change([]user{alice, bob, bob}[w.IntN(3)])
				view, err := bob.ViewOf(bob.ctx)
				bob.ok(err)
				for _, old := range seen {
					if !lease.Keeps(&old) {
						continue
					}
					kept++
					now, err := view.Stat(bob.ctx, dir+"/"+old.Name)
					if err != nil || now.Version != old.Version || now.Links != old.Links || !now.ChangeTime.Equal(old.ChangeTime) {
						t.Fatalf("after\n%sthe lease keeps %+v, which is now %+v (%v)", w.history, old, now, err)
					}
				}
			}
		}
		if kept == 0 {
			t.Error("the leases kept nothing")
		}
	})
}
