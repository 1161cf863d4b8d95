package client_test

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"reflect"
	"runtime/metrics"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	labcluster "forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// lease reads a path until the cache answers, and returns the lease that it does so under.
func (u user) lease(path string) (l *client.Lease) {
	u.t.Helper()
	// It takes twelve reads in two seconds, which a slow disk does not allow if each waits for its seal.
	unsealed := device.SealFirst(u.ctx, false)
	u.until("a lease serves "+path, func() bool {
		before := u.Status().LeasedReads
		info, _ := u.Stat(unsealed, path)
		l = info.Lease
		return u.Status().LeasedReads > before
	})
	return l
}

func (u user) own(dir string) (l *client.Lease) {
	u.t.Helper()
	u.until("it owns "+dir, func() bool {
		var err error
		if l, err = u.Own(u.ctx, dir); !errors.Is(err, client.ErrLocked) {
			u.ok(err)
		}
		return l != nil
	})
	return l
}

// asks returns how many of the reads that do makes go to the servers.
func (u user) asks(do func()) int {
	before := u.Status()
	do()
	after := u.Status()
	return int(after.Reads - before.Reads - (after.LeasedReads - before.LeasedReads))
}

// fill makes dirs directories of files each below root, and returns the files' paths.
func (u user) fill(root string, dirs, files int) (paths []string) {
	u.t.Helper()
	u.apply(client.Mkdir(root, none))
	for d := range dirs {
		dir := fmt.Sprintf("%s/d%d", root, d)
		changes := []client.Change{client.Mkdir(dir, none)}
		for f := range files {
			paths = append(paths, fmt.Sprintf("%s/f%d", dir, f))
			changes = append(changes, client.Write(paths[len(paths)-1], nil, none))
		}
		for ; len(changes) > 0; changes = changes[min(len(changes), 1000):] {
			u.apply(changes[:min(len(changes), 1000)]...)
		}
	}
	return paths
}

func TestEveryKindOfChangeRecallsALease(t *testing.T) {
	t.Parallel()
	mode := client.Attr{Mode: new(fs.FileMode(0o700))}
	for name, change := range map[string]client.Change{
		"write":           client.Write("/a/b/f", nil, none),
		"create":          client.Write("/a/b/new", nil, none),
		"mkdir":           client.EnsureDir("/a/b/new", none),
		"remove":          client.Remove("/a/b/f"),
		"rename in":       client.Rename("/a/g", "/a/b/g"),
		"rename out":      client.Rename("/a/b/f", "/f"),
		"chmod itself":    client.SetAttr("/a/b", mode),
		"chmod ancestor":  client.SetAttr("/a", mode),
		"rename ancestor": client.Rename("/a", "/z"),
		"remove ancestor": client.RemoveAll("/a"),
	} {
		faketime.Run(t, name, func(t *testing.T) {
			_, alice, bob := start(t, 1)
			bob.apply(client.Mkdir("/a", none), client.Mkdir("/a/b", none), bob.file("/a/b/f", "1"), bob.file("/a/g", "1"))
			var told atomic.Bool
			bob.OnLeaseEnd(func(*client.Lease, bool) { told.Store(true) })
			l := bob.lease("/a/b/f")
			alice.apply(client.EnsureDir("/a", none), client.EnsureDir("/a/b", none), alice.file("/a/beside", ""))
			if info, ok := bob.Ancestor("/a"); told.Load() || ok && info.ID != alice.stat("/a").ID {
				t.Fatalf("a save elsewhere recalled the lease, or the ancestor is %+v", info)
			}
			alice.apply(change)
			if l.Remaining() > 0 {
				t.Fatal("the save returned while the lease could still be relied on")
			}
			bob.until("it has been told", told.Load)
			for _, path := range []string{"/a/b", "/a/b/f", "/a/b/new"} {
				bob.seesAs(alice, path)
			}
		})
	}
}

// seesAs checks a read that may come from the cache against one that cannot.
func (u user) seesAs(other user, path string) client.Info {
	u.t.Helper()
	got, err := u.Stat(u.ctx, path)
	want, _, _, wantErr := other.Lookup(other.ctx, path)
	facts := func(i client.Info) []any {
		return []any{i.Name, i.ID, i.Version, i.Mode, i.Size, i.ModTime, i.ChangeTime, i.Tree, i.Links}
	}
	if fmt.Sprint(err) != fmt.Sprint(wantErr) || !reflect.DeepEqual(facts(got), facts(want)) {
		u.t.Fatalf("%s: got %v, %v; want %v, %v", path, facts(got), err, facts(want), wantErr)
	}
	return got
}

