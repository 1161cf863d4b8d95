package client_test

import (
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// treeLog returns the changes at and below a path since an epoch, oldest first.
func (u user) treeLog(path string, since uint64) (changes []string, log *client.Log) {
	u.t.Helper()
	log = u.Log(path)
	u.ok(log.EachChange(u.ctx, since, func(c client.RecentChange) bool {
		changes = slices.Insert(changes, 0, strings.TrimSpace(c.Action+" "+c.Path+" "+c.To))
		return true
	}))
	return changes, log
}

func TestALogOfATreeNamesTheTimeInWhichItWasPrivate(t *testing.T) {
	faketime.Test(t, testALogOfATreeNamesTheTimeInWhichItWasPrivate)
}

func testALogOfATreeNamesTheTimeInWhichItWasPrivate(t *testing.T) {
	_, alice, bob := start(t, 1)
	comeAndGo := func() uint64 {
		return alice.apply(client.Mkdir("/docs/new", none), client.Rmdir("/docs/new")).Epoch
	}
	alice.apply(client.Mkdir("/docs", none))
	comeAndGo()
	alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/docs", Readers: who("alice"), Writers: who("alice")}))
	private := comeAndGo()
	alice.ok(alice.RemoveRule(alice.ctx, "/docs"))
	bob.apply(client.Mkdir("/docs/new", none), bob.file("/docs/new/plan", "one"))

	got, log := bob.treeLog("/docs/new", 0)
	if want := []string{"mkdir /docs/new", "remove /docs/new", "mkdir /docs/new", "write /docs/new/plan"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if len(log.Unproven) != 1 || private < log.Unproven[0].First || private > log.Unproven[0].Last {
		t.Errorf("epoch %d was private, and the log names %v", private, log.Unproven)
	}
}

func TestABookmarkIsGoodOnlyOnItsOwnHistory(t *testing.T) {
	faketime.Test(t, testABookmarkIsGoodOnlyOnItsOwnHistory)
}

func testABookmarkIsGoodOnlyOnItsOwnHistory(t *testing.T) {
	_, alice, bob := start(t, 1)
	bookmark := must(bob.Watch(bob.ctx, "/builds")).Bookmark()
	alice.apply(client.Mkdir("/builds", none))
	fields := strings.Split(bookmark, ".")
	for _, good := range []string{bookmark, fields[0] + "." + fields[1]} { // the second is of an earlier release
		if changes := must(must(alice.WatchFrom(alice.ctx, "/builds", good)).Next(alice.ctx)); len(changes) != 1 {
			t.Errorf("%s is followed by %v", good, changes)
		}
	}

	stranger := as(t, inproc.Start(t, 1, "alice"), "alice")
	for range 20 {
		stranger.apply(stranger.file("/other", ""))
	}
	_, err := stranger.WatchFrom(stranger.ctx, "/builds", bookmark)
	stranger.is(err, client.ErrExpired)
	for bad, want := range map[string]error{"999999.0": client.ErrExpired, "0.0": client.ErrInvalid, bookmark[:len(bookmark)-1]: client.ErrInvalid, "": client.ErrInvalid} {
		_, err := alice.WatchFrom(alice.ctx, "/builds", bad)
		alice.is(err, want)
	}
}

func TestALogOfATreeShowsWhatHeldItsNameForAWhile(t *testing.T) {
	faketime.Test(t, testALogOfATreeShowsWhatHeldItsNameForAWhile)
}

func testALogOfATreeShowsWhatHeldItsNameForAWhile(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.perform("mkdir .; mkdir site; mkdir site/www; write site/www/index old")
	since := alice.view().Epoch()
	alice.perform("mv site aside; mkdir site; mkdir site/www; write site/www/index brief; rm-r site; mv aside site")
	want := []string{"rename /docs/site /docs/aside", "mkdir /docs/site/www", "write /docs/site/www/index", "remove /docs/site", "rename /docs/aside /docs/site"}
	if got, _ := bob.treeLog("/docs/site/www", since); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
