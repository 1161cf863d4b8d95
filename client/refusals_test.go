package client_test

import (
	"errors"
	"io/fs"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

func TestArgumentsThatAreRefused(t *testing.T) { faketime.Test(t, testArgumentsThatAreRefused) }

func testArgumentsThatAreRefused(t *testing.T) {
	_, alice, _ := start(t, 1)
	ctx := alice.ctx
	alice.apply(client.Mkdir("/d", none), alice.file("/f", "text"))
	lock := alice.lockOf("/f")
	_, negative := fixture.Must(alice.OpenFile(ctx, "/f")).ReadAt(ctx, make([]byte, 1), -1)
	for what, err := range map[string]error{
		"too many changes":     alice.try(slices.Repeat([]client.Change{client.Check("/f")}, client.MaxChanges+1)...),
		"a target with NUL":    alice.try(client.Symlink("/l", "a\x00b", none)),
		"the root as a name":   alice.try(client.Mkdir("/", none)),
		"a negative offset":    negative,
		"an empty range":       lock.TryLock(ctx, client.Range{Start: 1, End: 1}),
		"no vouchers":          alice.SetVouchers(ctx, 0),
		"too many vouchers":    alice.SetVouchers(ctx, 1<<32+1),
		"a negative retention": alice.SetRetention(ctx, -time.Hour),
		"part of a second":     alice.SetRetention(ctx, time.Hour+time.Millisecond),
		"two centuries":        alice.SetRetention(ctx, 200*365*24*time.Hour),
		"a protected root":     alice.SetRule(ctx, client.Rule{Path: "/", Writers: who("alice"), Protected: true}),
	} {
		if !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%s: %v", what, err)
		}
	}
	for _, name := range []string{"", client.Everyone, "@group", "-flag", "a,b", "a\nb", strings.Repeat("x", 300)} {
		if _, err := client.NewDevice(t.TempDir(), name, "pc", nil); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("a user named %q: %v", name, err)
		}
	}
	alice.is(alice.RemoveRule(ctx, "/d"), client.ErrNotExist)
	alice.is(alice.RemoveSnapshot(ctx, "none"), client.ErrNotExist)
}

// A mount asks these before it tells a program that a change has been made.
func TestMayWriteAndPermitsFollowTheRules(t *testing.T) {
	faketime.Test(t, testMayWriteAndPermitsFollowTheRules)
}

func testMayWriteAndPermitsFollowTheRules(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/hers", none), client.Mkdir("/both", none), client.Mkdir("/free", none))
	alice.ok(alice.rule("/hers", nil, who("alice"), false))
	alice.ok(alice.rule("/both", nil, who("alice", "bob"), false))
	bob.stat("/")
	for paths, want := range map[string]bool{"/both/a /both/b": true, "/free/a /b": true, "/hers/a": false, "/both": false, "/both/a /free/a": false} {
		if bob.Permits(bob.ctx, strings.Fields(paths)...) != want {
			t.Errorf("%s: want %v", paths, want)
		}
	}
	bob.ok(bob.MayWrite(bob.ctx, "/both/a"))
	bob.is(bob.MayWrite(bob.ctx, "/hers/a"), client.ErrPermission)
	alice.ok(alice.rule("/hers", nil, who("bob"), false))
	bob.ok(bob.MayWrite(bob.ctx, "/hers/a"))
}

func TestANewFileIsPrivateAnywhereBelowAPrivateZone(t *testing.T) {
	faketime.Test(t, testANewFileIsPrivateAnywhereBelowAPrivateZone)
}

func testANewFileIsPrivateAnywhereBelowAPrivateZone(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/private", none))
	alice.ok(alice.rule("/private", who("alice"), who("alice"), false))
	alice.apply(client.Mkdir("/private/inner", none))
	alice.ok(alice.rule("/private/inner", who(client.Everyone), who("alice"), false))
	alice.apply(
		alice.file("/public", "x"), alice.file("/private/inner/f", "x"),
		client.Write("/private/chosen", nil, client.Attr{Mode: new(fs.FileMode(0o644))}))
	for path, want := range map[string]fs.FileMode{"/public": 0o644, "/private/inner/f": 0o600, "/private/chosen": 0o644, "/private/inner": 0o755} {
		if got := alice.stat(path).Mode.Perm(); got != want {
			t.Errorf("%s has mode %o", path, got)
		}
	}
}