func TestTheCacheFollowsItsHoldersUpdates(t *testing.T) {
	faketime.Test(t, testTheCacheFollowsItsHoldersUpdates)
}

func testTheCacheFollowsItsHoldersUpdates(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	// Alice only says what is true. A seal for each of her reads would be most of the test's work.
	alice.ctx = device.SealFirst(alice.ctx, false)
	bob := reopen(t, cluster, "bob", client.Options{LeaseBytes: 24 << 10}) // so that it keeps forgetting
	bob.apply(client.Mkdir("/in", none), client.Mkdir("/out", none))
	r := rand.New(rand.NewPCG(1, 2))
	anywhere := func() string {
		p := []string{"/in", "/in", "/in", "/out"}[r.IntN(4)]
		for range 1 + r.IntN(3) {
			p += "/" + strconv.Itoa(r.IntN(4))
		}
		return p
	}
	bob.lease("/in/missing")
	for range 400 {
		p := anywhere()
		bob.try([]client.Change{
			bob.file(p, p), client.Mkdir(p, none), client.Mkdir(p, none), client.RemoveAll(p),
			client.Rename(p, anywhere()), client.SetAttr(p, client.Attr{UID: new(r.Uint32())}),
		}[r.IntN(6)])
		for _, p := range []string{p, path.Dir(p), "/in", anywhere()} {
			bob.seesAs(alice, p)
		}
	}
	if s := bob.Status(); s.LeasedReads < 400 {
		t.Fatalf("only %d of %d reads came from the cache", s.LeasedReads, s.Reads)
	}
}

func TestUnpackingIntoAPrivateTreeNeedsNoReads(t *testing.T) {
	faketime.Test(t, testUnpackingIntoAPrivateTreeNeedsNoReads)
}

func testUnpackingIntoAPrivateTreeNeedsNoReads(t *testing.T) {
	_, alice, bob := start(t, 3)
	bob.apply(client.Mkdir("/w", none))
	bob.lease("/w/missing")
	const dirs, files = 10, 10
	asked := bob.asks(func() {
		for d := range dirs {
			dir := fmt.Sprintf("/w/%d", d)
			bob.apply(client.Mkdir(dir, none))
			for f := range files {
				p := fmt.Sprintf("%s/%d", dir, f)
				_, err := bob.Stat(bob.ctx, p)
				bob.is(err, client.ErrNotExist)
				bob.apply(bob.file(p, p))
				bob.reads(p, p)
			}
		}
	})
	if asked > dirs*files/2 { // on a busy machine a renewal may be late
		t.Errorf("%d reads went to the servers", asked)
	}
	t.Log(asked, "reads went to the servers")
	bob.seesAs(alice, "/w")
}

func TestAColdWalkListsAheadAndALaterLeaseChecksTheCacheByHash(t *testing.T) {
	faketime.Test(t, testAColdWalkListsAheadAndALaterLeaseChecksTheCacheByHash)
}

func testAColdWalkListsAheadAndALaterLeaseChecksTheCacheByHash(t *testing.T) {
	_, alice, bob := start(t, 3)
	const dirs, files = 40, 30
	paths := bob.fill("/repo", dirs, files)
	walk := func() {
		for _, p := range paths {
			bob.stat(p)
		}
	}
	cold := bob.asks(walk)
	walk() // the first few directories were not yet worth a lease
	warm := bob.asks(walk)

	alice.apply(alice.file(paths[0], "changed"))
	bob.own("/repo")
	after := bob.asks(walk)
	t.Logf("%d files took %d reads cold, %d warm, and %d after a recall", len(paths), cold, warm, after)
	if cold > len(paths)/3 || warm > dirs/2 || after > dirs/2 {
		t.Error("too many")
	}
	bob.reads(paths[0], "changed")
}

func TestALargeDirectoryIsListedFromTheCache(t *testing.T) {
	faketime.Test(t, testALargeDirectoryIsListedFromTheCache)
}

