package synced

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// cases gives each its own directory of one cluster, and two folders that have synced some files, which hold their own names.
func cases(t *testing.T, names []string, all map[string]func(t *testing.T, alice, bob *machine)) {
	faketime.Test(t, func(t *testing.T) {
		both := newMachines(t, "alice", "bob")
		for title, run := range all {
			done := make(chan bool)
			go func() { // so that one case's failure ends only that case
				defer close(done)
				t.Log("case:", title)
				alice, bob := both[0].elsewhere("/"+title), both[1].elsewhere("/"+title)
				for _, name := range names {
					alice.write(name, name)
				}
				alice.sync()
				bob.sync()
				run(t, alice, bob)
			}()
			<-done
		}
	})
}

func (m *machine) move(from, to string) {
	m.t.Helper()
	must(m.t, errors.Join(os.MkdirAll(filepath.Dir(m.path(to)), 0o755), os.Rename(m.path(from), m.path(to))))
}

// fails expects a sync to make just some changes, and to fail.
func (m *machine) fails(want ...string) {
	m.t.Helper()
	if changes, err := m.try(m.t.Context()); err == nil || !slices.Equal(changes, want) {
		m.t.Fatalf("the changes are %q, not %q, and the error is %v", changes, want, err)
	}
}

func (m *machine) hasMode(name string, want fs.FileMode) {
	m.t.Helper()
	if info, err := os.Lstat(m.path(name)); err != nil || info.Mode() != want {
		m.t.Fatalf("%s should have mode %v: %v, %v", name, want, info, err)
	}
}

func TestWhatIsSentIsOnTheDiskFirst(t *testing.T) {
	cases(t, []string{"d/edited", "d/e/removed"}, map[string]func(*testing.T, *machine, *machine){
		"all": func(t *testing.T, alice, _ *machine) {
			var flushed []string
			alice.flushed = func(names []string) { flushed = append(flushed, names...) }
			alice.write("d/edited", "more")
			alice.at("apply", func() {
				if !slices.Contains(flushed, "d/edited") || !slices.Contains(flushed, "d") {
					t.Errorf("only %q are on the disk", flushed)
				}
			})
			alice.sync()
			alice.remove("d/e/removed")
			if alice.sync(); !slices.Contains(flushed, "d/e") {
				t.Errorf("only %q are on the disk", flushed)
			}
		},
	})
}

func TestDeletionsComeBackOnlyIfTheFolderGoesSoonAfter(t *testing.T) {
	age := func(m *machine) {
		lists, err := filepath.Glob(m.memos() + "/*.removals/*")
		must(m.t, err)
		for _, list := range lists {
			must(m.t, os.Rename(list, fmt.Sprintf("%s/%020d", filepath.Dir(list), time.Now().Add(-16*time.Minute).Unix())))
		}
	}
	cases(t, []string{"a", "d/b", "d/e/c", "z"}, map[string]func(*testing.T, *machine, *machine){
		"in several runs": func(t *testing.T, alice, bob *machine) {
			bob.remove("a")
			bob.sync()
			bob.remove("d")
			bob.sync()
			alice.sync()
			bob.remove(".")
			bob.fails("saved create a", "saved create d/b", "saved create d/e/c")
			bob.fails()
			alice.sync()
			alice.holds("a=a", "d/b=d/b", "d/e/c=d/e/c", "z=z")
		},
		"during the run": func(t *testing.T, alice, bob *machine) {
			bob.remove("a")
			bob.at("applied", func() { bob.remove(".") })
			bob.fails("saved create a", "saved delete a")
		},
		"long after": func(t *testing.T, alice, bob *machine) {
			bob.remove("a")
			bob.sync()
			age(bob)
			bob.sync()
			bob.remove(".")
			bob.fails()
		},
		"anew, with no run in between": func(t *testing.T, alice, bob *machine) {
			bob.remove("a")
			bob.sync()
			bob.remove(".")
			age(bob)
			bob.Anew = true
			bob.sync()
			bob.holds("a=a", "d/b=d/b", "d/e/c=d/e/c", "z=z")
		},
		"moved or made again": func(t *testing.T, alice, bob *machine) {
			bob.move("d", "moved")
			bob.remove("a")
			bob.sync()
			alice.sync()
			alice.write("a", "hers")
			alice.sync()
			bob.remove(".")
			bob.fails()
			alice.syncs()
		},
	})
}