// Its lease would otherwise let the former reader go on reading from its cache.
func TestRemovingAReaderOutlastsItsLease(t *testing.T) {
	faketime.Test(t, testRemovingAReaderOutlastsItsLease)
}

func testRemovingAReaderOutlastsItsLease(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/zone", none))
	alice.ok(alice.rule("/zone", who("alice", "bob"), who("alice", "bob"), false))
	bob, line := onCable(t, cluster, "bob")
	defer line.cut(false)
	lease := bob.own("/zone")
	line.cut(true)
	alice.ok(alice.rule("/zone", who("alice"), who("alice"), false))
	if left := lease.Remaining(); left > 0 {
		t.Errorf("Bob may read his cache for another %v", left)
	}
}

func TestNoLeaseIsTakenWhereTheSettingsForbidIt(t *testing.T) {
	faketime.Test(t, testNoLeaseIsTakenWhereTheSettingsForbidIt)
}

func testNoLeaseIsTakenWhereTheSettingsForbidIt(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/d", none))
	for _, o := range []client.Options{{NoLeases: true}, {NoVouches: true}} {
		bob := reopen(t, cluster, "bob", o)
		_, err := bob.Own(bob.ctx, "/d")
		bob.is(err, client.ErrLocked)
		if _, ok := bob.Ancestor("/d"); ok || bob.Owned("/d/f") != nil {
			t.Error("something rests on a lease")
		}
		bob.ok(bob.Close(bob.ctx))
	}
}

func TestAChangeUnderNoLeaseIsRefused(t *testing.T) {
	faketime.Test(t, testAChangeUnderNoLeaseIsRefused)
}

func testAChangeUnderNoLeaseIsRefused(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/d", none))
	owned := alice.own("/d")
	if !owned.Exclusive() || alice.Owned("/") != nil || alice.Owned("relative") != nil {
		t.Error("the lease covers the wrong paths")
	}
	nothing := alice.Owned("/outside")
	if nothing.Remaining() > 0 {
		t.Error("no lease has time left")
	}
	alice.is(alice.try(alice.file("/outside", "x").Under(nothing)), client.ErrLockLost)
	many := slices.Repeat([]client.Change{client.Check("/d").Under(alice.holding("/d"))}, 2*format.MaxFences)
	alice.apply(many...)
}

// holding returns a lock on all of a file.
func (u user) holding(path string) *client.Lock {
	l := u.lockOf(path)
	u.ok(l.TryLock(u.ctx, shared))
	return l
}

func TestALostLockCannotBeTakenAgain(t *testing.T) { faketime.Test(t, testALostLockCannotBeTakenAgain) }

func testALostLockCannotBeTakenAgain(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(alice.file("/f", "x"))
	if alice.lockOf("/f").Held() {
		t.Error("a new lock is held")
	}
	l := alice.holding("/f")
	for i := range uint64(format.MaxRanges) {
		err := l.TryLock(alice.ctx, client.Range{Start: 2 * i, End: 2*i + 1, Exclusive: true})
		if i == format.MaxRanges/2 {
			alice.is(err, client.ErrTooManyLocks)
			break
		}
		alice.ok(err)
	}
	alice.Close(alice.ctx)
	alice.is(l.TryLock(alice.ctx, exclusive), client.ErrLockLost)
}

func TestDiffShowsEveryAttribute(t *testing.T) { faketime.Test(t, testDiffShowsEveryAttribute) }