func testALargeDirectoryIsListedFromTheCache(t *testing.T) {
	_, _, bob := start(t, 1)
	paths := bob.fill("/big", 1, format.MaxPage+100)
	bob.lease(paths[0])
	bob.until("a listing needs no server", func() bool {
		return bob.asks(func() {
			_, entries, err := bob.ReadDir(bob.ctx, "/big/d0")
			if err != nil || len(entries) != len(paths) {
				t.Fatalf("%d entries, %v", len(entries), err)
			}
		}) == 0
	})
}

func TestASaveOutwaitsADeadHolderAndHoldsUpNoOther(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testASaveOutwaitsADeadHolderAndHoldsUpNoOther)
}

func testASaveOutwaitsADeadHolderAndHoldsUpNoOther(t *testing.T) {
	cluster, alice, _ := start(t, 3)
	bob, cable := onCable(t, cluster, "bob")
	bob.apply(client.Mkdir("/d", none), bob.file("/d/f", "old"))
	l := bob.lease("/d/f")
	cable.cut(true)
	began := time.Now()
	saved := make(chan error, 1)
	go func() { saved <- alice.try(alice.file("/d/f", "new")) }()
	elsewhere := 0
	for ; len(saved) == 0; elsewhere++ {
		alice.apply(alice.file("/elsewhere", ""))
	}
	alice.ok(<-saved)
	t.Logf("the save took %v, and %d others went past it", time.Since(began), elsewhere)
	if l.Remaining() > 0 || elsewhere < 4 {
		t.Fatalf("the lease has %v left, and %d other saves were made", l.Remaining(), elsewhere)
	}
	if timed, _, _ := alice.Stats().Save.Read(); int(timed) != elsewhere+1 {
		t.Errorf("%d saves were timed, of %d", timed, elsewhere+1)
	}
	_, err := bob.Stat(bob.briefly(), "/d/f")
	bob.is(err, client.ErrNoAnswer)
	as(t, cluster, "carol").reads("/d/f", "new")
	cable.cut(false)
	bob.until("it knows of the loss", func() bool { return bob.Status().Leases == 0 })
	bob.reads("/d/f", "new")
}

func TestSubmittedUpdatesKeepTheirOrderBehindALease(t *testing.T) {
	faketime.Test(t, testSubmittedUpdatesKeepTheirOrderBehindALease)
}

func testSubmittedUpdatesKeepTheirOrderBehindALease(t *testing.T) {
	cluster, alice, _ := start(t, 3)
	bob, cable := onCable(t, cluster, "bob")
	bob.apply(client.Mkdir("/d", none), bob.file("/d/f", "old"))
	bob.lease("/d/f")
	cable.cut(true)
	var pending []*client.Pending
	for _, change := range []client.Change{client.Rename("/d/f", "/moved"), alice.file("/other", ""), client.Remove("/moved")} {
		p, err := alice.Submit(alice.ctx, change)
		alice.ok(err)
		pending = append(pending, p)
	}
	var last uint64
	for _, p := range pending {
		saved, err := p.Wait(alice.ctx)
		if err != nil || saved.Place <= last {
			t.Fatalf("at %d after %d: %v", saved.Place, last, err)
		}
		last = saved.Place
	}
}

func TestAnOwnerSavesWhatItDeferredBeforeAnotherWrites(t *testing.T) {
	faketime.Test(t, testAnOwnerSavesWhatItDeferredBeforeAnotherWrites)
}

func testAnOwnerSavesWhatItDeferredBeforeAnotherWrites(t *testing.T) {
	_, alice, bob := start(t, 3)
	bob.apply(client.Mkdir("/w", none))
	l := bob.own("/w")
	if bob.Owned("/w/x/y") != l || bob.Owned("/w") != nil || !l.Exclusive() {
		t.Fatal("the lease does not cover what it should")
	}
	flushed := make(chan error, 1)
	bob.OnLeaseEnd(func(*client.Lease, bool) { flushed <- bob.try(client.Mkdir("/w/deferred", none).Under(l)) })
	alice.is(alice.try(client.Write("/w/deferred", nil, none)), client.ErrIsDir)
	bob.ok(<-flushed)
	bob.until("the lease is released", func() bool {
		return errors.Is(bob.try(client.Check("/w").Under(l)), client.ErrLockLost)
	})
}

