package client_test

import (
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func (u user) visit(path string) client.Info {
	u.t.Helper()
	_, info, err := u.ProbeIn(u.ctx, path, false)
	u.ok(err)
	return info
}

func TestAWalkersFirstReadBringsALeaseAndItsFirstMissTheTree(t *testing.T) {
	faketime.Test(t, testAWalkersFirstReadBringsALeaseAndItsFirstMissTheTree)
}

func testAWalkersFirstReadBringsALeaseAndItsFirstMissTheTree(t *testing.T) {
	_, alice, bob := start(t, 1)
	paths := bob.fill("/tree", 40, 30)
	bob.apply(bob.file("/tree/top", "1"))
	bob.visit("/tree/top")
	bob.until("one read has led to a lease", func() bool { return bob.IsLeased("/tree") })
	// A renewal that is late on a busy machine costs reads, which say nothing of what was fetched.
	asked := bob.asks(func() {
		for _, path := range paths {
			bob.until("the lease serves", func() bool { return bob.IsLeased("/tree") })
			bob.visit(path)
		}
	})
	if asked > 4 {
		t.Fatalf("walking 40 directories took %d reads", asked)
	}
	alice.apply(alice.file(paths[7], "new"))
	if size := bob.visit(paths[7]).Size; size != 3 {
		t.Fatalf("after another's save the size is %d", size)
	}
}

func TestAWalkerKeepsALeaseBesideAWriterAndSeesEverySave(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testAWalkerKeepsALeaseBesideAWriterAndSeesEverySave)
}

func testAWalkerKeepsALeaseBesideAWriterAndSeesEverySave(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", none), alice.file("/d/old", "1"), alice.file("/d/own", "1"), alice.file("/d/log", ""))
	round := 0
	writeAndCheck := func() {
		round++
		name := fmt.Sprint("/d/new", round)
		if _, err := bob.Visit(bob.ctx, name, false); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("%s before it was made: %v", name, err)
		}
		alice.apply(alice.file(name, ""), alice.file("/d/log", name))
		bob.visit(name)
		listed := 0
		dir, err := bob.ListWithDir(bob.ctx, "/d", func(client.Info) bool {
			listed++
			return true
		})
		bob.ok(err)
		want := bob.seesAs(alice, "/d")
		if listed != 3+round || !dir.ModTime.Equal(want.ModTime) || bob.visit("/d/log").Version != bob.seesAs(alice, "/d/log").Version {
			t.Fatalf("round %d shows something old: %d entries", round, listed)
		}
	}
	var lease *client.Lease
	bob.until("one lease has served before and after a save", func() bool {
		lease = bob.visit("/d/old").Lease
		writeAndCheck()
		return lease != nil && bob.visit("/d/old").Lease == lease
	})
	bob.apply(bob.file("/d/own", "333"))
	if size := bob.visit("/d/own").Size; size != 3 {
		t.Fatalf("after its own save the size is %d", size)
	}
	alice.apply(alice.file("/d/old", "22"))
	if lease.Remaining() > 0 || bob.visit("/d/old").Size != 2 {
		t.Fatal("a save of a covered file did not end the lease")
	}
}

func TestTheNextClientOnAHomeFetchesOnlyWhatHasChanged(t *testing.T) {
	faketime.Test(t, testTheNextClientOnAHomeFetchesOnlyWhatHasChanged)
}

func testTheNextClientOnAHomeFetchesOnlyWhatHasChanged(t *testing.T) {
	cluster, _, bob := start(t, 1)
	paths := bob.fill("/tree", 20, 150)
	bob.apply(bob.file("/tree/top", "1"))
	walk := func() (received int64) {
		bob.until("a lease serves", func() bool { return bob.visit("/tree/top").Lease != nil })
		_, received = bob.traffic(func() {
			for _, path := range paths {
				bob.visit(path)
			}
		})
		return received
	}
	first := walk()
	cluster.CloseClient("bob")
	bob = as(t, cluster, "bob")
	bob.apply(bob.file(paths[0], "new"))
	if again := walk(); again > first/3 {
		t.Errorf("the walk took %d bytes at first, and %d the second time", first, again)
	}
	if size := bob.visit(paths[0]).Size; size != 3 {
		t.Errorf("a file that was saved in between has %d bytes", size)
	}
}

func TestProbeInCountsTheLinksOfADirectoryAboveALease(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		_, alice, bob := start(t, 1)
		alice.apply(client.Mkdir("/top", client.Attr{}), client.Mkdir("/top/own", client.Attr{}))
		alice.own("/top/own")
		for links := 3; links < 6; links++ {
			for range 3 {
				if dir, _, err := alice.ProbeIn(alice.ctx, "/top/own", false); err != nil || dir.Links != links {
					t.Fatalf("it has %d links, and %d are shown: %v", links, dir.Links, err)
				}
			}
			bob.apply(client.Mkdir(fmt.Sprint("/top/", links), client.Attr{}))
		}
	})
}
