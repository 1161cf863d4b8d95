//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

func TestStatBesideAnUnsavedWriteAtTheEndCountsAnothersAppend(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	wantSize := startStatter(t)
	write(t, b+"/f", "old;")
	alice := open(t, a+"/f", os.O_WRONLY)
	writeAt(t, alice, "A", 4)
	check(t, appendTo(b+"/f", "bob;"))
	wantSize(t, a+"/f", len("old;bob;A"))
	writeAt(t, alice, "B", 5)
	check(t, alice.Close())
	wantFile(t, a+"/f", "old;bob;AB")
}

// startStatter starts another process that calls stat. It must come before any open, as a child's close would save the file.
func startStatter(t *testing.T) (wantSize func(t *testing.T, path string, want int)) {
	cmd := exec.Command("sh", "-c", `while read -r path; do stat -c %s "$path" || echo -1; done`)
	in, errIn := cmd.StdinPipe()
	out, errOut := cmd.StdoutPipe()
	check(t, errors.Join(errIn, errOut, cmd.Start()))
	t.Cleanup(func() { check(t, errors.Join(in.Close(), cmd.Wait())) })
	return func(t *testing.T, path string, want int) {
		t.Helper()
		fmt.Fprintln(in, path)
		var size int
		if _, err := fmt.Fscanln(out, &size); size != want {
			t.Errorf("stat gives %d bytes and %v, want %d", size, err, want)
		}
	}
}

// Alice has the file "0123" open, and Bob saves it. She then changes it through her descriptor, or has done so before.
func TestAnOpenBesideADraftShowsEveryConfirmedSaveOrFails(t *testing.T) {
	type change func(t *testing.T, f *os.File)
	edit := func(text string, offset int64) change {
		return func(t *testing.T, f *os.File) { writeAt(t, f, text, offset) }
	}
	resize := func(size int64) change { return func(t *testing.T, f *os.File) { check(t, f.Truncate(size)) } }
	rewrite := func(text string) change {
		return func(t *testing.T, f *os.File) {
			check(t, f.Truncate(0))
			writeAt(t, f, text, 0)
		}
	}
	locked := func(do change) change {
		return func(t *testing.T, f *os.File) {
			check(t, flock(f, unix.LOCK_EX))
			do(t, f)
			check(t, flock(f, unix.LOCK_UN))
		}
	}
	appended := func(t *testing.T, f *os.File) { check(t, appendTo(f.Name(), "++")) }
	mapped := func(t *testing.T, f *os.File) { check(t, writeMapped(f, "A", 3)) }
	const refused = ""
	cases := []struct {
		name       string
		alice, bob change
		hasReader  bool // another descriptor of Alice's has the old version
		want       string
		size       int
	}{
		{"edit and locked edit", edit("A", 3), locked(edit("B", 0)), false, "B12A", 4},
		{"edit and longer locked edit", edit("A", 0), locked(edit("BB", 3)), false, "A12BB", 5},
		{"edit and locked edit beside a reader", edit("A", 3), locked(edit("B", 0)), true, refused, 4},
		{"edit and edit", edit("A", 3), edit("B", 0), false, refused, 4},
		{"edit and rewrite", edit("A", 3), rewrite("bob's"), false, refused, 5},
		{"edit and append", edit("A", 0), appended, true, "A123++", 6},
		{"mapped edit and locked edit", mapped, locked(edit("B", 0)), false, refused, 4},
		{"larger size and locked edit", resize(5), locked(edit("B", 0)), false, "B123\x00", 5},
		{"rewrite and rewrite", rewrite("A"), rewrite("bob's"), false, "A", 1},
		{"write at the end and locked edit", edit("A", 4), locked(edit("B", 0)), false, refused, 4},
	}
	for mode, options := range modes {
		t.Run(mode, func(t *testing.T) {
			a, b := twoMounts(t, options, mount.Options{})
			wantSize := startStatter(t)
			for order, aliceIsFirst := range map[string]bool{"before": true, "after": false} {
				for _, c := range cases {
					t.Run(c.name+" "+order, func(t *testing.T) {
						name := "/" + c.name + " " + order
						write(t, b+name, "0123")
						alice, bob := open(t, a+name, os.O_RDWR), open(t, b+name, os.O_RDWR)
						if c.hasReader {
							open(t, a+name, os.O_RDONLY)
						}
						if aliceIsFirst {
							c.alice(t, alice)
						}
						c.bob(t, bob)
						check(t, bob.Close())
						if !aliceIsFirst {
							check(t, os.Mkdir(a+name+".lock", 0o755))
							c.alice(t, alice)
						} else if c.name == "edit and edit" || c.name == "edit and rewrite" {
							c.want, c.size = "012A", 4 // Nobody has taken turns, and the last to close will win.
						}
						wantSize(t, a+name, c.size)
						if c.want != refused {
							wantFile(t, a+name, c.want)
							return
						}
						_, err := os.ReadFile(a + name)
						wantErr(t, err, unix.ESTALE)
						check(t, os.Remove(a+name))
					})
				}
			}
		})
	}
}
