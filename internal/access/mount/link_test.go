//go:build linux

package mount_test

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
)

func wantLinks(t *testing.T, f *os.File, want int) {
	t.Helper()
	var st unix.Stat_t
	check(t, unix.Fstat(int(f.Fd()), &st))
	if int(st.Nlink) != want {
		t.Fatalf("%s has %d links, want %d", f.Name(), st.Nlink, want)
	}
}

// wantOneFile checks that these are all the names of one file below a root.
func wantOneFile(t *testing.T, root string, names ...string) {
	t.Helper()
	first := lstat(t, root+names[0])
	for _, name := range names {
		if st := lstat(t, root+name); st != first || int(st.Nlink) != len(names) {
			t.Fatalf("%s is %+v, and %s is %+v", name, st, names[0], first)
		}
	}
}

func TestHardLinksOnTwoMachines(t *testing.T) {
	for mode, options := range modes {
		t.Run(mode, func(t *testing.T) {
			a, b := twoMounts(t, options, mount.Options{})
			run(t, a, "mkdir d d/e; printf one >d/f; ln d/f d/e/g; ln -s f d/l; ln -P d/l l; mkfifo d/p; ln d/p p; sync .")
			for _, root := range []string{a, b} {
				wantOneFile(t, root, "/d/f", "/d/e/g")
				wantOneFile(t, root, "/d/l", "/l")
				wantOneFile(t, root, "/d/p", "/p")
				if got := run(t, root, "echo $(stat -c %h . d d/e)"); got != "3 3 2" {
					t.Fatalf("the directories have %s links", got)
				}
			}
			run(t, a, "printf two >>d/e/g; chmod 600 d/e/g; mv d/e e; truncate -s 5 d/f")
			for _, root := range []string{a, b} {
				wantOneFile(t, root, "/d/f", "/e/g")
				wantFile(t, root+"/e/g", "onetw")
			}
			check(t, os.Rename(a+"/d/f", a+"/e/g"))
			wantOneFile(t, b, "/d/f", "/e/g")

			before := lstat(t, b+"/e/g")
			run(t, a, "printf new >d/n; mv d/n d/f; sync .")
			wantOneFile(t, b, "/e/g")
			if after := lstat(t, b+"/e/g"); after.Ino != before.Ino || after.Ctim == before.Ctim {
				t.Fatalf("the name that is left was %+v, and is %+v", before, after)
			}
		})
	}
}

func TestAnOpenFileIsSharedByItsNames(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	f := open(t, a+"/f", os.O_RDWR|os.O_CREATE)
	writeTo := func(text string) {
		_, err := f.WriteString(text)
		check(t, err)
	}
	writeTo("1")
	check(t, os.Link(a+"/f", a+"/g"))
	wantLinks(t, f, 2)
	wantFile(t, b+"/g", "1")
	check(t, os.Link(b+"/g", b+"/h"))
	writeTo("2")
	wantFile(t, a+"/h", "12")

	// This mount never sees the name that the file is left with.
	check(t, os.Link(b+"/g", b+"/unseen"))
	for _, name := range []string{"/f", "/g", "/h"} {
		writeTo("3")
		check(t, os.Remove(a+name))
	}
	wantLinks(t, f, 1)
	check(t, f.Sync())
	wantFile(t, b+"/unseen", "12333")
	check(t, os.Remove(a+"/unseen"))
	wantLinks(t, f, 0)
}

func TestAFileThatIsSavedDuringAnUnlinkKeepsItsOtherName(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for i := range 10 {
		other := fmt.Sprint(b, "/other", i)
		f := open(t, a+"/f", os.O_RDWR|os.O_CREATE)
		check(t, f.Sync())
		check(t, os.Link(b+"/f", other))
		_, err := f.WriteString("1")
		check(t, err)
		synced := make(chan error, 1)
		go func() { synced <- f.Sync() }()
		check(t, os.Remove(a+"/f"))
		check(t, <-synced)
		_, err = f.WriteString("2")
		check(t, err)
		check(t, f.Sync())
		wantFile(t, other, "12")
		wantLinks(t, f, 1)
	}
}

func TestLinksThatAreRefused(t *testing.T) {
	cluster := startCluster(t)
	alice := cluster.Client("alice")
	changes := []client.Change{client.Mkdir("/own", client.Attr{}), client.Write("/full", nil, client.Attr{})}
	_, err := alice.Apply(t.Context(), changes...)
	check(t, err)
	check(t, alice.SetRule(t.Context(), client.Rule{Path: "/own", Writers: []string{"alice"}}))
	_, err = alice.WriteFile(t.Context(), "/own/f", nil)
	check(t, err)
	changes = nil
	for i := range client.MaxLinks - 1 {
		changes = append(changes, client.Link("/full", fmt.Sprint("/", i)))
	}
	if !testing.Short() {
		check(t, alice.ApplyInParts(t.Context(), changes...))
	}

	root := mountAs(t, cluster, "bob", mount.Options{})
	write(t, root+"/f", "")
	wantErr(t, os.Link(root+"/own/f", root+"/g"), syscall.EXDEV)
	wantErr(t, os.Link(root+"/own/f", root+"/own/g"), syscall.EACCES)
	wantErr(t, os.Link(root+"/own", root+"/g"), syscall.EPERM)
	wantErr(t, os.Link(root+"/f", root+"/full"), syscall.EEXIST)
	wantErr(t, os.Link(root+"/f", root+"/none/g"), syscall.ENOENT)
	if !testing.Short() {
		wantErr(t, os.Link(root+"/full", root+"/g"), syscall.EMLINK)
	}
}

