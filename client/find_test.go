package client_test

import (
	"fmt"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// finds checks where an entry is found. An empty path stands for a proved removal.
func (u user) finds(seen client.Sighting, want string) {
	u.t.Helper()
	at, info, err := u.Find(u.t.Context(), seen)
	if want == "" {
		u.is(err, client.ErrNotExist)
	} else if at != want || info.ID != seen.ID {
		u.t.Fatalf("%s is found at %q: %v; want %q", seen.Path, at, err, want)
	}
}

func TestFindFollowsAnEntryOrProvesItsRemoval(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	cases := []struct {
		before, after string // changes, of which a semicolon ends an update
		want          string
	}{
		{"", "", "a/f"},
		{"", "mv a/f b/g", "b/g"},
		{"", "mv a/f b/g, put a/f; mv a/f a/old", "b/g"},
		{"", "mv a b/a; mv b/a/f b/a/g; mv b c", "c/a/g"},
		{"", "mv a c, mv b a, put a/f, mv c b", "b/f"},
		{"", "ln a/f b/g; rm a/f", "b/g"},
		{"", "ln a/f b/g, put new, mv new a/f; mv b c", "c/g"},
		{"ln a/f b/g", "mv b c; rm a/f", "c/g"},
		{"ln a/f b/g", "mv a/f b/g; rm b/g", "a/f"},
		{"ln a/f b/g", "rm a/f; rm b/g", ""},
		{"", "rm a/f; put a/f", ""},
		{"", "put new; mv new a/f", ""},
		{"", "mv a b/a; rm b", ""},
	}
	run := func(dir, script string) {
		for update := range strings.SplitSeq(script, ";") {
			var changes []client.Change
			for change := range strings.SplitSeq(update, ",") {
				words := append(strings.Fields(change), "", "", "")
				from, to := dir+words[1], dir+words[2]
				switch words[0] {
				case "mv":
					changes = append(changes, client.Rename(from, to))
				case "ln":
					changes = append(changes, client.Link(from, to))
				case "rm":
					changes = append(changes, client.RemoveAll(from))
				case "put":
					changes = append(changes, client.Write(from, nil, none))
				}
			}
			if len(changes) > 0 {
				bob.apply(changes...)
			}
		}
	}
	var checks []func()
	for i, c := range cases {
		dir := fmt.Sprint("/", i, "/")
		saved := bob.apply(client.Mkdir(dir, none), client.Mkdir(dir+"a", none), client.Mkdir(dir+"b", none), client.Write(dir+"a/f", nil, none))
		run(dir, c.before)
		seen := alice.stat(dir + "a/f").SightingAt(dir + "a/f")
		run(dir, c.after)
		want := dir + c.want
		if c.want == "" {
			want = ""
		}
		check := func() {
			alice.finds(seen, want)
			alice.finds(client.Sighting{Path: seen.Path, ID: saved.Version(3)}, want)
		}
		check()
		checks = append(checks, check)
	}
	cluster.Stop(0) // Its index is then on disk.
	cluster.Restart(0)
	for _, check := range checks {
		check()
	}
}

func TestFindFollowsAnEntryThatItsOwnUpdateHasMoved(t *testing.T) {
	faketime.Test(t, testFindFollowsAnEntryThatItsOwnUpdateHasMoved)
}

func testFindFollowsAnEntryThatItsOwnUpdateHasMoved(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(alice.file("/f", "older"))
	saved := alice.apply(client.Rename("/f", "/old"), alice.file("/f", "text"), client.Rename("/f", "/new"))
	alice.finds(client.Sighting{Path: "/f", ID: saved.Version(1)}, "/new")
}

func TestFindFollowsAnEntryWithinItsRule(t *testing.T) {
	faketime.Test(t, testFindFollowsAnEntryWithinItsRule)
}

func testFindFollowsAnEntryWithinItsRule(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/private", none), client.Mkdir("/protected", none))
	alice.ok(alice.rule("/private", who("alice", "bob"), who("alice"), false))
	alice.ok(alice.rule("/protected", nil, who("alice"), true))
	for _, dir := range []string{"/private", "/protected"} {
		alice.apply(client.Mkdir(dir+"/a", none), alice.file(dir+"/a/f", "text"))
		sub, file := bob.stat(dir+"/a").SightingAt(dir+"/a"), bob.stat(dir+"/a/f").SightingAt(dir+"/a/f")
		alice.apply(client.Rename(dir+"/a", dir+"/b"))
		bob.finds(sub, dir+"/b")
		bob.finds(file, dir+"/b/f")
		alice.apply(client.Remove(dir + "/b/f"))
		bob.finds(file, "")
	}
}

func TestProbeInDescribesTheDirectoryToo(t *testing.T) {
	faketime.Test(t, testProbeInDescribesTheDirectoryToo)
}

func testProbeInDescribesTheDirectoryToo(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", none), client.Mkdir("/d/private", client.Attr{Xattrs: map[string][]byte{"user.a": {1}}}))
	alice.ok(alice.rule("/d/private", who("alice", "bob"), who("alice"), false))
	alice.apply(alice.file("/d/private/f", "text"))
	want := bob.stat("/d/private")
	for name, wantErr := range map[string]error{"f": nil, "missing": client.ErrNotExist} {
		dir, _, err := bob.ProbeIn(t.Context(), "/d/private/"+name, true)
		bob.is(err, wantErr)
		if dir.ID != want.ID || dir.Zone != want.Zone || len(dir.Xattrs) != 1 {
			t.Errorf("the directory of %s is %+v", name, dir)
		}
	}
	dir, _, err := bob.ProbeIn(t.Context(), "/gone/f", false)
	bob.is(err, client.ErrNotExist)
	if dir.IsDir() {
		t.Errorf("a missing directory is %+v", dir)
	}
}