func testDiffShowsEveryAttribute(t *testing.T) {
	_, alice, _ := start(t, 1)
	noon := client.Attr{ModTime: new(time.Unix(1_800_000_000, 0))}
	content := func(path, text string) *client.Content {
		return fixture.Must(alice.Upload(alice.ctx, path, strings.NewReader(text)))
	}
	for _, path := range []string{"/bytes", "/gid", "/same", "/time", "/uid", "/xattrs"} {
		alice.apply(client.Write(path, content(path, "old"), noon))
	}
	alice.apply(client.Symlink("/target", "old", noon))
	before := alice.view()
	alice.apply(
		client.Write("/bytes", content("/bytes", "new"), noon), client.Symlink("/target", "new", noon), client.SetAttr("/same", noon),
		client.SetAttr("/gid", client.Attr{GID: new(uint32(1))}), client.SetAttr("/uid", client.Attr{UID: new(uint32(1))}),
		client.SetAttr("/time", client.Attr{ModTime: new(time.Unix(1, 0))}),
		client.SetAttr("/xattrs", client.Attr{Xattrs: map[string][]byte{"user.a": nil}}))
	if got := alice.diff(before, alice.view(), "/"); len(got) != 6 {
		t.Errorf("the differences are %q", got)
	}
}

func TestALockIsNotConfirmedWhileItsRenewalIsOverdue(t *testing.T) {
	faketime.Test(t, testALockIsNotConfirmedWhileItsRenewalIsOverdue)
}

func testALockIsNotConfirmedWhileItsRenewalIsOverdue(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(alice.file("/f", "x"))
	bob, line := onCable(t, cluster, "bob")
	defer line.cut(false)
	l := bob.holding("/f")
	line.cut(true)
	bob.until("the term is over", func() bool { return !l.Held() })
	bob.is(l.Confirm(bob.briefly()), client.ErrNoAnswer)
}

func TestASnapshotShowsOnlyTheTreeThatWasSigned(t *testing.T) {
	faketime.Test(t, testASnapshotShowsOnlyTheTreeThatWasSigned)
}

func testASnapshotShowsOnlyTheTreeThatWasSigned(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.ok(alice.EditPolicy(alice.ctx, func(p *state.Policy) {
		p.Snapshots = append(p.Snapshots, format.Snapshot{Name: "other", Size: 1, Tree: format.Hash{1}})
	}))
	_, err := alice.ViewSnapshot(alice.ctx, "other")
	alice.is(err, client.ErrTampering)
}

func TestARuleThatIsSetAgainGainsReadersAndProtection(t *testing.T) {
	faketime.Test(t, testARuleThatIsSetAgainGainsReadersAndProtection)
}

func testARuleThatIsSetAgainGainsReadersAndProtection(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", none))
	for _, rule := range []client.Rule{
		{Path: "/d", Writers: who("alice")},
		{Path: "/d", Writers: who("alice"), Readers: who("alice")},
		{Path: "/d", Writers: who("alice"), Readers: who("alice"), Protected: true},
	} {
		alice.ok(alice.SetRule(alice.ctx, rule))
		if got := fixture.Must(alice.Rules(alice.ctx)); len(got) != 2 || !reflect.DeepEqual(got[1], rule) {
			t.Fatalf("after setting %v, the rules are %v", rule, got)
		}
	}
	bob.cannotRead("/d")
}

func TestLeavingOneGroupKeepsTheOthers(t *testing.T) {
	faketime.Test(t, testLeavingOneGroupKeepsTheOthers)
}

func testLeavingOneGroupKeepsTheOthers(t *testing.T) {
	_, alice, _ := start(t, 1)
	for _, group := range []string{"one", "two", "two"} {
		alice.ok(alice.AddToGroup(alice.ctx, group, "bob"))
	}
	alice.ok(alice.RemoveFromGroup(alice.ctx, "one", "bob"))
	alice.ok(alice.EditPolicy(alice.ctx, func(p *state.Policy) {
		if groups := p.Users[1].Groups; !slices.Equal(groups, []format.GroupID{1}) {
			t.Errorf("Bob is in groups %v", groups)
		}
	}))
}
