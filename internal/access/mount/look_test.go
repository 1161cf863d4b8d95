//go:build linux

package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// Alice has unsaved changes to "0123" when Bob saves. Each case runs with and without a look, which must not change how it ends.
func TestANewOpenSeesWhatWasSavedBesideAnUnsavedChange(t *testing.T) {
	add := func(t *testing.T, b, at string) { check(t, appendTo(b+at, "bob")) }
	rewrite := func(t *testing.T, b, at string) { write(t, b+at, "Bob's") }
	empty := func(t *testing.T, b, at string) { write(t, b+at, "") }
	lockedEdit := func(t *testing.T, b, at string) {
		f := open(t, b+at, os.O_RDWR)
		check(t, flock(f, unix.LOCK_EX))
		writeAt(t, f, "B", 3)
		check(t, flock(f, unix.LOCK_UN))
		check(t, f.Close())
	}
	const noCut = -1
	cases := map[string]struct {
		cut        int64
		bob        func(t *testing.T, b, at string)
		seen, kept string // by a new open, and then by her descriptor
		final      string // once she has written a second byte
		wantErr    error
	}{
		"rewrite, append":      {bob: add, seen: "Abob", kept: "Abob", final: "AAbob"},
		"rewrite, rewrite":     {bob: rewrite, seen: "Bob's", kept: "A", final: "AA"},
		"rewrite, emptied":     {bob: empty, seen: "", kept: "A", final: "AA"},
		"rewrite, locked edit": {bob: lockedEdit, seen: "012B", kept: "A", final: "012B", wantErr: unix.EIO},
		"shorter, append":      {cut: 3, bob: add, seen: "A12bob", kept: "A12bob", final: "AA2bob"},
		"shorter, rewrite":     {cut: 3, bob: rewrite, seen: "Bob's", kept: "A12", final: "AA2"},
		"longer, append":       {cut: 5, bob: add, seen: "A123bob", kept: "A123bob", final: "AA23bob"},
		"edit, append":         {cut: noCut, bob: add, seen: "A123bob", kept: "A123bob", final: "AA23bob"},
		"edit, rewrite":        {cut: noCut, bob: rewrite, seen: "Bob's", kept: "A123", final: "AA23"},
		"edit, locked edit":    {cut: noCut, bob: lockedEdit, seen: "012B", kept: "A123", final: "AA2B"},
	}
	for mode, options := range map[string]mount.Options{"default": {}, "writeback": {Writeback: true}} {
		a, b := twoMounts(t, options, mount.Options{})
		for name, c := range cases {
			for suffix, looks := range map[string]bool{"": false, ", look": true} {
				t.Run(mode+" "+name+suffix, func(t *testing.T) {
					at := "/" + name + suffix
					write(t, b+at, "0123")
					alice := open(t, a+at, os.O_RDWR)
					if c.cut != noCut {
						check(t, alice.Truncate(c.cut))
					}
					writeAt(t, alice, "A", 0)
					c.bob(t, b, at)
					if looks {
						if size := lstat(t, a+at).Size; size != int64(len(c.seen)) {
							t.Errorf("stat gives %d bytes for %q", size, c.seen)
						}
						wantFile(t, a+at, c.seen)
						wantContent(t, alice, c.kept)
					}
					writeAt(t, alice, "A", 1)
					if looks && c.wantErr == nil { // Her draft now has the last word.
						wantFile(t, a+at, c.final)
					}
					wantErr(t, alice.Close(), c.wantErr)
					check(t, fsync(a))
					wantFile(t, a+at, c.final)
					wantFile(t, b+at, c.final)
				})
			}
		}
	}
}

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

func TestStatBesideAnUnsavedWriteAtTheEndCountsAnothersAppend(t *testing.T) {
	openbug.Expect(t)
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "old;")
	writeAt(t, open(t, a+"/f", os.O_WRONLY), "A", int64(len("old;")))
	check(t, appendTo(b+"/f", "bob;"))
	size := lstat(t, a+"/f").Size
	wantFile(t, a+"/f", "old;bob;A")
	if size < int64(len("old;bob;")) {
		openbug.Shown(t, "stat gives %d bytes", size)
	}
}
