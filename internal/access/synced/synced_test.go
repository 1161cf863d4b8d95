package synced

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A machine syncs one folder with a directory, which is /team at first.
type machine struct {
	t      *testing.T
	client *client.Client
	dir    string
	top    string
	Options
}

type logged struct{ t *testing.T }

func (logged) Found(int64)         {}
func (logged) Advanced(int64)      {}
func (logged) Local(int)           {}
func (l logged) Skipped(why error) { l.t.Log("skipped:", why) }

func newMachines(t *testing.T, users ...string) (all []*machine) {
	lab := inproc.Start(t, 1, users...)
	for _, user := range users {
		all = append(all, &machine{t, lab.Client(user), t.TempDir(), "/team", Options{Home: lab.Home(user), Observer: logged{t}}})
	}
	return all
}

// twoInStep returns two machines that have synced some files, which hold their own names.
func twoInStep(t *testing.T, names ...string) (alice, bob *machine) {
	both := newMachines(t, "alice", "bob")
	for _, name := range names {
		both[0].write(name, name)
	}
	both[0].sync()
	both[1].sync()
	return both[0], both[1]
}

func (m *machine) path(name string) string { return filepath.Join(m.dir, name) }

func (m *machine) write(name, text string) {
	m.t.Helper()
	must(m.t, os.MkdirAll(filepath.Dir(m.path(name)), 0o755))
	must(m.t, os.WriteFile(m.path(name), []byte(text), 0o644))
}

func (m *machine) remove(name string) { must(m.t, os.RemoveAll(m.path(name))) }

func (m *machine) try(ctx context.Context) (changes []string, err error) {
	var mu sync.Mutex
	options := m.Options
	options.Report = func(c Change) {
		mu.Lock()
		defer mu.Unlock()
		changes = append(changes, fmt.Sprint([]string{"local", "saved"}[c.Side], " ", c.Action, " ", c.Path))
	}
	err = Run(ctx, m.client, m.dir, m.top, options)
	slices.Sort(changes)
	return changes, err
}

func (m *machine) sync() []string {
	m.t.Helper()
	changes, err := m.try(m.t.Context())
	must(m.t, err)
	return changes
}

func (m *machine) syncs(want ...string) {
	m.t.Helper()
	if got := m.sync(); !slices.Equal(got, want) {
		m.t.Fatalf("the changes are %q, not %q", got, want)
	}
}

// at has the next sync call do when it first reaches a point.
func (m *machine) at(point string, do func()) {
	var once sync.Once
	m.reached = func(reached string) {
		if reached == point {
			once.Do(do)
		}
	}
}

// files returns the text of each file and symlink, and "/" for each directory.
func (m *machine) files() map[string]string {
	m.t.Helper()
	files := map[string]string{}
	must(m.t, fs.WalkDir(os.DirFS(m.dir), ".", func(name string, e fs.DirEntry, err error) error {
		var text []byte
		switch {
		case err != nil || name == ".":
		case name == Corner:
			return fs.SkipDir
		case e.IsDir():
			files[name] = "/"
		case e.Type() == fs.ModeSymlink:
			files[name], err = os.Readlink(m.path(name))
		default:
			text, err = os.ReadFile(m.path(name))
			files[name] = string(text)
		}
		return err
	}))
	return files
}

// holds takes "name=text", where a conflict's name ends at ".conflict".
func (m *machine) holds(want ...string) {
	m.t.Helper()
	var got []string
	for name, text := range m.files() {
		if stem, _, isConflict := strings.Cut(name, ".conflict-"); isConflict {
			name = stem + ".conflict"
		}
		if text != "/" {
			got = append(got, name+"="+text)
		}
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		m.t.Fatalf("the folder holds %q, not %q", got, want)
	}
}

