//go:build linux

package kernel

import (
	"bufio"
	"cmp"
	"os"
	"os/exec"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// These tests show that a cover in another namespace can be found, and why the mount does not look for one.
// See journal/asking-the-kernel-for-a-containers-cover.md.

// resolveCached is RESOLVE_CACHED, which came with Linux 5.12.
const resolveCached = 0x20

// probe reports whether a name is covered in any namespace. A walk that may use only the kernel's cache, and
// cross no mount, gives up at such a name. The kernel keeps the name from trust(true) to trust(false).
func (r *recorder) probe(name string, trust func(bool)) (covered bool, err error) {
	err = r.conn.callInRoot(func(root int) error {
		walk := func(resolve uint64) (err error) {
			for range 1000 { // Any mount on this machine can make one walk give up.
				var fd int
				if fd, err = unix.Openat2(root, name, &unix.OpenHow{Flags: unix.O_PATH, Resolve: resolve}); err == nil {
					return unix.Close(fd)
				}
			}
			return err
		}
		trust(true)
		if err := cmp.Or(walk(0), walk(resolveCached)); err != nil {
			return err
		}
		covered = walk(resolveCached|unix.RESOLVE_NO_XDEV) == unix.EAGAIN
		trust(false)
		_ = unix.Fstatat(root, name, new(unix.Stat_t), 0) // It gets ESTALE, on which the kernel looks the name up again.
		return nil
	})
	return covered, err
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// coverElsewhere covers "f" in a new namespace, and demands that the cover last until the test ends.
func (r *recorder) coverElsewhere(t *testing.T) {
	container := exec.Command("unshare", "-m", "sh", "-c", `mount -c --bind /dev/null "$0/f" && echo && read end; test -c "$0/f"`, r.conn.dir)
	in, err := container.StdinPipe()
	check(t, err)
	out, err := container.StdoutPipe()
	check(t, err)
	check(t, container.Start())
	t.Cleanup(func() {
		in.Close()
		if err := container.Wait(); err != nil {
			t.Errorf("the cover has gone: %v", err)
		}
	})
	_, err = bufio.NewReader(out).ReadByte()
	check(t, err)
}

func (r *recorder) openFile(t *testing.T) *os.File {
	file, err := os.Open(r.conn.dir + "/f")
	check(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

func TestAProbeTellsACoverFromADescriptor(t *testing.T) {
	r := mountRecorder(t)
	r.openFile(t)
	for _, want := range []bool{false, true} {
		if want {
			r.coverElsewhere(t)
		}
		if got, err := r.probe("f", r.trusted.Store); got != want || err != nil {
			t.Errorf("the probe gives %v, %v; want %v", got, err, want)
		}
		if requests, _ := r.requestsOf(`test -e "$0/f"`); len(requests) != 2 {
			t.Errorf("a stat after the probe makes %q, and not a lookup and a getattr", requests)
		}
	}
}

// So during a probe, either a name shows an old version or a descriptor shows a new one.
func TestAStatDuringAProbeIsLikeAnFstat(t *testing.T) {
	r := mountRecorder(t)
	file := r.openFile(t)
	var ofStat []string
	_, err := r.probe("f", func(trusted bool) {
		if !trusted {
			ofStat = r.requestsDuring(func() { os.Stat(file.Name()) })
		}
		r.trusted.Store(trusted)
	})
	check(t, err)
	ofFstat := r.requestsDuring(func() { file.Stat() })
	if len(ofStat) == 0 || !slices.Equal(ofStat, ofFstat) {
		t.Errorf("a stat makes %q, and an fstat %q", ofStat, ofFstat)
	}
}

func TestPruningCannotTellACoverFromADescriptor(t *testing.T) {
	for _, holder := range []string{"nothing", "cover", "descriptor"} {
		t.Run(holder, func(t *testing.T) {
			r := mountRecorder(t)
			r.requestsOf(`test -e "$0/f"`)
			switch holder {
			case "cover":
				r.coverElsewhere(t)
			case "descriptor":
				r.openFile(t)
			}
			if r.conn.Prune([]uint64{recordedNodes["f"]}) != nil {
				t.Skip("needs Linux 6.18")
			}
			if err := r.conn.DropAttributes(recordedNodes["f"]); (err == unix.ENOENT) != (holder == "nothing") {
				t.Errorf("a notice for the pruned node gives %v", err)
			}
		})
	}
}
