//go:build linux

package kernel

import (
	"bufio"
	"os"
	"os/exec"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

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
		if got, err := r.conn.Probe("/f", r.trusted.Store); got != want || err != nil {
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
	_, err := r.conn.Probe("/f", func(trusted bool) {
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