func TestNoReadIsStaleWhileNodesRestartAndHoldersAreCutOff(t *testing.T) {
	skip.Slow(t)
	cluster, alice, _ := start(t, 3)
	alice.apply(client.Mkdir("/d", none), alice.file("/d/n", ""))
	var (
		newest  atomic.Uint64 // the highest version that anyone has been told of
		done    atomic.Bool
		running sync.WaitGroup
	)
	defer running.Wait()
	defer done.Store(true)
	raise := func(version uint64) {
		for old := newest.Load(); old < version && !newest.CompareAndSwap(old, version); {
			old = newest.Load()
		}
	}
	bob, cable := onCable(t, cluster, "bob")
	readers := []user{bob, as(t, cluster, "carol")}
	for _, u := range readers {
		running.Go(func() {
			for ; !done.Load(); time.Sleep(200 * time.Microsecond) {
				least := newest.Load()
				info, err := u.Stat(u.ctx, "/d/n")
				if err != nil || info.Version < least {
					t.Errorf("read version %d after %d: %v", info.Version, least, err)
					return
				}
				raise(info.Version)
			}
		})
	}
	for round := range 3 {
		for _, u := range readers {
			u.lease("/d/n")
		}
		cable.cut(round == 1)
		cluster.Restart(round)
		raise(alice.apply(alice.file("/d/n", "")).Version(0))
		cable.cut(false)
	}
}

func TestRevokingOutlastsTheLease(t *testing.T) { faketime.Test(t, testRevokingOutlastsTheLease) }

func testRevokingOutlastsTheLease(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	bob, cable := onCable(t, cluster, "bob")
	bob.apply(client.Mkdir("/d", none), bob.file("/d/f", "1"))
	l := bob.lease("/d/f")
	cable.cut(true)
	alice.ok(alice.Revoke(alice.ctx, "bob"))
	if l.Remaining() > 0 {
		t.Fatal("a revoked device can still read from its cache")
	}
}

func TestNoLeaseWhereItIsTurnedOffOrWouldRestOnVouches(t *testing.T) {
	faketime.Test(t, testNoLeaseWhereItIsTurnedOffOrWouldRestOnVouches)
}

func testNoLeaseWhereItIsTurnedOffOrWouldRestOnVouches(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	bob := reopen(t, cluster, "bob", client.Options{NoLeases: true})
	bob.apply(client.Mkdir("/d", none))
	alice.protect("/p")
	for range 50 {
		bob.Stat(bob.ctx, "/d/f")
		alice.Stat(alice.ctx, "/p/f")
	}
	_, err := bob.Own(bob.ctx, "/d")
	bob.is(err, client.ErrLocked)
	alice.until("the servers stop declining", func() bool {
		_, err = alice.Own(alice.ctx, "/")
		return !errors.Is(err, client.ErrLocked)
	})
	alice.is(err, client.ErrInvalid)
	if n := alice.Status().Leases + bob.Status().Leases; n > 0 {
		t.Fatalf("%d leases", n)
	}
}

func BenchmarkLeasedStat(b *testing.B) {
	c := inproc.Start(b, 1).Client("bob")
	const file = "/home/bob/src/main.go"
	must(c.Apply(b.Context(), client.Mkdir("/home", none), client.Mkdir("/home/bob", none), client.Mkdir("/home/bob/src", none)))
	must(c.WriteFile(b.Context(), file, []byte("package main")))
	for c.Status().LeasedReads == 0 {
		must(c.Stat(b.Context(), file))
	}
	for b.Loop() {
		must(c.Stat(b.Context(), file))
	}
}

// BenchmarkSaveUnder200Holders reports the time of a save that recalls every lease.
func BenchmarkSaveUnder200Holders(b *testing.B) {
	names := make([]string, 201)
	for i := range names {
		names[i] = fmt.Sprint("user", i)
	}
	cluster, ctx := inproc.Start(b, 3, names...), b.Context()
	writer := cluster.Client(names[0])
	must(writer.Apply(ctx, client.Mkdir("/tools", none)))
	var slowest, sum time.Duration
	for b.Loop() {
		var warming sync.WaitGroup
		for _, name := range names[1:] {
			c := cluster.Client(name)
			warming.Go(func() {
				for goal := c.Status().LeasedReads + 100; c.Status().LeasedReads < goal; time.Sleep(10 * time.Millisecond) {
					c.Stat(ctx, "/tools/cc")
				}
			})
		}
		warming.Wait()
		began := time.Now()
		must(writer.WriteFile(ctx, "/tools/cc", []byte("new")))
		took := time.Since(began)
		sum += took
		slowest = max(slowest, took)
	}
	b.ReportMetric(sum.Seconds()*1000/float64(b.N), "ms/save")
	b.ReportMetric(slowest.Seconds()*1000, "ms-slowest")
}

