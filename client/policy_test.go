package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func (u user) rule(path string, readers, writers []string, protected bool) error {
	return u.SetRule(u.ctx, client.Rule{Path: path, Readers: readers, Writers: writers, Protected: protected})
}

func (u user) cannotRead(dir string) {
	u.t.Helper()
	_, _, err := u.ReadDir(u.ctx, dir)
	u.is(err, client.ErrPermission)
	_, _, err = u.ReadFile(u.ctx, dir+"/f")
	u.is(err, client.ErrPermission)
}

func who(names ...string) []string { return names }

func TestWriters(t *testing.T) { faketime.Test(t, testWriters) }

func testWriters(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	carol := as(t, cluster, "carol")
	alice.apply(client.Mkdir("/top", none), client.Mkdir("/top/d", none), alice.file("/top/d/f", "x"))
	bob.is(bob.rule("/top/d", nil, who("bob"), false), client.ErrPermission)
	alice.is(alice.rule("/top/d", nil, who("nobody"), false), client.ErrNotExist)
	alice.is(alice.rule("/top/e", nil, who("bob"), false), client.ErrNotExist)
	alice.ok(alice.rule("/top/d", nil, who("bob"), false))

	bob.apply(bob.file("/top/d/f", "y"))
	carol.reads("/top/d/f", "y")
	carol.is(carol.try(carol.file("/top/d/f", "z")), client.ErrPermission)
	carol.is(carol.try(client.Rename("/top/d/f", "/f")), client.ErrPermission)
	carol.is(carol.try(client.RemoveAll("/top")), client.ErrPinned)
	alice.ok(alice.RemoveRule(alice.ctx, "/top/d"))
	carol.apply(client.RemoveAll("/top"))
}

func TestZonesFollowTheirReaders(t *testing.T) { faketime.Test(t, testZonesFollowTheirReaders) }

func testZonesFollowTheirReaders(t *testing.T) {
	cluster, alice, bob := start(t, 3)
	carol, team := as(t, cluster, "carol"), who("@team")
	alice.ok(alice.AddToGroup(alice.ctx, "team", "bob"))
	alice.apply(client.Mkdir("/z", none), alice.file("/z/f", "x"))
	alice.is(alice.rule("/z", team, team, false), client.ErrNotEmpty)
	alice.apply(client.Remove("/z/f"))
	alice.ok(alice.rule("/z", team, team, false))
	bob.apply(bob.file("/z/f", "first"), client.Mkdir("/z/d", none))
	alice.reads("/z/f", "first")
	carol.cannotRead("/z")
	carol.lists("/", "z")
	bob.is(bob.try(client.Rename("/z/f", "/f")), client.ErrCrossZone)
	bob.apply(client.Write("/out", bob.OpenInfo(bob.stat("/z/f")).Content(), none))
	carol.reads("/out", "first")

	alice.ok(alice.AddToGroup(alice.ctx, "team", "carol"))
	carol.reads("/z/f", "first")
	alice.ok(alice.RemoveFromGroup(alice.ctx, "team", "bob"))
	carol.apply(carol.file("/z/g", "second"), client.Rename("/z/f", "/z/d/f"))
	bob.cannotRead("/z")
	carol.lists("/z", "d", "g")
	alice.reads("/z/d/f", "first")

	alice.ok(alice.SetAdmin(alice.ctx, "bob", true))
	bob.reads("/z/g", "second")
	bob.ok(bob.SetAdmin(client.KeepAppointees(bob.ctx), "alice", false))
	alice.cannotRead("/z")

	bob.ok(bob.rule("/z/d", nil, who("carol", client.Everyone), false))
	want := []client.Rule{
		{Path: "/", Writers: who("everyone"), Readers: who("everyone")},
		{Path: "/z", Writers: team, Readers: team},
		{Path: "/z/?", Writers: who("everyone", "carol")},
	}
	if got, err := alice.Rules(alice.ctx); !reflect.DeepEqual(got, want) {
		t.Errorf("%+v, %v", got, err)
	}
}

// Each of these clients begins with a policy that is out of date.
func TestComingBackToOtherKeys(t *testing.T) { faketime.Test(t, testComingBackToOtherKeys) }