func TestWhatHasMovedStaysUntilItIsSavedAnew(t *testing.T) {
	refused := func(act func(bob *machine)) func(*testing.T, *machine, *machine) {
		return func(t *testing.T, alice, bob *machine) {
			must(t, alice.client.SetRule(t.Context(), client.Rule{Path: alice.top + "/closed", Writers: []string{"alice"}}))
			act(bob)
			bob.fails()
		}
	}
	cases(t, []string{"d/f", "f", "closed/keep"}, map[string]func(*testing.T, *machine, *machine){
		"a symlink for a directory": refused(func(bob *machine) {
			bob.move("d", "closed/d")
			must(bob.t, os.Symlink("closed/d", bob.path("d")))
		}),
		"a new file for a file": refused(func(bob *machine) {
			bob.move("f", "closed/f")
			bob.write("f", "new")
		}),
		"a directory for a file": refused(func(bob *machine) {
			bob.move("f", "closed/f")
			bob.write("f/inside", "new")
		}),
		"a file that is refused for a directory": func(t *testing.T, alice, bob *machine) {
			must(t, alice.client.SetQuotas(t.Context(), client.Usage{Bytes: 100}, alice.top))
			bob.remove("d")
			bob.write("d", strings.Repeat("x", 200))
			bob.fails()
		},
		"a rotation under a full quota": func(t *testing.T, alice, bob *machine) {
			must(t, alice.client.SetQuotas(t.Context(), client.Usage{Bytes: 15}, alice.top))
			bob.move("f", "f.1")
			bob.write("f", "")
			bob.sync()
			alice.sync()
			alice.holds("closed/keep=closed/keep", "d/f=d/f", "f=", "f.1=f")
		},
		"into a directory that cannot be listed": func(t *testing.T, alice, bob *machine) {
			alice.makePrivate(alice.top+"/hers", "alice")
			bob.move("f", "hers/f")
			bob.fails()
		},
		"a swap": func(t *testing.T, alice, bob *machine) {
			bob.move("f", "g")
			bob.move("d/f", "f")
			bob.move("g", "d/f")
			bob.syncs("saved replace d/f", "saved replace f")
		},
	})
}

func TestAnUnfinishedConflictDeletesNothing(t *testing.T) {
	cases(t, []string{"f"}, map[string]func(*testing.T, *machine, *machine){
		"restored": func(t *testing.T, alice, bob *machine) {
			before, err := alice.client.Stat(t.Context(), alice.top+"/f")
			must(t, err)
			alice.write("f", "hers")
			alice.sync()
			bob.write("f", "his")
			bob.at("move aside", func() {
				_, err := alice.client.Apply(t.Context(), client.Recreate(alice.top+"/f", before))
				must(t, err)
			})
			bob.sync()
			bob.holds("f=f", "f.conflict=his")
		},
	})
}

func TestAFileThatIsOpenForWritingStaysInTheCorner(t *testing.T) {
	lateWrite := func(meanwhile func(*os.File)) func(*testing.T, *machine, *machine) {
		return func(t *testing.T, alice, bob *machine) {
			f, err := os.OpenFile(bob.path("log"), os.O_WRONLY|os.O_APPEND, 0)
			must(t, err)
			alice.write("log", "")
			alice.sync()
			bob.sync()
			meanwhile(f)
			bob.sync()
			must(t, f.Truncate(0))
			_, err = f.WriteString("late")
			must(t, errors.Join(err, f.Close()))
			bob.sync()
			bob.holds("log=", "log.conflict=late")
		}
	}
	cases(t, []string{"log"}, map[string]func(*testing.T, *machine, *machine){
		"like its successor": lateWrite(func(f *os.File) { f.Truncate(0) }),
	})
}

