//go:build linux

package mount_test

import (
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

// keepStatting has three threads stat a file until the test ends.
func keepStatting(t *testing.T, path string) {
	var others sync.WaitGroup
	var done atomic.Bool
	t.Cleanup(func() {
		done.Store(true)
		others.Wait()
	})
	for range 3 {
		others.Go(func() {
			for !done.Load() {
				os.Stat(path)
			}
		})
	}
}

func TestAStatShowsAnotherMachinesChmodWhileOthersStatTheFile(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/stamp", "")
	keepStatting(t, a+"/stamp")
	for i := range fs.FileMode(60) {
		mode := 0o600 | i
		check(t, os.Chmod(b+"/stamp", mode))
		if got := lstat(t, a+"/stamp").Mode & 0o777; got != uint32(mode) {
			t.Fatalf("after chmod %o, stat shows %o", uint32(mode), got)
		}
	}
}

func TestAStatShowsAnotherMachinesChownWhileOthersStatTheFile(t *testing.T) {
	needRoot(t)
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/stamp", "")
	keepStatting(t, a+"/stamp")
	for owner := 1000; owner < 1500; owner++ {
		check(t, os.Chown(b+"/stamp", owner, owner))
		if got := lstat(t, a+"/stamp").Uid; int(got) != owner {
			t.Fatalf("after chown %d, stat shows %d", owner, got)
		}
	}
}

func TestTheFirstCallAfterAnotherMachinesChownObeysTheNewOwner(t *testing.T) {
	needRoot(t)
	const former, present = 1000, 2000
	a, b := twoMounts(t, mount.Options{AllowOther: true}, mount.Options{})
	run(t, b, "mkdir -m 1777 tmp")
	for name, call := range map[string]func(string) error{
		"/tmp/chmod":  func(path string) error { return unix.Chmod(path, 0o666) },
		"/tmp/utime":  func(path string) error { return unix.Utime(path, &unix.Utimbuf{Actime: 1, Modtime: 1}) },
		"/tmp/unlink": unix.Unlink,
		"/tmp/rename": func(path string) error { return unix.Rename(path, path+".moved") },
	} {
		write(t, b+name, "secret")
		firstCallBy := func(user int) error {
			check(t, os.Chown(b+name, former, former))
			lstat(t, a+name)
			check(t, os.Chown(b+name, present, present))
			return as(user, func() error { return call(a + name) })
		}
		wantErr(t, firstCallBy(former), unix.EPERM)
		check(t, firstCallBy(present))
	}
}

func TestRemovingOneNameAfterAnotherMachinesLinkEndsNoWatch(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "")
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	check(t, err)
	defer unix.Close(events)
	_, err = unix.InotifyAddWatch(events, a+"/f", unix.IN_DELETE_SELF)
	check(t, err)
	check(t, os.Link(b+"/f", b+"/second"))
	check(t, unix.Unlink(a+"/f"))
	_, err = unix.Read(events, make([]byte, 1024))
	wantErr(t, err, unix.EAGAIN)
}

func TestRemovingTheLastNameAfterAnotherMachinesUnlinkEndsAWatch(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "")
	check(t, os.Link(b+"/f", b+"/second"))
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	check(t, err)
	defer unix.Close(events)
	_, err = unix.InotifyAddWatch(events, a+"/f", unix.IN_DELETE_SELF)
	check(t, err)
	check(t, unix.Unlink(b+"/second"))
	check(t, unix.Unlink(a+"/f"))
	await(t, "the watch to end", func() bool {
		_, err := unix.Read(events, make([]byte, 1024))
		return err == nil
	})
}