func TestBothWays(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t, "d/a", "d/b", "kind", "gone/x", "tool")
		alice.write("d/a", "new")
		alice.remove("gone")
		must(t, os.Chmod(alice.path("tool"), 0o755))
		bob.remove("kind")
		bob.write("kind/inside", "inside")
		must(t, os.Symlink("d/a", bob.path("link")))
		alice.syncs("saved attributes tool", "saved delete gone", "saved delete gone/x", "saved replace d/a")
		bob.DryRun = true
		planned := bob.sync()
		bob.DryRun = false
		bob.syncs(planned...)
		alice.syncs("local create kind", "local create kind/inside", "local create link", "local delete kind")
		for _, m := range []*machine{alice, bob} {
			m.holds("d/a=new", "d/b=d/b", "kind/inside=inside", "link=d/a", "tool=tool")
			m.syncs()
			if info, err := os.Stat(m.path("tool")); err != nil || info.Mode() != 0o755 {
				t.Errorf("the tool is %v: %v", info, err)
			}
		}
	})
}

func TestNothingToDoTakesOneRoundTripAndWritesNothing(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t, "a/b/c", "a/d", "a/e.o")
		bob.Exclude, _ = transfer.ParsePatterns([]string{"*.o"})
		bob.sync()
		for _, m := range []*machine{alice, bob} {
			time.Sleep(time.Second) // for the seal, and for the files' times to be trusted
			m.syncs()
			time.Sleep(time.Second)
			record, err := os.Stat(m.path(recordFile))
			must(t, err)
			before := m.client.Status().Reads
			m.syncs()
			if reads := m.client.Status().Reads - before; reads != 1 {
				t.Errorf("it took %d reads", reads)
			}
			if now, err := os.Stat(m.path(recordFile)); err != nil || !os.SameFile(record, now) {
				t.Errorf("the record was written: %v", err)
			}
		}
	})
}

func TestBothVersionsAreKept(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t, "both", "same", "deleted", "d/old", "dir/f")
		for name, text := range map[string]string{"both": "alice", "same": "equal", "d/new": "new"} {
			alice.write(name, text)
		}
		alice.remove("deleted")
		alice.remove("dir")
		alice.write("dir", "a file")
		for name, text := range map[string]string{"both": "bob!!", "same": "equal", "deleted": "edited", "dir/f": "edited"} {
			bob.write(name, text)
		}
		bob.remove("d")
		alice.sync()
		bob.sync()
		alice.sync()
		for _, m := range []*machine{alice, bob} {
			m.holds("both=alice", "both.conflict=bob!!", "same=equal", "deleted=edited", "d/new=new", "dir/f=edited", "dir.conflict=a file")
		}
	})
}

func TestAnEditThatKeepsTheSizeAndTheTimeIsSent(t *testing.T) {
	alice, bob := twoInStep(t, "f")
	info, err := os.Stat(alice.path("f"))
	must(t, err)
	alice.write("f", "g")
	must(t, os.Chtimes(alice.path("f"), time.Time{}, info.ModTime()))
	alice.sync()
	bob.sync()
	bob.holds("f=g")
}

func TestAColleagueWhoSavesDuringARunIsNotOverwritten(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t, "edited", "removed")
		for _, name := range []string{"edited", "removed", "new"} {
			alice.write(name, "alice")
			bob.write(name, "bob")
		}
		bob.remove("removed")
		bob.at("apply", func() { alice.sync() })
		bob.sync()
		bob.holds("edited=alice", "edited.conflict=bob", "new=alice", "new.conflict=bob", "removed=alice")
	})
}

func TestAnEditAtTheLastMomentIsKept(t *testing.T) {
	for name, want := range map[string][]string{
		"replaced": {"removed=removed", "replaced=alice", "replaced.conflict=bob"},
		"removed":  {"removed=bob", "replaced=replaced"},
		"new":      {"removed=removed", "replaced=replaced", "new=alice", "new.conflict=bob"},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			alice, bob := twoInStep(t, "replaced", "removed")
			if alice.write(name, "alice"); name == "removed" {
				alice.remove(name)
			}
			alice.sync()
			bob.at("place", func() { bob.write(name, "bob") })
			bob.sync()
			alice.sync()
			alice.holds(want...)
		})
	}
}

