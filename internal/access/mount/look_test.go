//go:build linux

package mount_test

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

func TestALookBesideALargerSizeFailsNoEdit(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "012")
	alice := open(t, a+"/f", os.O_RDWR)
	check(t, appendTo(b+"/f", "3"))
	check(t, alice.Truncate(5))
	check(t, os.Truncate(b+"/f", 6))
	writeAt(t, alice, "A", 0)
	lstat(t, a+"/f")
	bob := open(t, b+"/f", os.O_RDWR)
	check(t, flock(bob, unix.LOCK_EX))
	writeAt(t, bob, "B", 1)
	check(t, bob.Close())
	check(t, alice.Close())
	wantFile(t, b+"/f", "AB23\x00\x00")
}

// The stat does not move the write, so its program can go on at its own offset.
func TestStatBesideAnUnsavedWriteAtTheEndCountsAnothersAppend(t *testing.T) {
	for name, options := range map[string]mount.Options{"private": {}, "shared": {AllowOther: true}} {
		t.Run(name, func(t *testing.T) {
			a, b := twoMounts(t, options, mount.Options{})
			for name, access := range map[string]int{"/direct": os.O_WRONLY, "/paged": os.O_RDWR} {
				write(t, b+name, "old;")
				alice := open(t, a+name, access)
				writeAt(t, alice, "A", int64(len("old;")))
				check(t, appendTo(b+name, "bob;"))
				wantSizeOf(t, a+name, "old;bob;A")
				writeAt(t, alice, "B", int64(len("old;A")))
				wantSizeOf(t, a+name, "old;bob;AB")
				wantFile(t, b+name, "old;bob;")

				memory, err := unix.Mmap(int(open(t, a+name, os.O_RDONLY).Fd()), 0, len("old;bob;AB"), unix.PROT_READ, unix.MAP_PRIVATE)
				check(t, err)
				if string(memory) != "old;bob;AB" {
					t.Errorf("a mapping shows %q", memory)
				}
				check(t, errors.Join(unix.Munmap(memory), alice.Close()))
				wantFile(t, a+name, "old;bob;AB")
			}
		})
	}
}

func wantSizeOf(t *testing.T, path, text string) {
	t.Helper()
	if size := lstat(t, path).Size; size != int64(len(text)) {
		t.Fatalf("stat gives %d bytes for %q", size, text)
	}
}

func TestAWriteAtTheSizeThatStatGaveLeavesNoHole(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for name, access := range map[string]int{"/direct": os.O_WRONLY, "/paged": os.O_RDWR} {
		write(t, b+name, "old;")
		alice := open(t, a+name, access)
		writeAt(t, alice, "A", lstat(t, a+name).Size)
		check(t, appendTo(b+name, "bob;"))
		writeAt(t, alice, "B", lstat(t, a+name).Size)

		check(t, appendTo(b+name, "again;"))
		formerEnd := lstat(t, a+name).Size
		check(t, appendTo(b+name, "last;"))
		_, err := alice.WriteAt([]byte("C"), formerEnd)
		wantErr(t, err, unix.ESTALE)
		check(t, alice.Close())
		wantFile(t, b+name, "old;bob;Aagain;last;B")
	}
}

func TestANewReaderBesideAnUnsavedWriteAtTheEndHasTheNewestSize(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "old;")
	writeAt(t, open(t, a+"/f", os.O_WRONLY), "A", int64(len("old;")))
	check(t, appendTo(b+"/f", "bob;"))
	reader := open(t, a+"/f", os.O_RDONLY)
	for range 2 {
		info, err := reader.Stat()
		check(t, err)
		if info.Size() != int64(len("old;bob;A")) {
			t.Errorf("fstat gives %d bytes", info.Size())
		}
	}
}
