package client_test

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// uses checks that a quota has counted what is wanted, and that listing the tree gives the same.
func (u user) uses(subject string, want client.Usage) {
	u.t.Helper()
	if counted, listed := u.usageOf(subject); counted != want || listed != want {
		u.t.Fatalf("%s: the quota has %+v and the tree %+v, want %+v", subject, counted, listed, want)
	}
}

func (u user) usageOf(subject string) (counted, listed client.Usage) {
	u.t.Helper()
	quotas, err := u.Quotas(u.ctx)
	u.ok(err)
	for _, q := range quotas {
		if q.Subject != subject {
			continue
		}
		if q.OfUser() {
			tree, err := u.Usage(u.ctx, "/")
			u.ok(err)
			return *q.Used, tree.ByUser[subject]
		}
		tree, err := u.Usage(u.ctx, subject)
		u.ok(err)
		return *q.Used, tree.Usage
	}
	u.t.Fatalf("%s has no quota", subject)
	return
}

func TestConcurrentWritersFillAQuotaExactly(t *testing.T) {
	faketime.Test(t, testConcurrentWritersFillAQuotaExactly)
}

func testConcurrentWritersFillAQuotaExactly(t *testing.T) {
	cluster, alice, bob := start(t, 3)
	bob.apply(client.Mkdir("/q", none), bob.file("/q/old", "12345"))
	bob.is(bob.SetQuotas(bob.ctx, client.Usage{Bytes: 1}, "/q"), client.ErrPermission)
	alice.is(alice.SetQuotas(alice.ctx, client.Usage{Bytes: 1}, "/q/old"), client.ErrNotDir)
	alice.is(alice.SetQuotas(alice.ctx, client.Usage{Bytes: -1}, "/q"), client.ErrInvalid)
	alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Bytes: 505}, "/q"))
	writers := []user{alice, bob, as(t, cluster, "carol")}
	var saved atomic.Int64
	var group sync.WaitGroup
	for i := range 96 {
		group.Go(func() {
			u := writers[i%len(writers)]
			if _, err := u.WriteFile(u.ctx, fmt.Sprint("/q/", i), make([]byte, 10)); err == nil {
				saved.Add(1)
			} else if !errors.Is(err, client.ErrOverQuota) {
				t.Error(err)
			}
		})
	}
	group.Wait()
	if saved.Load() != 50 {
		t.Fatalf("%d files were saved", saved.Load())
	}
	bob.uses("/q", client.Usage{Bytes: 505, Files: 51})
	bob.is(bob.try(bob.file("/q/old", "123456")), client.ErrOverQuota)
	bob.reads("/q/old", "12345")

	// The next quota takes this one's place, and with it a counter that is not zero.
	alice.ok(alice.RemoveQuotas(alice.ctx, "/q"))
	alice.is(alice.RemoveQuotas(alice.ctx, "/q"), client.ErrNotExist)
	bob.apply(client.Mkdir("/r", none), client.Rename("/q/old", "/r/old"), client.RemoveAll("/q"))
	alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Files: 1}, "/r"))
	bob.uses("/r", client.Usage{Bytes: 5, Files: 1})
}

func TestAQuotaThatIsMadeUnderLoadCountsExactly(t *testing.T) {
	faketime.Test(t, testAQuotaThatIsMadeUnderLoadCountsExactly)
}

func testAQuotaThatIsMadeUnderLoadCountsExactly(t *testing.T) {
	_, alice, bob := start(t, 1)
	bob.apply(client.Mkdir("/q", none), client.Mkdir("/q/0", none), client.Mkdir("/out", none))
	set := make(chan error, 1)
	for i := 1; len(set) == 0; i++ {
		dir := fmt.Sprint("/q/", i)
		bob.apply(client.Mkdir(dir, none), bob.file(dir+"/f", strings.Repeat("x", i)), client.Link(dir+"/f", dir+".link"),
			bob.file("/out/f", dir), client.Rename("/out/f", dir+".moved"), client.RemoveAll(fmt.Sprint("/q/", i-1)))
		if i == 3 {
			go func() { set <- alice.SetQuotas(alice.ctx, client.Usage{Bytes: 1 << 40}, "/q", client.Everyone) }()
		}
	}
	alice.ok(<-set)
	for _, subject := range []string{"/q", "bob"} {
		if counted, listed := alice.usageOf(subject); counted != listed || counted.Bytes == 0 {
			t.Errorf("%s: the quota has %+v, and the tree %+v", subject, counted, listed)
		}
	}
}

func TestQuotasCountProtectedAndPrivateDirectories(t *testing.T) {
	faketime.Test(t, testQuotasCountProtectedAndPrivateDirectories)
}

