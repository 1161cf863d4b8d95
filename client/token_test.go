package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/loopback"
)

// startForJobs returns a cluster to which Alice and Bob are connected, and Bob's token for /build/out.
func startForJobs(t *testing.T, nodes int) (cluster *inproc.Cluster, alice, bob user, token string) {
	cluster, alice, bob = start(t, nodes)
	alice.apply(client.Mkdir("/build", none), alice.file("/build/source", "secret"))
	alice.mkzone("/build/out", everybody...)
	return cluster, alice, bob, bob.token(client.TokenSpec{Confirm: client.ConfirmByColleagues})
}

func (u user) token(spec client.TokenSpec) string {
	u.t.Helper()
	spec.TTL = time.Hour
	spec.Confirm = cmp.Or(spec.Confirm, client.ConfirmBySeal)
	if spec.Dirs == nil {
		spec.Dirs = []string{"/build/out"}
	}
	token, _, err := u.CreateToken(u.ctx, spec)
	u.ok(err)
	return token
}

func (u user) job(token string) user { return u.jobIn(u.t.TempDir(), token) }

func (u user) jobIn(dir, token string) user {
	u.t.Helper()
	home, err := client.NewJob(dir, token, "nightly")
	u.ok(err)
	c, err := client.Open(u.ctx, client.Options{Home: home})
	u.ok(err)
	u.t.Cleanup(func() { c.Close(u.t.Context()) })
	return user{c, u.t, u.ctx}
}

// isRefused waits until the servers refuse a job in some words.
func (u user) isRefused(words string) {
	u.t.Helper()
	var err error
	for err == nil {
		_, err = u.Stat(u.ctx, "/build/out")
	}
	if !errors.Is(err, client.ErrNotEnrolled) || !strings.Contains(err.Error(), words) {
		u.t.Fatalf("got %v, want %q", err, words)
	}
}

func TestAJobWorksFromAnEmptyHome(t *testing.T) {
	_, alice, bob, token := startForJobs(t, 3)
	dir, large := t.TempDir(), noiseText(1, 5<<20)
	for run := range 3 {
		job := bob.jobIn(dir, token)
		job.apply(client.EnsureDir("/build", none), job.file("/build/out/small", fmt.Sprint(run)), job.file("/build/out/large", large))
		job.lists("/build/out", "large", "small")
		note, _ := job.Note(job.ctx)
		job.ok(job.Close(job.ctx))
		alice.reads("/build/out/small", fmt.Sprint(run))
		if verdict, err := alice.Compare(alice.ctx, note); verdict != client.Consistent {
			t.Fatalf("%v: %v", verdict, err)
		}
	}
	bob.job(token).reads("/build/out/large", large)
}

func TestAJobStaysWithinItsToken(t *testing.T) { faketime.Test(t, testAJobStaysWithinItsToken) }

func testAJobStaysWithinItsToken(t *testing.T) {
	_, alice, bob, _ := startForJobs(t, 1)
	job := alice.job(alice.token(client.TokenSpec{}))
	_, _, err := job.ReadFile(job.ctx, "/build/source")
	job.is(err, client.ErrPermission)
	_, _, err = job.ReadDir(job.ctx, "/build")
	job.is(err, client.ErrPermission)
	job.is(job.try(client.RemoveAll("/build/out")), client.ErrPermission)
	job.is(job.Revoke(job.ctx, "bob"), client.ErrPermission)
	_, _, err = job.CreateToken(job.ctx, client.TokenSpec{Dirs: []string{"/build/out"}, TTL: time.Hour})
	job.is(err, client.ErrPermission)

	reader := bob.job(bob.token(client.TokenSpec{ReadOnly: true}))
	reader.is(reader.try(client.Mkdir("/build/out/d", none)), client.ErrPermission)
	reader.is(reader.try(client.EnsureDir("/build/out/d", none)), client.ErrPermission)
	reader.lists("/build/out")
	reader.ok(reader.Close(reader.ctx))
}