func testComingBackToOtherKeys(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	away := func(name string, meanwhile func()) user {
		as(t, cluster, name).stat("/")
		cluster.CloseClient(name)
		meanwhile()
		return as(t, cluster, name)
	}
	zone := func(dir string, readers ...string) {
		alice.apply(client.EnsureDir(dir, none))
		alice.ok(alice.rule(dir, readers, readers, false))
		alice.apply(alice.file(dir+"/f", "x"))
	}
	away("bob", func() { zone("/a", "alice", "bob") }).reads("/a/f", "x")
	away("carol", func() { zone("/a", "alice", "carol") }).reads("/a/f", "x")
	bob := away("bob", func() { zone("/b", "alice", "bob") })
	bob.apply(bob.file("/b/g", "y"))
	alice.reads("/b/g", "y")
}

func TestProtectedDirectory(t *testing.T) { faketime.Test(t, testProtectedDirectory) }

func testProtectedDirectory(t *testing.T) {
	cluster, alice, bob := start(t, 3)
	carol := as(t, cluster, "carol")
	alice.apply(client.Mkdir("/keys", none))
	alice.ok(alice.rule("/keys", nil, who("alice", "bob"), true))
	carol.lists("/keys")
	var writers sync.WaitGroup
	for i, u := range []user{alice, bob, alice, bob} {
		writers.Go(func() {
			for j := range 5 {
				if _, err := u.WriteFile(u.ctx, fmt.Sprint("/keys/", i), fmt.Append(nil, j)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	carol.lists("/keys", "0", "1", "2", "3")
	carol.is(carol.try(client.Remove("/keys/0")), client.ErrPermission)
	bob.is(bob.try(client.Remove("/keys/0"), client.Mkdir("/d", none)), client.ErrCrossZone)
	bob.is(bob.try(client.Remove("/keys/none")), client.ErrNotExist)

	// What a writer signed last must outlive that writer.
	bob.apply(bob.file("/keys/0", "bob's"))
	alice.ok(alice.Revoke(alice.ctx, "bob"))
	carol.reads("/keys/0", "bob's")
	alice.apply(alice.file("/keys/0", "alice's"))
	carol.reads("/keys/0", "alice's")
}

// A writer that crashes at any step costs the others a little time, and no more.
func TestAWriterCrashesInAProtectedDirectory(t *testing.T) {
	skip.Slow(t)
	cluster, alice, _ := start(t, 3)
	carol := as(t, cluster, "carol")
	alice.apply(client.Mkdir("/keys", none))
	alice.ok(alice.rule("/keys", nil, who("alice", "bob"), true))
	ended, cancel := context.WithCancel(alice.ctx)
	cancel()
	for round, waited := 0, 0; waited < 2; round++ {
		cluster.CloseClient("bob")
		bob := as(t, cluster, "bob")
		bob.apply(bob.file("/keys/f", "bob's"))
		_, err := bob.Submit(bob.ctx, bob.file("/keys/g", fmt.Sprint(round)))
		bob.ok(err)
		for limit := time.Now().Add(time.Second); bob.Status().Pending == 0 && time.Now().Before(limit); {
			runtime.Gosched()
		}
		time.Sleep(time.Duration(round%4) * time.Millisecond)
		bob.Close(ended)

		before, start := alice.Status().Head.Size, time.Now()
		carol.reads("/keys/f", "bob's")
		alice.apply(alice.file("/keys/f", "alice's"))
		carol.reads("/keys/f", "alice's")
		if alice.Status().Head.Size > before+200 {
			waited++
			t.Logf("a turn lapsed after %v", time.Since(start))
		}
	}
}

func TestAHostileWriterStallsOnlyThoseInItsDirectory(t *testing.T) {
	faketime.Test(t, testAHostileWriterStallsOnlyThoseInItsDirectory)
}

func testAHostileWriterStallsOnlyThoseInItsDirectory(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	cluster.Enrol("mallory")
	alice.apply(client.Mkdir("/keys", none), client.Mkdir("/src", none), alice.file("/src/f", "x"))
	alice.ok(alice.rule("/keys", nil, who("alice", "mallory"), true))
	alice.apply(alice.file("/keys/f", "x"))
	bob.reads("/keys/f", "x") // and so follows its chain
	open := cluster.Squat("mallory")

	must(bob.Stat(bob.ctx, "/"))
	_, _, err := bob.ReadDir(bob.ctx, "/")
	bob.ok(err)
	must(bob.Snapshots(bob.ctx))
	view := must(bob.ViewOf(bob.ctx, "/src"))
	must(view.Stat(bob.ctx, "/src/f"))
	bob.ok(must(bob.ViewAt(bob.ctx, view.Epoch())).Restore(bob.ctx, "/src", func(int) {}))
	if !open() {
		t.Error("reads elsewhere waited for the turn to lapse")
	}
	for _, path := range []string{"/", "/keys", "/keys/f"} {
		ctx, cancel := context.WithTimeout(bob.ctx, 200*time.Millisecond)
		if _, err := bob.ViewOf(ctx, path); err == nil && open() {
			t.Errorf("a view of %s did not wait", path)
		}
		cancel()
	}
}

// What a view did not wait for, the servers could have hidden from it.
func TestAViewShowsOtherProtectedDirectoriesOnlyWhileTheyAreTheSame(t *testing.T) {
	faketime.Test(t, testAViewShowsOtherProtectedDirectoriesOnlyWhileTheyAreTheSame)
}

func testAViewShowsOtherProtectedDirectoriesOnlyWhileTheyAreTheSame(t *testing.T) {
	_, alice, bob := start(t, 1)
	for _, dir := range []string{"/still", "/busy"} {
		alice.apply(client.Mkdir(dir, none))
		alice.ok(alice.rule(dir, nil, who("alice"), true))
		alice.apply(alice.file(dir+"/f", "x"))
	}
	whole, part := must(bob.View(bob.ctx)), must(bob.ViewOf(bob.ctx))
	alice.apply(alice.file("/busy/f", "y"))
	must(whole.Stat(bob.ctx, "/busy/f"))
	must(part.Stat(bob.ctx, "/still/f"))
	_, err := part.Stat(bob.ctx, "/busy/f")
	bob.is(err, client.ErrOutdated)

	next := must(bob.ViewOf(bob.ctx))
	alice.apply(alice.file("/busy/f", "z"))
	must(next.Stat(bob.ctx, "/busy/f"))
}

type slowConn struct{ net.Conn }

func (c slowConn) Write(p []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return c.Conn.Write(p)
}

// The amendment must anchor the thief's last link, which is never the last for long.
func TestAThiefCannotOutrunItsRevocation(t *testing.T) {
	skip.Slow(t)
	cluster, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/keys", none))
	alice.ok(alice.rule("/keys", nil, who("bob"), true))
	bob.apply(bob.file("/keys/f", "x"))
	for _, name := range []string{"dave", "erin", "frank"} { // vouchers, so that the thief waits for nobody who is far
		cluster.Enrol(name)
		as(t, cluster, name).reads("/keys/f", "x")
	}
	cluster.CloseClient("alice")
	far, err := client.Open(alice.ctx, client.Options{Home: cluster.Home("alice"), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return slowConn{conn}, err
	}})
	alice.ok(err)
	defer far.Close(alice.ctx)
	stopped := make(chan error)
	go func() {
		var err error
		for err == nil {
			_, err = bob.WriteFile(bob.ctx, "/keys/f", []byte("x"))
		}
		stopped <- err
	}()
	counter := func() uint32 {
		must(far.WriteFile(alice.ctx, "/mark", nil))
		return format.Stamp(must(far.Stat(alice.ctx, "/mark")).Version).Counter()
	}
	before := counter()
	alice.ok(far.Revoke(alice.ctx, "bob"))
	// A hold and an amendment for each length of lease, and a few seals.
	if signed := counter() - before; signed > 16 {
		t.Errorf("it took %d structures, and so luck", signed)
	}
	bob.is(<-stopped, client.ErrNotEnrolled)
	bob.Close(bob.ctx)
	as(t, cluster, "carol").reads("/keys/f", "x")
}

func TestRevocation(t *testing.T) { faketime.Test(t, testRevocation) }

func testRevocation(t *testing.T) {
	cluster, alice, bob := start(t, 3)
	home := filepath.Join(t.TempDir(), "phone")
	request, err := client.NewDevice(home, "bob", "phone", nil)
	alice.ok(errors.Join(err, client.Accept(home, alice.Invitation()), alice.Enrol(alice.ctx, request, request)))
	opened, err := client.Open(bob.ctx, client.Options{Home: home})
	bob.ok(err)
	phone := user{opened, t, bob.ctx}
	phone.apply(phone.file("/before", "same"))
	late := phone.file("/late", "x")

	alice.is(alice.Revoke(alice.ctx, "bob", "tablet"), client.ErrNotExist)
	alice.ok(alice.Revoke(alice.ctx, "bob", "phone"))
	phone.is(phone.try(late), client.ErrNotEnrolled)
	phone.Close(phone.ctx)
	alice.is(alice.Enrol(alice.ctx, request), client.ErrInvalid)

	bob.apply(bob.file("/after", "same"))
	if bob.keyOf("/after") == bob.keyOf("/before") {
		t.Error("the keys did not change")
	}
	cluster.Enrol("dave")
	dave := as(t, cluster, "dave")
	dave.lists("/", "after", "before")
	dave.reads("/before", "same")
}

func TestUpdatesInFlightSurviveARotation(t *testing.T) {
	faketime.Test(t, testUpdatesInFlightSurviveARotation)
}

func testUpdatesInFlightSurviveARotation(t *testing.T) {
	cluster, alice, bob := start(t, 3)
	cluster.Enrol("t0", "t1", "t2")
	bob.apply(bob.file("/0", "x"))
	var pending []*client.Pending
	var revoking sync.WaitGroup
	for i := range 300 {
		if i%100 == 20 {
			revoking.Go(func() {
				if err := alice.Revoke(alice.ctx, fmt.Sprint("t", i/100)); err != nil {
					t.Error(err)
				}
			})
		}
		p, err := bob.Submit(bob.ctx, client.Rename(fmt.Sprint("/", i), fmt.Sprint("/", i+1)))
		bob.ok(err)
		pending = append(pending, p)
		time.Sleep(200 * time.Microsecond)
	}
	revoking.Wait()
	for _, p := range pending {
		_, err := p.Wait(bob.ctx)
		bob.ok(err)
	}
	alice.lists("/", "300")
}

func TestWhatAdministratorsCannotDo(t *testing.T) { faketime.Test(t, testWhatAdministratorsCannotDo) }

func testWhatAdministratorsCannotDo(t *testing.T) {
	_, alice, bob := start(t, 1)
	before, err := alice.Policy(alice.ctx)
	alice.ok(err)
	twin, _ := client.NewDevice(filepath.Join(t.TempDir(), "h"), "bob", "test", nil)
	for text, err := range map[string]error{
		"last administrator":     alice.SetAdmin(alice.ctx, "alice", false),
		"administrator cannot":   alice.Revoke(alice.ctx, "alice"),
		"last node":              alice.SetNodeState(alice.ctx, 0, client.Draining),
		"no such node":           alice.SetNodeState(alice.ctx, 1, client.Removed),
		"from 1 to":              alice.SetVouchers(alice.ctx, 0),
		"root always has a rule": alice.RemoveRule(alice.ctx, "/"),
		"already a device":       alice.Enrol(alice.ctx, twin),
		"cannot name a user":     alice.Enrol(alice.ctx, client.Request{User: "a\nb", Device: "c"}),
		"unusable key":           alice.Enrol(alice.ctx, client.Request{User: "a", Device: "c"}),
		"only an administrator":  bob.SetAdmin(bob.ctx, "bob", true),
	} {
		if err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("got %v, want %q", err, text)
		}
	}
	if after, err := bob.Policy(bob.ctx); !reflect.DeepEqual(after, before) {
		t.Errorf("the policy changed: %+v, %v", after, err)
	}
}

func TestTwoAdministratorsAtOnce(t *testing.T) { faketime.Test(t, testTwoAdministratorsAtOnce) }

func testTwoAdministratorsAtOnce(t *testing.T) {
	_, alice, bob := start(t, 3)
	alice.ok(alice.SetAdmin(alice.ctx, "bob", true))
	var all sync.WaitGroup
	for i := range 10 {
		u := []user{alice, bob}[i%2]
		all.Go(func() {
			if err := u.AddToGroup(u.ctx, fmt.Sprint("g", i), "carol"); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if policy, err := alice.Policy(alice.ctx); err != nil || len(policy.Users[2].Groups) != 10 {
		t.Errorf("%+v, %v", policy, err)
	}
}

func TestInvitations(t *testing.T) { faketime.Test(t, testInvitations) }

func testInvitations(t *testing.T) {
	_, alice, _ := start(t, 1)
	home, good := filepath.Join(t.TempDir(), "eve"), alice.Invitation()
	_, err := client.Open(alice.ctx, client.Options{Home: home})
	alice.is(err, client.ErrNoDevice)
	_, err = client.NewDevice(home, "eve", "pc", nil)
	alice.ok(err)
	for i := range good {
		alice.is(client.Accept(home, good[:i]), client.ErrInvalid)
		alice.is(client.Accept(home, good[:i]+string(good[i]^1)+good[i+1:]), client.ErrInvalid)
	}
	_, err = client.Open(alice.ctx, client.Options{Home: home})
	alice.is(err, client.ErrNotJoined)

	// A forger can only invite to a file system of his own.
	forged := inproc.Start(t, 1, "mallory").Client("mallory").Invitation()
	alice.ok(client.Accept(home, forged[:30]+"\n  "+forged[30:]))
	alice.is(client.Accept(home, good), client.ErrInvalid)
	request, err := client.ReadRequest(home)
	alice.ok(err)
	request, err = client.ParseRequest(request.String())
	alice.ok(err)
	if err := alice.Enrol(alice.ctx, request); err == nil || !strings.Contains(err.Error(), "forged") {
		t.Errorf("enrolling the forger's victim: %v", err)
	}
	eve, err := client.Open(alice.ctx, client.Options{Home: home})
	alice.ok(err)
	defer eve.Close(context.Background())
	_, err = eve.Stat(alice.ctx, "/")
	alice.is(err, client.ErrNotEnrolled)
}

func TestServersHoldNothingInTheClear(t *testing.T) {
	faketime.Test(t, testServersHoldNothingInTheClear)
}

func testServersHoldNothingInTheClear(t *testing.T) {
	cluster, alice, bob := start(t, 3)
	const word = "xyzzy-plugh"
	dir := "/" + word
	alice.apply(client.Mkdir(dir, client.Attr{Xattrs: map[string][]byte{word: []byte(word)}}))
	alice.ok(alice.rule(dir, nil, who("alice"), false))
	alice.apply(alice.file(dir+dir, word), client.Symlink("/l", word, none), alice.file("/big", strings.Repeat(word, 300000)))
	alice.apply(client.Rename(dir+dir, dir+"2"))
	bob.reads(dir+"2", word)
	for n := range 3 {
		cluster.Stop(n)
	}
	size, sawPolicy := 0, false
	alice.ok(filepath.WalkDir(filepath.Dir(cluster.NodeDir(0)), func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if bytes.Contains(data, []byte(word)) {
			t.Errorf("%s has it", path)
		}
		size, sawPolicy = size+len(data), sawPolicy || bytes.Contains(data, []byte("carol"))
		return err
	}))
	if size < 300000*len(word) || !sawPolicy {
		t.Errorf("the search is blind: it read %d bytes; saw the policy: %v", size, sawPolicy)
	}
}

func TestAViewOutlivesARotation(t *testing.T) { faketime.Test(t, testAViewOutlivesARotation) }

func testAViewOutlivesARotation(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(alice.file("/f", "old"))
	oldKey := alice.keyOf("/f")
	view, err := bob.View(bob.ctx)
	bob.ok(err)
	alice.ok(alice.Revoke(alice.ctx, "carol"))
	alice.apply(alice.file("/f", "new"))
	bob.reads("/f", "new")
	if data, _, err := view.ReadFile(bob.ctx, "/f"); string(data) != "old" {
		t.Errorf("%q, %v", data, err)
	}
	bob.apply(bob.file("/g", "old"))
	if key := bob.keyOf("/g"); key == oldKey || key != bob.keyOf("/f") {
		t.Error("the view brought back the old keys")
	}
}

func TestReplacingTheOnlyNode(t *testing.T) { faketime.Test(t, testReplacingTheOnlyNode) }

func testReplacingTheOnlyNode(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	big := noiseText(1, 3<<20)
	bob.apply(bob.file("/small", "x"), bob.file("/big", big))
	added := cluster.AddNode()
	alice.ok(alice.SetNodeState(alice.ctx, 0, client.Draining))
	for !cluster.Stats(0).Blocks.Drained || !slices.Equal(cluster.Stats(added).Log.Voters, []format.NodeID{1}) {
		alice.ok(alice.ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
	alice.ok(alice.SetNodeState(alice.ctx, 0, client.Removed))
	cluster.Enrol("dave")
	bob.stat("/")
	cluster.Stop(0)
	bob.apply(bob.file("/after", "y"))
	dave := as(t, cluster, "dave")
	dave.reads("/small", "x")
	dave.reads("/big", big)
}