func testQuotasCountProtectedAndPrivateDirectories(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/q", none), client.Mkdir("/q/keys", none), client.Mkdir("/q/own", none))
	alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/q/keys", Writers: []string{"bob"}, Protected: true}))
	alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/q/own", Writers: []string{"bob"}, Readers: []string{"bob"}}))
	bob.apply(client.Mkdir("/q/keys/d", none), bob.file("/q/keys/d/a", "123"))
	bob.apply(bob.file("/q/own/a", "1234"), client.Link("/q/own/a", "/q/own/b"))
	alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Bytes: 10}, "/q", "/q/keys", "/q/own", "bob"))

	bob.is(bob.try(bob.file("/q/keys/b", "1234")), client.ErrOverQuota)
	bob.is(bob.try(bob.file("/q/own/c", "1234")), client.ErrOverQuota)
	bob.apply(bob.file("/q/keys/b", "12"))
	bob.apply(bob.file("/q/own/b", "12345"))
	carol := as(t, cluster, "carol")
	carol.uses("/q", client.Usage{Bytes: 10, Files: 7})
	carol.uses("/q/keys", client.Usage{Bytes: 5, Files: 3})
	carol.uses("bob", client.Usage{Bytes: 10, Files: 5})
	tree, err := carol.Usage(carol.ctx, "/q")
	if want := (map[string]client.Usage{"keys": {Bytes: 5, Files: 3}, "own": {Bytes: 5, Files: 2}}); !reflect.DeepEqual(tree.ByDir, want) {
		t.Errorf("got %+v, %v", tree.ByDir, err)
	}
	quotas, err := bob.QuotasAt(bob.ctx, "/q/own/")
	if err != nil || len(quotas) != 3 || quotas[0].Subject != "/q" || quotas[1].Subject != "/q/own" || quotas[2].Subject != "bob" {
		t.Errorf("got %+v, %v", quotas, err)
	}
}

func TestAFileCannotClaimToBeSmallerThanItsBlocks(t *testing.T) {
	faketime.Test(t, testAFileCannotClaimToBeSmallerThanItsBlocks)
}

func testAFileCannotClaimToBeSmallerThanItsBlocks(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/q", none))
	alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Bytes: 1 << 30}, "/q", "bob"))
	for _, size := range []int64{2000, 100 << 10, 3 << 20} {
		for name, writer := range map[string]user{"/q/f": alice, "/f": bob, "/to-be-moved-in": alice} {
			content, err := writer.Upload(writer.ctx, name, noise(1, size))
			writer.ok(err)
			writer.is(writer.try(client.Write(name, content.Claiming(size*9/10), none)), client.ErrNotSaved)
			writer.apply(client.Write(name, content, none))
			writer.is(writer.try(client.Write(name, content.Claiming(size*9/10), none)), client.ErrNotSaved) // The node now knows their sizes.
		}
	}
}

func TestAJobsFilesCountAgainstItsTokensMaker(t *testing.T) {
	faketime.Test(t, testAJobsFilesCountAgainstItsTokensMaker)
}

func testAJobsFilesCountAgainstItsTokensMaker(t *testing.T) {
	_, alice, bob, token := startForJobs(t, 1)
	job := bob.job(token)
	job.apply(job.file("/build/out/early", "123"))
	alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Bytes: 10}, "bob"))
	job.apply(client.Mkdir("/build/out/d", none), job.file("/build/out/d/f", "1234"))
	job.is(job.try(job.file("/build/out/more", "1234")), client.ErrOverQuota)
	alice.uses("bob", client.Usage{Bytes: 7, Files: 3})
	if writer := alice.stat("/build/out/early").Writer; writer != "bob" {
		t.Errorf("the writer is %q", writer)
	}
	quotas, err := job.QuotasAt(job.ctx, "/build/out")
	job.ok(err)
	tree, err := job.Usage(job.ctx, "/build/out")
	if err != nil || len(quotas) != 1 || *quotas[0].Used != tree.ByUser["bob"] {
		t.Errorf("the job sees %+v and %+v, %v", quotas, tree, err)
	}
	alice.apply(alice.file("/build/out/early", "1"), client.RemoveAll("/build/out/d"))
	alice.uses("bob", client.Usage{Bytes: 1, Files: 1})
}

func TestUsageCountsMoreDirectoriesAndEntriesThanOneReadHolds(t *testing.T) {
	faketime.Test(t, testUsageCountsMoreDirectoriesAndEntriesThanOneReadHolds)
}

func testUsageCountsMoreDirectoriesAndEntriesThanOneReadHolds(t *testing.T) {
	_, alice, _ := start(t, 1)
	var changes []client.Change
	for i := range 200 {
		changes = append(changes, client.Mkdir(fmt.Sprint("/", i), none), alice.file(fmt.Sprint("/", i, "/f"), "x"))
	}
	for i := range 4100 {
		changes = append(changes, client.Write(fmt.Sprint("/0/", i), nil, none))
	}
	alice.ok(alice.ApplyInParts(alice.ctx, changes...))
	tree, err := alice.Usage(alice.ctx, "/")
	if tree.Usage != (client.Usage{Bytes: 200, Files: 4500}) || tree.ByDir["0"].Files != 4101 {
		t.Fatalf("got %+v, and %+v in the largest, %v", tree.Usage, tree.ByDir["0"], err)
	}
}