func TestTheRootKeepsItsLinkCountUnderALease(t *testing.T) {
	faketime.Test(t, testTheRootKeepsItsLinkCountUnderALease)
}

func testTheRootKeepsItsLinkCountUnderALease(t *testing.T) {
	_, alice, bob := start(t, 1)
	bob.apply(client.Mkdir("/a", none))
	bob.own("/")
	bob.lease("/a")
	bob.seesAs(alice, "/")
	bob.apply(client.Mkdir("/b", none))
	bob.seesAs(alice, "/")
}

func TestANewcomerDoesNotWaitOutABreakThatAnIdleUserCanConfirm(t *testing.T) {
	faketime.Test(t, testANewcomerDoesNotWaitOutABreakThatAnIdleUserCanConfirm)
}

func testANewcomerDoesNotWaitOutABreakThatAnIdleUserCanConfirm(t *testing.T) {
	faketime.Parallel(t)
	cluster := inproc.Start(t, 1)
	bob, cable := onCable(t, cluster, "bob")
	bob.apply(client.Mkdir("/d", none), bob.file("/d/f", "old"))
	bob.lease("/d/f")
	cable.cut(true)
	// Carol is to see bob's last renewal before alice does, so none may still be on its way.
	bob.until("the node has lost him", func() bool { return cluster.Stats(0).Frontend.Sessions == 0 })
	carol := as(t, cluster, "carol")
	carol.stat("/d")
	alice := as(t, cluster, "alice")
	alice.apply(alice.file("/d/f", "new"))
	// A newcomer waits for a term only at a head whose break is not confirmed.
	carol.until("the break is confirmed", func() bool { return cluster.Header(0).UnconfirmedAged == 0 })
	// One who waits takes a term on any machine, so a single quick read shows that newcomers do not.
	newcomers := 0
	carol.until("a newcomer reads in less than a term", func() bool {
		newcomers++
		name := fmt.Sprint("newcomer", newcomers)
		cluster.Enrol(name)
		defer cluster.CloseClient(name)
		began := time.Now()
		as(t, cluster, name).reads("/d/f", "new")
		return time.Since(began) < format.AgedAfter
	})
}

func TestTheHomesSettingTurnsLeasesOff(t *testing.T) {
	faketime.Test(t, testTheHomesSettingTurnsLeasesOff)
}

func testTheHomesSettingTurnsLeasesOff(t *testing.T) {
	faketime.Parallel(t)
	cluster := inproc.Start(t, 1)
	dir := home.Dir(cluster.Home("bob"))
	settings := must(dir.Settings())
	settings.NoLeases = true
	check(dir.SetSettings(settings))
	bob := as(t, cluster, "bob")
	bob.apply(client.Mkdir("/d", none))
	_, err := bob.Own(bob.ctx, "/d")
	bob.is(err, client.ErrLocked)
}

// BenchmarkWalkOfAMillionFiles reports the client's heap after it has asked for each.
func BenchmarkWalkOfAMillionFiles(b *testing.B) {
	cluster := clustertest.Up(b, labcluster.Options{Nodes: 1})
	c, ctx := must(client.Open(b.Context(), client.Options{Home: cluster.Home("bob")})), b.Context()
	defer c.Close(ctx)
	const dirs, files = 2000, 500
	must(c.Apply(ctx, client.Mkdir("/big", none)))
	for d := range dirs {
		changes := []client.Change{client.Mkdir(fmt.Sprint("/big/", d), none)}
		for f := range files {
			changes = append(changes, client.Write(fmt.Sprintf("/big/%d/%d", d, f), nil, none))
		}
		must(c.Apply(ctx, changes...))
	}
	var live, most uint64
	for b.Loop() {
		for i := range dirs * files {
			must(c.Stat(ctx, fmt.Sprintf("/big/%d/%d", i/files, i%files)))
			if i%10_000 == 0 {
				samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}}
				metrics.Read(samples)
				live = max(live, samples[0].Value.Uint64())
				most = max(most, samples[1].Value.Uint64())
			}
		}
	}
	b.ReportMetric(float64(live>>20), "MB-live")
	b.ReportMetric(float64(most>>20), "MB-mapped")
	b.ReportMetric(float64(c.Status().Reads-c.Status().LeasedReads), "asked")
}