func TestAWriteToAFileThatWasOpenWhenItWasReplacedIsKept(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t, "log", "other")
		f, err := os.OpenFile(bob.path("log"), os.O_WRONLY|os.O_APPEND, 0)
		must(t, err)
		alice.write("log", "alice")
		alice.write("other", "alice")
		alice.sync()
		bob.sync()
		bob.sync()
		_, err = f.WriteString(" late")
		must(t, errors.Join(err, f.Close()))
		bob.sync()
		alice.sync()
		alice.holds("log=alice", "log.conflict=log late", "other=alice")
		if left, _ := os.ReadDir(bob.path(workDir)); len(left) > 0 && runtime.GOOS == "linux" {
			t.Errorf("the corner still holds %v", left)
		}
	})
}

func TestAMissingSideIsNoDeletion(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t, "a", "b")
		refuses := func(m *machine) {
			t.Helper()
			if changes, err := m.try(t.Context()); !errors.Is(err, ErrMissing) || len(changes) > 0 {
				t.Fatalf("it made %q, and ended with %v", changes, err)
			}
		}
		bob.remove("a")
		bob.at("calm", func() { bob.remove(".") }) // as if rm -r were under way
		refuses(bob)
		refuses(bob)
		must(t, os.Mkdir(bob.dir, 0o755)) // as when its disk is not mounted
		refuses(bob)
		bob.Anew = true
		bob.syncs("local create a", "local create b")

		_, err := bob.client.Apply(t.Context(), client.Rename("/team", "/moved"))
		must(t, err)
		refuses(alice)
		_, err = bob.client.Apply(t.Context(), client.Mkdir("/team", client.Attr{}))
		must(t, err)
		refuses(alice)
		alice.holds("a=a", "b=b")
	})
}

func TestAFileThatIsBrieflyGoneIsNotDeleted(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, _ := twoInStep(t, "f")
		alice.remove("f")
		alice.at("calm", func() { alice.write("f", "new") })
		alice.syncs("saved replace f")
	})
}

func TestAFolderFromABackupCatchesUp(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, _ := twoInStep(t, "a", "b")
		backup := t.TempDir()
		must(t, os.CopyFS(backup, os.DirFS(alice.dir)))
		alice.write("a", "new")
		alice.write("c", "new")
		alice.remove("b")
		alice.sync()
		alice.dir = backup
		alice.syncs("local create c", "local delete b", "local replace a")
	})
}

func TestABackupFromDuringASyncOverwritesNothing(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t, "f", "late")
		alice.write("f", "hers")
		alice.sync()
		bob.sync()
		backup := t.TempDir()
		must(t, os.CopyFS(backup, os.DirFS(bob.dir)))
		bob.dir = backup
		bob.write("f", "f") // as it was before the record's last change
		bob.remove("late")
		if changes, err := bob.try(t.Context()); !errors.Is(err, ErrMissing) || len(changes) > 0 {
			t.Fatalf("a copy that is not whole made %q, and ended with %v", changes, err)
		}
		bob.write("late", "late")
		bob.sync()
		bob.holds("f=hers", "f.conflict=f", "late=late")
		bob.remove("late")
		bob.syncs("saved delete late")
	})
}

func TestAnotherDevicesRecordDeletesNothing(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t, "a", "b")
		bob.remove("a")
		alice.dir = bob.dir
		alice.syncs("local create a")
	})
}

func TestWhatIsExcludedIsLeftAloneOnBothSides(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t, "big/f", "d/f")
		bob.Exclude, _ = transfer.ParsePatterns([]string{"/big/", "*.o"})
		bob.remove("big")
		bob.write("d/x.o", "object")
		alice.remove("d")
		alice.sync()
		bob.syncs("local delete d/f")
		bob.syncs()
		bob.Exclude = bob.Exclude[1:]
		bob.syncs("local create big", "local create big/f")
		bob.holds("big/f=big/f", "d/x.o=object")
	})
}

func TestAMovedFileStaysUntilItIsSavedAtItsNewPlace(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t, "d/moved", "d/dropped!", "closed/f")
		must(t, alice.client.SetRule(t.Context(), client.Rule{Path: "/team/closed", Writers: []string{"alice"}}))
		must(t, os.Rename(bob.path("d/moved"), bob.path("closed/moved")))
		bob.remove("d")
		if changes, err := bob.try(t.Context()); !errors.Is(err, client.ErrPermission) || !slices.Equal(changes, []string{"saved delete d/dropped!"}) {
			t.Fatalf("it made %q, and ended with %v", changes, err)
		}
	})
}