func TestAJobHasOnlyItsZonesKeysAndGetsTheNextOnes(t *testing.T) {
	faketime.Test(t, testAJobHasOnlyItsZonesKeysAndGetsTheNextOnes)
}

func testAJobHasOnlyItsZonesKeysAndGetsTheNextOnes(t *testing.T) {
	_, alice, bob, _ := startForJobs(t, 1)
	alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/build/out", Readers: []string{"bob", "carol"}, Writers: []string{"bob"}}))
	token := bob.token(client.TokenSpec{})
	if keys := client.KeysInToken(token); keys != 1 {
		t.Fatalf("the token holds %d keys", keys)
	}
	running := bob.job(token)
	running.stat("/build")
	running.apply(client.EnsureDir("/build/out", none), running.file("/build/out/f", "before"))
	alice.ok(alice.Revoke(alice.ctx, "carol"))
	running.apply(running.file("/build/out/f", "after"))
	bob.job(token).reads("/build/out/f", "after")
	alice.lists("/build", "out", "source")
}

func TestAJobIsToldWhyItsTokenHasEnded(t *testing.T) {
	faketime.Test(t, testAJobIsToldWhyItsTokenHasEnded)
}

func testAJobIsToldWhyItsTokenHasEnded(t *testing.T) {
	cluster, alice, bob, token := startForJobs(t, 1)
	running := bob.job(token)
	running.stat("/build/out")
	listed, err := alice.Tokens(alice.ctx, "bob")
	if err != nil || len(listed) != 1 || listed[0].Dirs[0] != "/build/out" {
		t.Fatalf("%v: %v", listed, err)
	}
	carol := as(t, cluster, "carol")
	carol.is(carol.RevokeToken(carol.ctx, "bob", listed[0].ID), client.ErrPermission)
	bob.ok(bob.RevokeToken(bob.ctx, "", listed[0].ID))
	running.isRefused("the token has been revoked")
	bob.job(token).isRefused("the token has been revoked")

	running = bob.job(bob.token(client.TokenSpec{}))
	running.stat("/build/out")
	cluster.SetNodeClock(0, 2*time.Hour)
	running.isRefused("the token has expired")
	alice.ok(alice.Revoke(alice.ctx, "bob"))
	running.isRefused("the device that made the token has been revoked")

	_, err = client.NewJob(t.TempDir(), token[:len(token)-9], "")
	bob.is(err, client.ErrInvalid)
}

func TestAJobSucceedsOnlyOnceItIsCountersigned(t *testing.T) {
	faketime.Test(t, testAJobSucceedsOnlyOnceItIsCountersigned)
}

func testAJobSucceedsOnlyOnceItIsCountersigned(t *testing.T) {
	cluster, _, bob, token := startForJobs(t, 1)
	cluster.CloseClient("alice")
	job := bob.job(token)
	job.apply(job.file("/build/out/f", "built"))
	ctx, cancel := context.WithTimeout(job.ctx, time.Second)
	defer cancel()
	job.is(job.Close(ctx), client.ErrNotCountersigned)
}

func TestAnUnattendedJobSucceedsOnlyOnceItsSealIsAcknowledged(t *testing.T) {
	faketime.Test(t, testAnUnattendedJobSucceedsOnlyOnceItsSealIsAcknowledged)
}

func testAnUnattendedJobSucceedsOnlyOnceItsSealIsAcknowledged(t *testing.T) {
	cluster, _, bob, _ := startForJobs(t, 1)
	token := bob.token(client.TokenSpec{ReadOnly: true})
	cluster.CloseClient("alice")
	cluster.CloseClient("bob")
	first, second := bob.job(token), bob.job(token)
	first.lists("/build/out")
	second.lists("/build/out")
	first.ok(first.Close(first.ctx))
	cluster.Stop(0)
	ctx, cancel := context.WithTimeout(second.ctx, 300*time.Millisecond)
	defer cancel()
	second.is(second.Confirm(ctx), client.ErrNotSealed)
	cluster.Restart(0)
	second.ok(second.Close(second.ctx))
}