func TestRevokingAgainOutlastsTheLeaseToo(t *testing.T) {
	faketime.Test(t, testRevokingAgainOutlastsTheLeaseToo)
}

func testRevokingAgainOutlastsTheLeaseToo(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	bob, cable := onCable(t, cluster, "bob")
	bob.apply(client.Mkdir("/d", none), bob.file("/d/f", "1"))
	l := bob.lease("/d/f")
	cable.cut(true)
	alice.Revoke(alice.briefly(), "bob") // it applies, but there is no time to wait for the lease
	alice.ok(alice.Revoke(alice.ctx, "bob"))
	if l.Remaining() > 0 {
		t.Fatal("a revoked device can still read from its cache")
	}
}

// ownAndDefer has a user take the exclusive lease of a directory, and save a file there only when that ends.
func (u user) ownAndDefer(dir string) *client.Lease {
	u.t.Helper()
	var lease *client.Lease
	u.until("the lease is granted", func() bool {
		lease, _ = u.Own(u.ctx, dir)
		return lease.Remaining() > 0
	})
	change := u.file(dir+"/deferred", "text").Under(lease)
	u.t.Cleanup(u.OnLeaseEnd(func(ended *client.Lease, _ bool) {
		if ended == lease {
			_, _ = u.Apply(u.ctx, change) // The test reads what has become of it.
		}
	}))
	return lease
}

func TestAReaderSeesWhatAnothersLeaseHasDeferred(t *testing.T) {
	faketime.Test(t, testAReaderSeesWhatAnothersLeaseHasDeferred)
}

func testAReaderSeesWhatAnothersLeaseHasDeferred(t *testing.T) {
	_, alice, bob := start(t, 3)
	alice.apply(client.Mkdir("/a", client.Attr{}), client.Mkdir("/a/d", client.Attr{}))
	lease := alice.ownAndDefer("/a/d")
	bob.stat("/a")
	alice.stat("/a/d")
	time.Sleep(100 * time.Millisecond)
	if lease.Remaining() == 0 {
		t.Fatal("a read above the lease, or its holder's own, has recalled it")
	}
	began := time.Now()
	bob.stat("/a/d/deferred")
	if took := time.Since(began); took > time.Second {
		t.Errorf("the read took %v", took)
	}
}

func TestAReaderWaitsOneTermForASilentLeaseHolder(t *testing.T) {
	faketime.Test(t, testAReaderWaitsOneTermForASilentLeaseHolder)
}

func testAReaderWaitsOneTermForASilentLeaseHolder(t *testing.T) {
	cluster, _, bob := start(t, 3)
	alice, cable := onCable(t, cluster, "alice")
	alice.apply(client.Mkdir("/d", client.Attr{}))
	alice.ownAndDefer("/d")
	cable.cut(true)
	defer cable.cut(false)
	for _, longest := range []time.Duration{3 * time.Second, time.Second / 2} {
		began := time.Now()
		_, err := bob.Stat(bob.ctx, "/d/deferred")
		bob.is(err, client.ErrNotExist)
		if took := time.Since(began); took > longest {
			t.Errorf("the read took %v, and not at most %v", took, longest)
		}
	}
}

func TestAViewHasWhatAnothersLeaseHasDeferred(t *testing.T) {
	faketime.Test(t, testAViewHasWhatAnothersLeaseHasDeferred)
}

func testAViewHasWhatAnothersLeaseHasDeferred(t *testing.T) {
	_, alice, bob := start(t, 3)
	alice.apply(client.Mkdir("/a", client.Attr{}), client.Mkdir("/a/d", client.Attr{}))
	alice.protect("/a/guarded")
	lease := alice.ownAndDefer("/a/d")
	_, err := bob.ViewOf(bob.ctx, "/a/guarded", "/missing/file")
	bob.ok(err)
	if lease.Remaining() == 0 {
		t.Fatal("a view of other paths has recalled the lease")
	}
	view, err := bob.View(bob.ctx)
	bob.ok(err)
	_, err = view.Stat(bob.ctx, "/a/d/deferred")
	bob.ok(err)
}