func TestAColleagueCannotReachOutOfTheFolderOrIntoItsCorner(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, bob := twoInStep(t, "d/f")
		outside := t.TempDir()
		home := bob.path("x/home")
		_, err := client.NewDevice(home, "bob", "spare", nil)
		must(t, err)
		none := client.Attr{}
		_, err = alice.client.Apply(t.Context(),
			client.Mkdir("/team/"+Corner, none), client.Write("/team/"+recordFile, nil, none), client.Mkdir("/team/.FORKGUARD-SYNC.", none),
			client.RemoveAll("/team/d"), client.Symlink("/team/d", outside, none),
			client.Mkdir("/team/x", none), client.Mkdir("/team/x/home", none), client.Write("/team/x/home/settings.json", nil, none))
		must(t, err)
		before := bob.files()
		if _, err := bob.try(t.Context()); err == nil {
			t.Error("a home in the folder was not named")
		}
		_, err = alice.client.Apply(t.Context(), client.Unlink("/team/d"), client.Mkdir("/team/d", none), client.Write("/team/d/f", nil, none))
		must(t, err)
		bob.try(t.Context())
		before["d/f"] = ""
		if now := bob.files(); !maps.Equal(now, before) {
			t.Errorf("the folder holds %q", slices.Sorted(maps.Keys(now)))
		}
		if _, err := alice.client.Stat(t.Context(), "/team/x/home/key"); !errors.Is(err, client.ErrNotExist) {
			t.Errorf("looking for the key gives %v", err)
		}
		if written, _ := os.ReadDir(outside); len(written) > 0 {
			t.Errorf("it wrote %v outside", written)
		}
	})
}

func TestNoTransferTouchesTheCorner(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, _ := twoInStep(t, "f")
		must(t, transfer.PutTree(t.Context(), alice.client, alice.dir, "/copy", transfer.Options{}))
		if _, entries, err := alice.client.ReadDir(t.Context(), "/copy"); err != nil || len(entries) != 1 {
			t.Errorf("put has saved %d entries: %v", len(entries), err)
		}
		view, err := alice.client.View(t.Context())
		must(t, err)
		must(t, transfer.GetTree(t.Context(), alice.client, view, "/team", alice.dir, transfer.Options{Sync: transfer.Sync{Delete: true}}))
		alice.syncs()
	})
}

func TestARenameNeedsNoRoomInTheQuota(t *testing.T) {
	alice, bob := twoInStep(t, "small")
	large := strings.Repeat("x", 200_000)
	alice.write("old/a", large+"a")
	alice.write("old/b", large+"b")
	alice.write("twin", large+"b")
	alice.sync()
	must(t, alice.client.SetQuotas(t.Context(), client.Usage{Bytes: 700_000}, "/team"))
	must(t, os.Rename(alice.path("old"), alice.path("new")))
	must(t, os.Rename(alice.path("twin"), alice.path("other")))
	alice.write("too-large", large)

	changes, err := alice.try(t.Context())
	want := []string{"saved create new", "saved create new/a", "saved create new/b", "saved create other",
		"saved delete old", "saved delete old/a", "saved delete old/b", "saved delete twin"}
	if err == nil || !slices.Equal(changes, want) {
		t.Fatalf("the changes are %q, and the error is %v", changes, err)
	}
	alice.remove("too-large")
	alice.syncs()
	bob.sync()
	if !maps.Equal(alice.files(), bob.files()) {
		t.Errorf("bob has %q", slices.Sorted(maps.Keys(bob.files())))
	}
}