func TestManyJobsLeaveThePolicyAndTheVectorAlone(t *testing.T) {
	faketime.Test(t, testManyJobsLeaveThePolicyAndTheVectorAlone)
}

func testManyJobsLeaveThePolicyAndTheVectorAlone(t *testing.T) {
	cluster, alice, bob, token := startForJobs(t, 3)
	before := cluster.Header(0)
	var jobs sync.WaitGroup
	for i := range 20 {
		job := bob.job(token)
		jobs.Go(func() {
			_, err := job.WriteFile(job.ctx, fmt.Sprint("/build/out/", i), []byte("built"))
			if i%10 > 0 {
				err = errors.Join(err, job.Close(job.ctx))
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	jobs.Wait()
	for i := range 20 {
		alice.reads(fmt.Sprint("/build/out/", i), "built")
	}
	after := cluster.Frontend(0).Ledger.History.Tip().State
	if after.Policy.Hash != before.Policy || after.Vector.Len() > int(after.Policy.Devices[2].ID.Slot())+1 {
		t.Errorf("the policy has changed, or the vector has %d slots", after.Vector.Len())
	}
	for device := range after.Tally.Seen.All() {
		if device.IsJob() {
			t.Error("a job is in the tally")
		}
	}
}

func TestAJobWhoseSlotWasTakenSavesOnceAndInOrder(t *testing.T) {
	faketime.Test(t, testAJobWhoseSlotWasTakenSavesOnceAndInOrder)
}

func testAJobWhoseSlotWasTakenSavesOnceAndInOrder(t *testing.T) {
	cluster, alice, bob, token := startForJobs(t, 1)
	first := bob.job(token)
	slot := first.apply(client.Mkdir("/build/out/a", none)).Version(0) >> 44
	cluster.Stop(0)
	cluster.Restart(0)
	for isTaken := false; !isTaken; {
		next := bob.job(token)
		isTaken = next.apply(next.file("/build/out/next", "")).Version(0)>>44 == slot
		time.Sleep(250 * time.Millisecond)
	}
	var updates []*client.Pending
	for _, dir := range []string{"/build/out/a/b", "/build/out/a/b/c", "/build/out/a/b/c/d"} {
		update, err := first.Submit(first.ctx, client.Mkdir(dir, none))
		first.ok(err)
		updates = append(updates, update)
	}
	for _, update := range updates {
		saved, err := update.Wait(first.ctx)
		if err != nil || saved.Version(0)>>44 == slot {
			t.Fatalf("it has stayed in its slot, or failed: %v", err)
		}
	}
	alice.lists("/build/out/a/b/c", "d")
}

func TestAJobsLockKeepsAnotherJobOut(t *testing.T) { faketime.Test(t, testAJobsLockKeepsAnotherJobOut) }

func testAJobsLockKeepsAnotherJobOut(t *testing.T) {
	_, alice, bob := startAlone(t, 1)
	alice.apply(alice.file("/f", ""))
	token, id := bob.token(client.TokenSpec{Dirs: []string{"/"}}), alice.stat("/f").ID
	first, second := bob.job(token), bob.job(token)
	first.ok(first.NewLock("/f", id, client.FileLock).Lock(first.ctx, client.WholeFile(true)))
	lock := second.NewLock("/f", id, client.FileLock)
	second.is(lock.TryLock(second.ctx, client.WholeFile(true)), client.ErrLocked)
	first.ok(first.Close(first.ctx))
	second.ok(lock.Lock(second.ctx, client.WholeFile(true)))
}

func TestAJobReadsAProtectedDirectoryAndCannotWriteThere(t *testing.T) {
	faketime.Test(t, testAJobReadsAProtectedDirectoryAndCannotWriteThere)
}

func testAJobReadsAProtectedDirectoryAndCannotWriteThere(t *testing.T) {
	_, alice, bob, token := startForJobs(t, 1)
	alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/build/out", Readers: everybody, Writers: []string{"bob"}, Protected: true}))
	bob.apply(bob.file("/build/out/release", "signed"))
	job := bob.job(token)
	job.reads("/build/out/release", "signed")
	job.is(job.try(job.file("/build/out/release", "forged")), client.ErrPermission)
	job.is(job.try(client.EnsureDir("/build/out/d", none)), client.ErrPermission)
	job.ok(job.Close(job.ctx))
}

func TestNamedListenersCountersignByDefaultAndAfterARestart(t *testing.T) {
	faketime.Test(t, testNamedListenersCountersignByDefaultAndAfterARestart)
}

func testNamedListenersCountersignByDefaultAndAfterARestart(t *testing.T) {
	cluster, alice, bob, _ := startForJobs(t, 1)
	var token string
	for i, name := range []string{"alice", "bob"} {
		alice.ok(alice.AddListener(alice.ctx, client.Listener{User: name, Addr: closedPort(t)}))
		text, info, err := bob.CreateToken(bob.ctx, client.TokenSpec{Dirs: []string{"/build/out"}, TTL: time.Hour})
		if want := []error{client.ErrNoListeners, nil}[i]; !errors.Is(err, want) || info.Unattended {
			t.Fatalf("with %d listeners: %+v, %v", i+1, info, err)
		}
		token = text
	}
	cluster.Stop(0)
	cluster.Restart(0)
	job := bob.job(token)
	job.apply(job.file("/build/out/f", "built"))
	job.ok(job.Close(job.ctx))
}

// closedPort returns an address of the test's own at which every connection is closed.
func closedPort(t *testing.T) string {
	l, err := loopback.Listen() // a host of its own, since datagrams go there too
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			conn.Close()
		}
	}()
	return l.Addr().String()
}

func TestIdleDevicesVouchWhileOnlyJobsWork(t *testing.T) {
	faketime.Test(t, testIdleDevicesVouchWhileOnlyJobsWork)
}

func testIdleDevicesVouchWhileOnlyJobsWork(t *testing.T) {
	cluster, _, bob, _ := startForJobs(t, 1)
	job := bob.job(bob.token(client.TokenSpec{}))
	time.Sleep(6 * time.Second) // a device vouches for up to this long after work of its own
	saved := job.apply(job.file("/build/out/f", "built"))
	for cluster.Frontend(0).Stats().Vouched < saved.Epoch {
		job.apply(job.file("/build/out/f", "built"))
		time.Sleep(20 * time.Millisecond)
	}
}

func TestJobsOutlastACalendarThatIsBrieflyWrong(t *testing.T) {
	faketime.Test(t, testJobsOutlastACalendarThatIsBrieflyWrong)
}

func testJobsOutlastACalendarThatIsBrieflyWrong(t *testing.T) {
	cluster, alice, bob, _ := startForJobs(t, 1)
	job := bob.job(bob.token(client.TokenSpec{}))
	setCalendar := func(ahead time.Duration) {
		cluster.SetUserClock("alice", ahead)
		cluster.SetUserClock("bob", ahead)
		for (time.Until(time.Unix(int64(cluster.Header(0).Date), 0)) - ahead).Abs() > time.Hour {
			alice.apply(alice.file("/a", ""))
			bob.apply(bob.file("/b", ""))
		}
	}
	began := time.Now()
	setCalendar(3 * time.Hour)
	update, err := job.Submit(job.ctx, client.Mkdir("/build/out/d", none))
	setCalendar(0)
	if err == nil {
		_, err = update.Wait(job.ctx)
	}
	if wasBrief := time.Since(began) < 4*time.Second; wasBrief {
		job.ok(err)
	}
}
