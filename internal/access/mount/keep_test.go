//go:build linux

package mount

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// newDisk mounts a new ext4 file system. losePower drops all that was not synced.
func newDisk(t *testing.T) (dir string, losePower func() error) {
	dir = t.TempDir()
	image := filepath.Join(t.TempDir(), "image")
	attach := func() error { return exec.Command("mount", "-o", "loop", image, dir).Run() }
	if err := errors.Join(exec.Command("mkfs.ext4", "-q", image, "16M").Run(), attach()); err != nil {
		skip.Loudly(t, "power cuts", "that takes the right to mount")
	}
	t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	return dir, func() error {
		const shutDown, noLogFlush = 0x8004587d, 2
		root, err := os.Open(dir)
		if err != nil {
			return err
		}
		err = unix.IoctlSetPointerInt(int(root.Fd()), shutDown, noLogFlush)
		return errors.Join(err, root.Close(), unix.Unmount(dir, 0), attach())
	}
}

func TestTheListOfKeptChangesOutlivesAPowerCut(t *testing.T) {
	home, losePower := newDisk(t)
	dir, err := keeper{home: home}.keepUnsaved("the lease was lost", []*ticket{newTicket(actionMkdir, "/a/new")})
	if err := errors.Join(err, losePower()); err != nil {
		t.Fatal(err)
	}
	if list, err := os.ReadFile(filepath.Join(dir, "changes.txt")); !strings.Contains(string(list), "/a/new") {
		t.Errorf("the list is %q, %v", list, err)
	}
}

func TestAClosedFileIsSavedOrCanBeKeptWithNoServer(t *testing.T) {
	for name, size := range map[string]int{"small": draftMemory, "large": draftMemory + 1} {
		t.Run(name, func(t *testing.T) {
			b := newLockBench(t)
			alice, home := b.fs.client, t.TempDir()
			_, err := alice.Apply(t.Context(), client.Mkdir("/d", client.Attr{}), client.Write("/d/f", nil, client.Attr{}))
			b.check(err)
			b.fs.TempDir = home
			b.fs.queue = newQueue(alice, b.fs.Options, nil) // Nothing saves it.
			in := b.openToWrite(b.walk("d", "f"))
			text := strings.Repeat("x", size)
			b.write(in, text)
			for alice.Owned("/d/f") == nil {
				if _, err := alice.Own(t.Context(), "/d"); !errors.Is(err, client.ErrLocked) {
					b.check(err)
				}
			}
			b.wantOK(b.fs.Flush(nil, &fuse.FlushIn{InHeader: in.InHeader, Fh: in.Fh}))

			var got []byte
			if b.fs.queue.isEmpty() {
				got, _, err = b.cluster.Client("bob").ReadFile(t.Context(), "/d/f")
			} else {
				b.cluster.Stop(0)
				dir, errKeep := keeper{home: home}.keepUnsaved("the mount has ended", b.fs.queue.tickets)
				b.check(errKeep)
				got, err = os.ReadFile(filepath.Join(dir, "0000-f"))
			}
			if string(got) != text {
				t.Errorf("%d of %d bytes are left: %v", len(got), size, err)
			}
		})
	}
}

func TestACopyThatFailedIsNotListedAsKept(t *testing.T) {
	write := newTicket(actionWrite, "/f\x00") // No copy can have that name.
	dir, err := keeper{home: t.TempDir()}.keepUnsaved("the lease was lost", []*ticket{write})
	if err == nil {
		t.Error("the failure was not reported")
	}
	if list, err := os.ReadFile(filepath.Join(dir, "changes.txt")); !strings.Contains(string(list), "/f\x00\t(no copy could be kept)\n") {
		t.Errorf("the list is %q, %v", list, err)
	}
}
