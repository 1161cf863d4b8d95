//go:build linux

package mount_test

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/mount"
)

// pin returns a path that leads to a file's inode with no lookup on its mount, as a bind mount does.
func pin(t *testing.T, path string) string {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	pinned := open(t, path, unix.O_PATH)
	wantNothing(t, path+".other") // The mount would take this thread's lookup for that of its next open.
	return fmt.Sprint("/proc/self/fd/", pinned.Fd())
}

func TestAFileThatIsReachedWithNoLookupShowsItsNewestVersion(t *testing.T) {
	t.Parallel()
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/conf", "first")
	pinned := pin(t, a+"/conf")
	for _, text := range []string{"other", "a longer one", "short"} {
		write(t, b+"/conf", text)
		f := open(t, pinned, os.O_RDONLY)
		copied := open(t, t.TempDir()+"/copy", os.O_RDWR|os.O_CREATE)
		_, err := unix.Sendfile(int(copied.Fd()), int(f.Fd()), nil, 100) // It never asks for the size.
		check(t, err)
		wantContent(t, copied, text)
		check(t, f.Close())
	}

	write(t, b+"/conf", "a=1 b=2")
	edited := open(t, pinned, os.O_WRONLY)
	writeAt(t, edited, "9", 2)
	check(t, edited.Close())
	wantFile(t, b+"/conf", "a=9 b=2")

	write(t, b+"/conf", "c=3 d=4")
	check(t, os.Truncate(pinned, 3))
	wantFile(t, b+"/conf", "c=3")

	write(t, b+"/conf", "the last")
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		info, err := os.Stat(pinned)
		check(t, err)
		if info.Size() == int64(len("the last")) {
			break
		}
		if time.Since(began) > time.Minute {
			t.Fatalf("stat still shows %d bytes", info.Size())
		}
	}
}