func TestAppendsThroughDifferentNamesAllArrive(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, a, "mkdir d e; touch d/log; ln d/log e/log")
	const lines = 15
	var writers sync.WaitGroup
	for i, name := range []string{a + "/d/log", a + "/e/log", b + "/d/log", b + "/e/log"} {
		writers.Go(func() {
			script := fmt.Sprintf("for i in $(seq %d); do echo %d $i >>%s; ln %[3]s %[3]s.%[2]d; rm %[3]s.%[2]d; done", lines, i, name)
			if out, err := shell("/", script).CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, out)
			}
		})
	}
	writers.Wait()
	for _, root := range []string{a, b} {
		wantOneFile(t, root, "/d/log", "/e/log")
		if got, want := run(t, root, "echo $(wc -l <d/log) $(sort -u e/log | wc -l)"), fmt.Sprint(4*lines, 4*lines); got != want {
			t.Errorf("the log has %s lines and distinct lines, want %s", got, want)
		}
	}
}

func TestARestoredFileIsNoHardLinkOfTheOneThatItReplaces(t *testing.T) {
	cluster := startCluster(t)
	root, bob := mountAs(t, cluster, "alice", mount.Options{}), cluster.Client("bob")
	run(t, root, "mkdir d; printf old >d/f; ln d/f d/g")
	before, err := bob.View(t.Context())
	check(t, err)
	run(t, root, "printf new >d/f; ln d/f x; ln d/f y")
	check(t, before.Restore(t.Context(), "/d", nil))
	if got := run(t, t.TempDir(), "cp -a "+root+"/. .; cat d/f d/g x y"); got != "oldoldnewnew" {
		t.Errorf("a copy of the tree holds %q", got)
	}
}

func TestToolsKeepHardLinks(t *testing.T) {
	needTools(t, "git", "rsync", "tar")
	for _, mode := range []string{"default", "build"} {
		t.Run(mode, func(t *testing.T) {
			a, b := twoMounts(t, modes[mode], mount.Options{})
			local := t.TempDir()
			run(t, local, `mkdir -p src/d/e; for i in $(seq 10); do echo $i >src/f$i; ln src/f$i src/d/g$i; ln src/f$i src/d/e/h$i; done
				ln -s f1 src/l; ln -P src/l src/d/l; git init -q repo; cp -r src repo; git -C repo add .; git -C repo commit -qm first`)
			run(t, a, `cp -a `+local+`/src cp; rsync -aH `+local+`/src/ rsync; mkdir tar; tar -C `+local+`/src -c . | tar -C tar -x
				cp -a cp cp2; rsync -aH rsync/ rsync2; mkdir tar2; tar -C tar -c . | tar -C tar2 -x
				git clone -q `+local+`/repo repo; git clone -q --local repo clone; sync .`)

			// Each line of this is the names of one file, after their count.
			const groups = `find . ! -type d -printf '%i %n %p\n' | sort -k3 |
				awk '{ if (!($1 in g)) g[$1] = $2; g[$1] = g[$1] " " $3 } END { for (i in g) print g[i] }' | sort`
			want := run(t, local+"/src", groups)
			for _, copied := range []string{"cp", "rsync", "tar", "cp2", "rsync2", "tar2"} {
				if got := run(t, b+"/"+copied, "diff -r --no-dereference . "+local+"/src; "+groups); got != want {
					t.Errorf("%s has the links\n%s\nwant\n%s", copied, got, want)
				}
			}
			if single := run(t, b, "git -C clone fsck --no-progress; find clone/.git/objects -type f -links 1"); single != "" {
				t.Errorf("git copied these instead of linking them:\n%s", single)
			}
		})
	}
}

func TestAStrangerLinksOnlyWhatALocalDiskWouldAllow(t *testing.T) {
	needRoot(t)
	var outcomes []string
	for _, dir := range []string{publicDir(t), mountAs(t, startCluster(t), "alice", mount.Options{})} {
		run(t, dir, "mkdir -m 777 d; touch d/closed d/open; chmod 644 d/closed; chmod 666 d/open")
		closed := as(1000, func() error { return unix.Link(dir+"/d/closed", dir+"/d/a") })
		opened := as(1000, func() error { return unix.Link(dir+"/d/open", dir+"/d/b") })
		outcomes = append(outcomes, fmt.Sprint(closed, opened))
	}
	if outcomes[0] != outcomes[1] {
		t.Errorf("the disk gives %s, and the mount %s", outcomes[0], outcomes[1])
	}
}
