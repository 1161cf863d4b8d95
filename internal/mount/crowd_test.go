//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/mount"
)

// While many threads fill a directory, lookups are sent around. Each thread must
// still see what another machine has just saved, and hear of its own refusals only.
func TestCrowdedDirectory(t *testing.T) {
	t.Parallel()
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	check(t, os.MkdirAll(a+"/x/d", 0o755))
	const threads, rounds = 16, 12
	var group errgroup.Group
	for thread := range threads {
		group.Go(func() (err error) {
			for round := 0; round < rounds && err == nil; round++ {
				name := fmt.Sprint("/x/d/", thread, "-", round)
				err = errors.Join(os.WriteFile(a+name, []byte(name), 0o644), raceInCrowd(a, b, name))
			}
			return err
		})
	}
	check(t, group.Wait())
	for i := range threads * rounds {
		name := fmt.Sprint("/x/d/", i/rounds, "-", i%rounds)
		wantFile(t, b+name, name)
		wantFile(t, b+name+".theirs", "ba")
		if here, there := lstat(t, a+name+".dir").Ino, lstat(t, b+name+".dir").Ino; here != there {
			t.Errorf("%s.dir has the numbers %d and %d", name, here, there)
		}
	}
}

func raceInCrowd(a, b, name string) error {
	if err := os.WriteFile(b+name+".theirs", []byte("b"), 0o644); err != nil {
		return err
	}
	f, err := os.OpenFile(a+name+".theirs", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = f.WriteString("a")
	if err = errors.Join(err, f.Close(), os.Mkdir(a+name+".dir", 0o755), os.Symlink("t", b+name+".dir/l")); err != nil {
		return err
	}
	if err := unix.Rmdir(a + name + ".dir"); err != unix.ENOTEMPTY {
		return fmt.Errorf("rmdir: %v", err)
	}
	return nil
}

// A crowd's opens are walked twice already. None may see ESTALE when another
// machine takes the directory away as well.
func TestCrowdedDirectoryGoes(t *testing.T) {
	t.Parallel()
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	check(t, os.MkdirAll(a+"/x/d", 0o755))
	var group errgroup.Group
	var once sync.Once
	for thread := range 16 {
		group.Go(func() error {
			for round := 0; ; round++ {
				if round == 10 {
					once.Do(func() { group.Go(func() error { return os.Rename(b+"/x", b+"/y") }) })
				}
				fd, err := unix.Open(fmt.Sprint(a, "/x/d/", thread, "-", round), unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
				if err == nil {
					unix.Close(fd) // it fails if the directory has gone by then
				} else if err == unix.ENOENT {
					return nil
				} else {
					return err
				}
			}
		})
	}
	check(t, group.Wait())
}
