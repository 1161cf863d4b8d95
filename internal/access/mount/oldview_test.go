//go:build linux

package mount_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/access/mount"
)

// In these tests a stale mount has looked at a tree before another machine changes it.

// staleAfter runs a script on one mount, and then starts another whose view lasts.
func staleAfter(t *testing.T, script string) (stale, other string) {
	cluster := startCluster(t)
	other = mountAs(t, cluster, "bob", mount.Options{})
	run(t, other, script)
	return mountAs(t, cluster, "alice", mount.Options{Stale: time.Minute}), other
}

func TestAStaleMountChangesNothingThroughAnOldSymlink(t *testing.T) {
	stale, other := staleAfter(t, `mkdir 1 2; printf old >1/f; printf new >2/f; ln -s 1 current`)
	wantFile(t, stale+"/current/f", "old")
	run(t, other, `ln -sfn 2 current`)
	check(t, os.Remove(stale+"/current/f"))
	wantFile(t, other+"/1/f", "old")
	wantNothing(t, other+"/2/f")
}

func TestAStaleMountLocksNothingThroughAnOldSymlink(t *testing.T) {
	stale, other := staleAfter(t, `touch 1 2; ln -s 1 lock`)
	wantFile(t, stale+"/lock", "")
	run(t, other, `ln -sfn 2 lock`)
	check(t, flock(open(t, other+"/lock", os.O_RDWR), syscall.LOCK_EX))
	wantErr(t, flock(open(t, stale+"/lock", os.O_RDWR), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

func TestAStaleMountChangesNoOpenFileByANameThatItHasLost(t *testing.T) {
	stale, other := staleAfter(t, `printf old >log; chmod 644 log`)
	open(t, stale+"/log", os.O_RDONLY)
	run(t, other, `mv log log.1; printf new >log`)
	check(t, os.Chmod(stale+"/log", 0o600))
	if modes := run(t, other, `stat -c %a log log.1 | xargs`); modes != "600 644" {
		t.Fatalf("the new log and the old have the modes %q", modes)
	}
}

func TestAStaleMountLocksNoFileThatItHasFoundToBeReplaced(t *testing.T) {
	stale, other := staleAfter(t, `printf old >lock`)
	wantFile(t, stale+"/lock", "old")
	run(t, other, `rm lock; printf new >lock`)
	check(t, flock(open(t, other+"/lock", os.O_RDONLY), syscall.LOCK_EX))
	file := open(t, stale+"/lock", os.O_RDONLY)
	check(t, file.Chmod(0o666))
	if flock(file, syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		t.Fatal("both machines have the lock")
	}
}

func TestAWriterKeepsAnAttributeThatAStaleViewHides(t *testing.T) {
	stale, other := staleAfter(t, `printf text >f`)
	wantFile(t, stale+"/f", "text")
	check(t, syscall.Setxattr(other+"/f", "user.bob", []byte("1"), 0))
	file := open(t, stale+"/f", os.O_WRONLY)
	writeAt(t, file, "T", 0)
	check(t, syscall.Setxattr(stale+"/f", "user.alice", []byte("1"), 0))
	check(t, file.Close())
	_, err := syscall.Getxattr(other+"/f", "user.bob", nil)
	check(t, err)
}

func TestAFileIsCreatedThroughASymlinkThatAStaleViewShowsAsADirectory(t *testing.T) {
	stale, other := staleAfter(t, `mkdir dir`)
	wantNothing(t, stale+"/dir/f")
	run(t, other, `mv dir moved; ln -s moved dir`)
	write(t, stale+"/dir/f", "text")
	wantFile(t, other+"/moved/f", "text")
}

// The kernel does nothing for a rename between two names of one file.
func TestAStaleMountRenamesAFileThatItsViewShowsAsALinkToTheTarget(t *testing.T) {
	stale, other := staleAfter(t, `printf old >next; ln next current`)
	wantFile(t, stale+"/next", "old")
	run(t, other, `rm next; printf new >next`)
	check(t, syscall.Rename(stale+"/next", stale+"/current"))
	wantFile(t, other+"/current", "new")
}

func TestAStaleMountWritesAFileThatItsViewLacks(t *testing.T) {
	openWith := func(flags int) func(string) error {
		return func(name string) error {
			file, err := os.OpenFile(name, flags, 0o644)
			if err != nil {
				return err
			}
			return file.Close()
		}
	}
	cases := []struct {
		name, file string
		call       func(string) error
	}{
		{"append", "/f", openWith(os.O_WRONLY | os.O_APPEND)},
		{"edit", "/f", openWith(os.O_RDWR)},
		{"create in a new directory", "/dir/f", openWith(os.O_WRONLY | os.O_CREATE)},
		{"truncate", "/f", func(name string) error { return os.Truncate(name, 3) }},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			stale, other := staleAfter(t, `printf old >f; mv f f.1`)
			wantNothing(t, stale+c.file)
			run(t, other, `mkdir dir; printf new >f; printf new >dir/f`)
			check(t, c.call(stale+c.file))
			wantFile(t, stale+c.file, "new")
		})
	}
}

// The kernel refuses these opens on a lookup's answer alone: see kernel.TestALookupDoesNotSayWhatItIsFor.
func TestAWriterThatAStaleViewMisleadsChangesNothingAndGetsInOnceThatEnds(t *testing.T) {
	cases := []struct {
		before, after, file string
		refusal             error
	}{
		{`mkdir x`, `rmdir x; printf old >x`, "/x", syscall.EISDIR},
		{`printf file >x`, `rm x; mkdir x; printf old >x/f`, "/x/f", syscall.ENOTDIR},
	}
	for _, c := range cases {
		stale, other := staleAfter(t, c.before)
		lstat(t, stale+"/x")
		run(t, other, c.after)
		if err := appendTo(stale+c.file, "+new"); err != nil {
			wantErr(t, err, c.refusal)
			wantFile(t, other+c.file, "old")
			check(t, os.Mkdir(stale+"/update", 0o755))
			check(t, appendTo(stale+c.file, "+new"))
		}
		wantFile(t, other+c.file, "old+new")
	}
}

func TestADirectoryThatAStaleViewHasGivenIsNotChangedUnderItsNewName(t *testing.T) {
	stale, other := staleAfter(t, `mkdir -m 755 d`)
	lstat(t, stale+"/d")
	run(t, other, `mv d e; mkdir d`)
	dir := open(t, stale+"/d", os.O_RDONLY)
	lstat(t, stale+"/e")
	if err := dir.Chmod(0o700); err != nil {
		wantErr(t, err, syscall.ESTALE)
	}
	if mode := run(t, other, `stat -c %a e`); mode != "755" {
		t.Fatalf("the renamed directory has the mode %s", mode)
	}
}
