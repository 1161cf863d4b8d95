//go:build linux

package mount_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/posixtest"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/isolate"
)

var modes = map[string]mount.Options{
	"default":   {},
	"stale":     {Stale: 300 * time.Millisecond},
	"writeback": {Writeback: true},
	"build":     {Stale: 300 * time.Millisecond, Writeback: true},
}

// startCluster starts one node, in this process, with users alice, bob and carol.
func startCluster(t *testing.T) *inproc.Cluster {
	needFUSE(t)
	return inproc.Start(t, 1, "alice", "bob", "carol")
}

// publicDir returns a directory that every user can reach.
func publicDir(t *testing.T) string {
	dir := t.TempDir()
	check(t, os.Chmod(filepath.Dir(dir), 0o755))
	check(t, os.Chmod(dir, 0o755))
	return dir
}

// A job tells a copy of the test program what to mount. A process that used its
// own mount could never exit from a panic or a timeout.
type job struct {
	Home, Dir string
	mount.Options
}

func TestMain(m *testing.M) {
	if text := os.Getenv("FORKGUARD_MOUNT_JOB"); text == "" {
		// Most tests wait more than they work, so a small machine runs more than one for each core.
		// A large one that is busy would leave so many too little CPU to keep their locks.
		os.Exit(isolate.Run(m, min(max(runtime.GOMAXPROCS(0), 4), 8)))
	} else if err := runJob(context.Background(), text); err != nil {
		log.Fatal(err)
	}
}

// runJob serves a mount until its input ends. At the start, and for each line of
// input, it prints its costs.
func runJob(ctx context.Context, text string) error {
	var j job
	if err := json.Unmarshal([]byte(text), &j); err != nil {
		return err
	}
	c, err := client.Open(ctx, client.Options{Home: j.Home})
	if err != nil {
		return err
	}
	j.TempDir = j.Home
	if err := writeback.SaveDeferred(ctx, c, j.Home, slog.Default()); err != nil {
		return err
	}
	m, err := mount.Start(c, j.Dir, j.Options)
	if err != nil {
		return err
	}
	for input, more := bufio.NewScanner(os.Stdin), true; more; more = input.Scan() {
		sent, received, _ := c.Traffic()
		reads, _, _ := c.Stats().Read.Read()
		updates, _, _ := c.Stats().Save.Read()
		fmt.Println(sent, received, reads, updates)
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	return errors.Join(m.Close(ctx), c.Close(ctx))
}

// costs are the bytes that a mount has moved, its reads that needed a server, and its updates.
type costs struct{ sent, received, reads, updates int }

// mountCounted mounts as a user until the test ends.
func mountCounted(t *testing.T, c *inproc.Cluster, user string, o mount.Options) (dir string, soFar func() costs) {
	t.Helper()
	c.CloseClient(user)
	dir = publicDir(t)
	text, errText := json.Marshal(job{c.Home(user), dir, o})
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"), "FORKGUARD_MOUNT_JOB="+string(text))
	cmd.Stderr = t.Output()
	in, errIn := cmd.StdinPipe()
	out, errOut := cmd.StdoutPipe()
	check(t, errors.Join(errText, errIn, errOut, cmd.Start()))
	t.Cleanup(func() { check(t, errors.Join(in.Close(), cmd.Wait())) })
	read := func() (c costs) {
		_, err := fmt.Fscanln(out, &c.sent, &c.received, &c.reads, &c.updates)
		check(t, err)
		return c
	}
	read()
	return dir, func() costs {
		fmt.Fprintln(in)
		return read()
	}
}

func mountMetered(t *testing.T, c *inproc.Cluster, user string, o mount.Options) (dir string, traffic func() (sent, received int)) {
	t.Helper()
	dir, soFar := mountCounted(t, c, user, o)
	return dir, func() (int, int) {
		c := soFar()
		return c.sent, c.received
	}
}

func mountAs(t *testing.T, c *inproc.Cluster, user string, o mount.Options) string {
	t.Helper()
	dir, _ := mountMetered(t, c, user, o)
	return dir
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantErr(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

func write(t *testing.T, path, text string) {
	t.Helper()
	check(t, os.WriteFile(path, []byte(text), 0o644))
}

func wantFile(t *testing.T, path, want string) {
	t.Helper()
	got, err := os.ReadFile(path)
	check(t, err)
	if !bytes.Equal(got, []byte(want)) {
		t.Fatalf("%s holds %d bytes, %.40q; want %d, %.40q", path, len(got), got, len(want), want)
	}
}

func wantNothing(t *testing.T, path string) {
	t.Helper()
	_, err := os.Lstat(path)
	wantErr(t, err, os.ErrNotExist)
}

func open(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	f, err := os.OpenFile(path, flags, 0o644)
	check(t, err)
	t.Cleanup(func() { f.Close() })
	return f
}

func fsync(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

func TestNoDescriptorsLeak(t *testing.T) {
	for mode, options := range modes {
		t.Run(mode, func(t *testing.T) { posixtest.FdLeak(t, mountAs(t, startCluster(t), "alice", options)) })
	}
}

// TestPOSIX runs go-fuse's conformance suite.
func TestPOSIX(t *testing.T) {
	for mode, options := range modes {
		t.Run(mode, func(t *testing.T) {
			root := mountAs(t, startCluster(t), "alice", options)
			for name, test := range posixtest.All {
				switch name {
				case "FcntlFlockLocksFile": // wants a process to conflict with itself, and fails on ext4 too
					continue
				case "FdLeak": // see TestNoDescriptorsLeak
					continue
				case "OpenSymlinkRace": // tens of thousands of updates
					if !*full {
						continue
					}
				}
				dir := filepath.Join(root, mode+name)
				check(t, os.Mkdir(dir, 0o755))
				t.Run(name, func(t *testing.T) { test(t, dir) })
			}
		})
	}
}

// Git takes a ctime that moves by itself for an edit, and refuses to rebase.
func TestSavingLeavesCtimeAlone(t *testing.T) {
	for mode, options := range modes {
		t.Run(mode, func(t *testing.T) {
			cluster := startCluster(t)
			root := mountAs(t, cluster, "alice", options)
			f, err := os.Create(filepath.Join(root, "file"))
			check(t, err)
			for _, change := range []func() error{
				func() error { _, err := f.WriteString("text"); return err },
				func() error { return f.Chmod(0o600) },
			} {
				check(t, change())
				shown, err := f.Stat()
				check(t, err)
				check(t, f.Sync())
				saved, err := cluster.Client("bob").Stat(t.Context(), "/file")
				check(t, err)
				if was := time.Unix(shown.Sys().(*syscall.Stat_t).Ctim.Unix()); !saved.ChangeTime.Equal(was) {
					t.Errorf("ctime was %v, and is saved as %v", was, saved.ChangeTime)
				}
			}
			check(t, f.Close())
		})
	}
}