func TestADirectoryThatIsReplacedDuringARunIsLeftAlone(t *testing.T) {
	for _, point := range []string{"calm", "apply", "applied"} {
		faketime.Run(t, point, func(t *testing.T) {
			alice, bob := twoInStep(t, "keep", "junk", "edited")
			alice.write("edited", "by alice")
			alice.sync()
			bob.write("edited", "by bob") // which takes a second round
			bob.write("new", "new")
			bob.remove("junk")
			bob.at(point, func() {
				_, err := alice.client.Apply(t.Context(), client.Rename("/team", "/archive"), client.Mkdir("/team", client.Attr{}))
				must(t, err)
			})
			_, err := bob.try(t.Context())
			_, strays, _ := alice.client.ReadDir(t.Context(), "/team")
			if files := bob.files(); !errors.Is(err, ErrMissing) || len(strays) > 0 || files["keep"] != "keep" || files["new"] != "new" {
				t.Errorf("after %v, bob has %q, and the new directory has %d entries", err, files, len(strays))
			}
		})
	}
}

func TestFilesDoNotMoveOutOfAPrivateDirectory(t *testing.T) {
	for _, isProtected := range []bool{false, true} {
		alice, bob := twoInStep(t, "open")
		_, err := alice.client.Apply(t.Context(), client.Mkdir("/team/keys", client.Attr{}))
		must(t, err)
		must(t, alice.client.SetRule(t.Context(), client.Rule{Path: "/team/keys", Readers: []string{"alice"}, Writers: []string{"alice"}, Protected: isProtected}))
		alice.sync()
		alice.write("keys/release", "secret")
		alice.syncs("saved create keys/release")

		must(t, os.Rename(alice.path("keys"), alice.path("old")))
		alice.write("keys/release", "the next secret")
		if changes, err := alice.try(t.Context()); err == nil || len(changes) > 0 {
			t.Fatalf("the changes are %q, and the error is %v", changes, err)
		}
		must(t, os.Rename(alice.path("old"), alice.path("keys/old")))
		must(t, os.Rename(alice.path("open"), alice.path("keys/open")))
		alice.sync()
		if _, _, err := bob.client.ReadFile(t.Context(), "/team/keys/old/release"); !errors.Is(err, client.ErrPermission) {
			t.Errorf("bob's read has ended with %v", err)
		}
	}
}

func TestTheTopMayBeProtectedOrLieBelowWhatOnlyOthersWrite(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		both := newMachines(t, "alice", "bob")
		alice, bob := both[0].client, both[1]
		_, err := alice.Apply(t.Context(), client.Mkdir("/open", client.Attr{}), client.Mkdir("/safe", client.Attr{}))
		must(t, err)
		must(t, alice.SetRule(t.Context(), client.Rule{Path: "/open", Writers: []string{"bob"}}))
		must(t, alice.SetRule(t.Context(), client.Rule{Path: "/safe", Writers: []string{"bob"}, Protected: true}))
		must(t, alice.SetRule(t.Context(), client.Rule{Path: "/", Readers: []string{client.Everyone}, Writers: []string{"alice"}}))
		for _, top := range []string{"/open", "/safe", "/safe/inner"} {
			bob.dir = t.TempDir()
			bob.write("file", top)
			must(t, Run(t.Context(), bob.client, bob.dir, top, bob.Options))
			if text, _, err := alice.ReadFile(t.Context(), top+"/file"); string(text) != top {
				t.Errorf("%s holds %q: %v", top, text, err)
			}
		}
	})
}

func TestAPrivateDirectoryThatWasMovedIsKnownWithNoRecord(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		alice, _ := twoInStep(t, "open")
		_, err := alice.client.Apply(t.Context(), client.Mkdir("/team/keys", client.Attr{}))
		must(t, err)
		must(t, alice.client.SetRule(t.Context(), client.Rule{Path: "/team/keys", Readers: []string{"alice"}, Writers: []string{"alice"}}))
		_, err = alice.client.WriteFile(t.Context(), "/team/keys/release", []byte("secret"))
		must(t, err)
		alice.sync()

		must(t, os.Rename(alice.path("keys"), alice.path("old")))
		alice.Anew = true
		if changes, err := alice.try(t.Context()); err == nil || len(changes) > 0 {
			t.Fatalf("the changes are %q, and the error is %v", changes, err)
		}
		must(t, os.Rename(alice.path("old"), alice.path("keys")))
		alice.syncs()
	})
}