func TestAModeIsNotContents(t *testing.T) {
	cases(t, []string{"f"}, map[string]func(*testing.T, *machine, *machine){
		"beside an edit": func(t *testing.T, alice, bob *machine) {
			must(t, os.Chmod(alice.path("f"), 0o755))
			alice.sync()
			bob.write("f", "edited")
			bob.sync()
			alice.sync()
			for _, m := range []*machine{alice, bob} {
				m.holds("f=edited")
				m.hasMode("f", 0o755)
			}
		},
		"of a linked file beside a deletion": func(t *testing.T, alice, bob *machine) {
			_, err := alice.client.Apply(t.Context(), client.Link(alice.top+"/f", alice.top+"/g"))
			must(t, errors.Join(err, os.Chmod(alice.path("f"), 0o755)))
			alice.sync()
			bob.remove("f")
			bob.syncs("local create g", "saved delete f")
			bob.hasMode("g", 0o644)
		},
		"in one run": func(t *testing.T, alice, bob *machine) {
			must(t, os.Chmod(bob.path("f"), 0o755))
			alice.write("f", "edited")
			alice.sync()
			bob.syncs("local replace f", "saved attributes f")
		},
		"with the same edit": func(t *testing.T, alice, bob *machine) {
			alice.write("f", "same")
			alice.sync()
			bob.write("f", "same")
			must(t, os.Chmod(bob.path("f"), 0o600))
			bob.syncs("saved attributes f")
		},
		"on the file that is there": func(t *testing.T, alice, bob *machine) {
			before, _ := os.Lstat(bob.path("f"))
			must(t, os.Chmod(alice.path("f"), 0o600))
			alice.sync()
			bob.syncs("local attributes f")
			bob.hasMode("f", 0o600)
			if now, _ := os.Lstat(bob.path("f")); !os.SameFile(before, now) {
				t.Error("the file was replaced")
			}
		},
		"in a copy of the folder": func(t *testing.T, alice, bob *machine) {
			must(t, os.Chmod(bob.path("f"), 0o600))
			bob.sync()
			copied := t.TempDir()
			must(t, os.CopyFS(copied, os.DirFS(bob.dir)))
			bob.dir = copied
			bob.syncs()
		},
	})
}

