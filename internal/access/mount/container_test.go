//go:build linux

package mount_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

// needNamespaceList skips a test where Linux lists no mount namespaces.
func needNamespaceList(t *testing.T) {
	const nextNamespace = 0x8010b70b // NS_MNT_GET_NEXT
	own := open(t, "/proc/self/ns/mnt", os.O_RDONLY)
	next, _, err := unix.Syscall(unix.SYS_IOCTL, own.Fd(), nextNamespace, uintptr(unsafe.Pointer(new([2]uint64))))
	if err == 0 {
		check(t, unix.Close(int(next)))
	} else if err != unix.ENOENT {
		t.Skipf("needs Linux 6.12, and root outside any container: %v", err)
	}
}

// startContainer returns a function that runs a line in one shell, which has a mount namespace of its own.
func startContainer(t *testing.T) (inside func(line string)) {
	shell := exec.Command("unshare", "--mount", "sh", "-e")
	shell.Dir = t.TempDir()
	shell.Stderr = t.Output()
	in, err := shell.StdinPipe()
	check(t, err)
	out, err := shell.StdoutPipe()
	check(t, err)
	check(t, shell.Start())
	t.Cleanup(func() {
		in.Close()
		shell.Wait()
	})
	answers := bufio.NewScanner(out)
	return func(line string) {
		t.Helper()
		fmt.Fprintln(in, line, "; echo done")
		if !answers.Scan() || answers.Text() != "done" {
			t.Fatalf("in the container, %q has failed", line)
		}
	}
}

func TestAContainersCoverOutlastsAnotherMachinesChange(t *testing.T) {
	needNamespaceList(t)
	if ranInOwnNamespace(t) {
		return
	}
	scripts := map[string]string{
		"edit":                 `printf new >top/app/f`,
		"replace":              `printf new >g; mv g top/app/f`,
		"rename its directory": `mv top/app top/new`,
		"move its directory":   `mv top/app new`,
		"remove its directory": `rm -r top`,
	}
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			a, b := twoMounts(t, mount.Options{AllowOther: true}, mount.Options{})
			run(t, b, `mkdir -p top/app; printf shared >top/app/f`)
			inside := startContainer(t)
			inside(`mkdir volume; : >private; mount --bind ` + a + `/top/app volume; mount --bind private volume/f`)
			reader := open(t, a+"/top/app/f", os.O_RDONLY)
			run(t, b, script)
			if text, _ := os.ReadFile(a + "/top/app/f"); string(text) == "shared" {
				t.Error("the host reads the old version by its name")
			}
			inside(`printf secret >volume/f; grep -q secret private`)
			wantContent(t, reader, "shared")

			inside(`umount -cl "$PWD/volume/f"`)
			run(t, b, `rm -rf top; mkdir -p top/app; printf last >top/app/f`)
			wantFile(t, a+"/top/app/f", "last")
		})
	}
}

func TestTheHostNeverReadsAnOldVersionOfAFileThatAContainerCovers(t *testing.T) {
	needNamespaceList(t)
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "first")
	inside := startContainer(t)
	// Each round doubles the mounts, so the cover is not in the first answer of a listing.
	inside(`mkdir many; mount -t tmpfs many many; for i in $(seq 9); do mkdir many/$i; mount --rbind many many/$i; done`)
	inside(`long=$(printf '%0250d/' 1 2 3 4); mkdir -p $long; : >private; mount --bind ` + a + ` $long; mount --bind private $long/f`)
	for _, text := range []string{"the second", "third"} {
		write(t, b+"/f", text)
		wantFile(t, a+"/f", text)
	}
	reader := open(t, a+"/f", os.O_RDONLY)
	write(t, b+"/f", "the fourth")
	_, err := os.ReadFile(a + "/f")
	wantErr(t, err, unix.ESTALE) // The name keeps its node, and the descriptor that node's version.
	wantContent(t, reader, "third")
	check(t, reader.Close())
	wantFile(t, a+"/f", "the fourth")
	inside(`printf secret >$long/f; grep -q secret private`)
}