func TestAnyOneSignTiesAnEntryToAPrivateOne(t *testing.T) {
	stops := func(act func(m *machine)) func(*testing.T, *machine, *machine) {
		return func(t *testing.T, alice, _ *machine) {
			alice.makePrivate(alice.top+"/app/keys", "alice")
			alice.write("app/keys/prod/release", "secret")
			alice.write("app/keys/own.env", "never sent")
			must(t, os.Symlink("../initech", alice.path("app/keys/next")))
			alice.exclude("/app/keys/*.env")
			alice.sync()
			act(alice)
			alice.fails()
			alice.fails()
		}
	}
	cases(t, []string{"open"}, map[string]func(*testing.T, *machine, *machine){
		"identity": stops(func(m *machine) {
			m.write("app/keys/prod/release", "another secret")
			m.move("app/keys/prod/release", "out")
		}),
		"name": stops(func(m *machine) {
			m.write("release", "another secret")
			m.remove("app/keys/prod/release")
		}),
		"contents": stops(func(m *machine) {
			m.write("out", "secret")
			m.remove("app/keys/prod/release")
		}),
		"over an open file": stops(func(m *machine) { m.move("app/keys/prod/release", "open") }),
		"a symlink":         stops(func(m *machine) { m.move("app/keys/next", "out") }),
		"an excluded file":  stops(func(m *machine) { m.move("app/keys/own.env", "out") }),
		"an excluded directory": stops(func(m *machine) {
			m.exclude("/app/keys")
			m.sync()
			m.move("app", "app2")
		}),
		"a file that was made in an excluded directory": stops(func(m *machine) {
			m.exclude("/app/keys")
			m.sync()
			m.write("app/keys/prod/later", "later")
			m.sync()
			m.move("app/keys/prod/later", "out")
		}),
		"a restored home": stops(func(m *machine) {
			m.move("app/keys/prod/release", "out")
			must(m.t, os.RemoveAll(m.memos()))
		}),
		"the way on": func(t *testing.T, alice, bob *machine) {
			stops(func(m *machine) { m.move("app/keys/prod/release", "out") })(t, alice, bob)
			outside := t.TempDir() + "/out"
			must(t, os.Rename(alice.path("out"), outside))
			alice.syncs("saved delete app/keys/prod/release")
			must(t, os.Rename(outside, alice.path("out")))
			alice.syncs("saved create out")
		},
		"a deletion beside an edit of that name": func(t *testing.T, alice, _ *machine) {
			alice.makePrivate(alice.top+"/keys", "alice")
			alice.write("keys/open", "secret")
			alice.sync()
			alice.write("next", "edited")
			alice.move("next", "open")
			alice.remove("keys/open")
			alice.syncs("saved delete keys/open", "saved replace open")
		},
		"a copy, and a file that only has the inode": func(t *testing.T, alice, _ *machine) {
			alice.makePrivate(alice.top+"/keys", "alice")
			alice.write("keys/a", "secret")
			alice.write("keys/b", "other")
			alice.sync()
			alice.write("a", "secret")
			alice.remove("keys/b")
			alice.write("new", "fresh")
			alice.syncs("saved create a", "saved create new", "saved delete keys/b")
		},
	})
}

func TestADirectoryCountsAsPrivateOnceARunHasSeenItsRule(t *testing.T) {
	cases(t, []string{"open"}, map[string]func(*testing.T, *machine, *machine){
		"retired": func(t *testing.T, alice, bob *machine) {
			keys := alice.top + "/keys"
			_, err := alice.client.Apply(t.Context(), client.Mkdir(keys, client.Attr{}))
			must(t, err)
			bob.sync()
			bob.calmDown()
			alice.makePrivate(keys, "alice", "bob")
			bob.syncs()
			bob.write("keys/release", "secret")
			must(t, alice.client.RemoveRule(t.Context(), keys))
			bob.fails()
			bob.move("keys", "keys.old")
			bob.fails()
		},
	})
}

func TestAFileThatHasNoRoomIsNotSentAgain(t *testing.T) {
	cases(t, nil, map[string]func(*testing.T, *machine, *machine){
		"quota": func(t *testing.T, alice, bob *machine) {
			must(t, alice.client.SetQuotas(t.Context(), client.Usage{Bytes: 100}, alice.top))
			bob.Refusals = new(Refusals)
			bob.write("large", strings.Repeat("x", 200))
			bob.fails()
			bob.at("apply", func() { t.Error("it is sent again") })
			bob.fails()
			bob.reached = nil
			must(t, alice.client.RemoveQuotas(t.Context(), alice.top))
			bob.syncs("saved create large")
		},
		"many": func(t *testing.T, alice, bob *machine) {
			must(t, alice.client.SetQuotas(t.Context(), client.Usage{Bytes: 100}, alice.top))
			const files = 200
			for i := range files {
				bob.write(fmt.Sprint(i), strings.Repeat("x", 60))
			}
			var updates atomic.Int32
			bob.reached = func(point string) {
				if point == "apply" {
					updates.Add(1)
				}
			}
			if changes, err := bob.try(t.Context()); err == nil || len(changes) != 1 || updates.Load() > files+1 {
				t.Errorf("after %d updates the changes are %q, and the error is %v", updates.Load(), changes, err)
			}
		},
		"a colleague's file is renamed": func(t *testing.T, alice, bob *machine) {
			alice.write("report", strings.Repeat("x", 200))
			alice.sync()
			bob.sync()
			must(t, alice.client.SetQuotas(t.Context(), client.Usage{Bytes: 5}, "bob"))
			defer alice.client.RemoveQuotas(t.Context(), "bob")
			bob.move("report", "final")
			bob.syncs("saved create final", "saved delete report")
			bob.syncs()
		},
	})
}

func TestADirectoryAtTheGreatestDepthIsSynced(t *testing.T) {
	cases(t, nil, map[string]func(*testing.T, *machine, *machine){
		"deep": func(t *testing.T, alice, bob *machine) {
			deepest := strings.Repeat("/d", 255)
			must(t, os.MkdirAll(alice.dir+deepest, 0o755))
			alice.sync()
			if bob.sync(); !bob.isThere(deepest) {
				t.Error("it has not arrived")
			}
		},
	})
}
func TestADirectoryIsRenamedUnderAFullQuota(t *testing.T) {
	cases(t, []string{"old/edited", "old/removed", "old/sub/same"}, map[string]func(*testing.T, *machine, *machine){
		"files": func(t *testing.T, alice, bob *machine) {
			must(t, alice.client.SetQuotas(t.Context(), client.Usage{Files: 5}, alice.top))
			bob.move("old", "new")
			bob.write("new/edited", "new")
			bob.remove("new/removed")
			bob.sync()
			bob.syncs()
			alice.sync()
			for _, m := range []*machine{alice, bob} {
				m.holds("new/edited=new", "new/sub/same=old/sub/same")
			}
		},
	})
}

func TestABackupThatIsRestoredBetweenRunsReplacesNothing(t *testing.T) {
	restored := func(before, after func(m *machine, backup string)) func(*testing.T, *machine, *machine) {
		return func(t *testing.T, alice, bob *machine) {
			backup := t.TempDir()
			must(t, os.CopyFS(backup, os.DirFS(bob.dir)))
			alice.write("f", "hers")
			alice.sync()
			bob.sync()
			before(bob, backup)
			bob.sync()
			after(bob, backup)
			bob.sync()
			alice.sync()
			alice.holds("f=hers", "f.conflict=f")
			for name := range bob.files() {
				if name != "f" {
					bob.move(name, "f")
				}
			}
			bob.sync()
			alice.sync()
			alice.holds("f=f")
		}
	}
	file := func(m *machine, _ string) {
		m.write("f", "f")
		must(m.t, os.Chtimes(m.path("f"), time.Time{}, time.Unix(1, 0)))
	}
	record := func(m *machine, backup string) {
		text, err := os.ReadFile(filepath.Join(backup, recordFile))
		must(m.t, err)
		m.write(recordFile, string(text))
	}
	cases(t, []string{"f"}, map[string]func(*testing.T, *machine, *machine){
		"the record first": restored(record, file),
		"only the file":    restored(file, func(*machine, string) {}),
		"twice": func(t *testing.T, _, bob *machine) {
			bob.write("f", "later")
			bob.sync()
			for range 2 {
				file(bob, "")
				bob.sync()
			}
			bob.holds("f=later", "f.conflict=f", "f.conflict=f")
		},
		"moved in": func(t *testing.T, _, bob *machine) {
			backup := bob.elsewhere(bob.top)
			file(backup, "")
			bob.write("f", "later")
			bob.sync()
			must(t, os.Rename(backup.path("f"), bob.path("f")))
			bob.sync()
			bob.holds("f=later", "f.conflict=f")
		},
		"an undo is an edit": func(t *testing.T, _, bob *machine) {
			bob.write("f", "new")
			bob.sync()
			bob.write("f", "f")
			bob.syncs("saved replace f")
		},
	})
}
