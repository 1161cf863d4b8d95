//go:build linux

package mount_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
)

func TestStaleMountSeesWhatItsOwnDeviceSaves(t *testing.T) {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"), "--stale=10s")
	forkguard := clustertest.Build(t) + " --home " + c.Home("alice")
	for _, text := range []string{"old", "newer", "newest"} {
		run(t, "/", `printf `+text+` | `+forkguard+` put - /d/f`)
		wantFile(t, m.dir+"/d/f", text)
		wantNothing(t, m.dir+"/d/g")
	}
	run(t, "/", forkguard+` mv /d/f /d/g`)
	wantNothing(t, m.dir+"/d/f")
	wantFile(t, m.dir+"/d/g", "newest")
}

// A program that takes a lock file must then see what the last holder wrote.
func TestStaleMountIsAsFreshAsItsLastUpdate(t *testing.T) {
	a, b := twoMounts(t, mount.Options{Stale: time.Minute}, mount.Options{})
	wantNothing(t, a+"/data")
	write(t, b+"/data", "one")
	check(t, os.Mkdir(a+"/lock", 0o755))
	wantFile(t, a+"/data", "one")
}

func TestStaleMountSeesWhyItsUpdateWasRefused(t *testing.T) {
	a, b := twoMounts(t, mount.Options{Stale: time.Minute}, mount.Options{})
	wantNothing(t, a+"/d")
	check(t, os.Mkdir(b+"/d", 0o755))
	run(t, a, "mkdir -p d/e")
}

func TestStaleMountEditsTheNewestVersion(t *testing.T) {
	cluster := startCluster(t)
	b := mountAs(t, cluster, "bob", mount.Options{})
	write(t, b+"/f", "old")
	a := mountAs(t, cluster, "alice", mount.Options{Stale: time.Minute})
	wantFile(t, a+"/f", "old")
	run(t, b, "printf newer >g; mv g f")
	run(t, a, "printf N 1<>f")
	wantFile(t, b+"/f", "Newer")
}

func TestNoDeadMountStaysBeneathANewOne(t *testing.T) {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"), "--stale=10s")
	run(t, m.dir, "ls; stat .") // The kernel may now answer for the root from its cache.
	check(t, m.Process.Kill())
	m.Wait()

	again := startMountOn(t, m.dir, exec.Command(clustertest.Build(t), "mount", "--home", c.Home("alice")))
	_, err := again.stop(syscall.SIGINT)
	check(t, err)
	mounts, err := os.ReadFile("/proc/self/mounts")
	check(t, err)
	if strings.Contains(string(mounts), m.dir) {
		syscall.Unmount(m.dir, syscall.MNT_DETACH)
		t.Fatal("the killed mount is still there")
	}
}

// The kernel repeats an open only once, however often the file is found to have changed.
func TestStaleMountOpensAFileThatKeepsChanging(t *testing.T) {
	cluster := startCluster(t)
	bob := cluster.Client("bob")
	_, err := bob.WriteFile(t.Context(), "/f", nil)
	check(t, err)
	root := mountAs(t, cluster, "alice", mount.Options{Stale: time.Minute})
	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range 4 {
		writers.Go(func() {
			for ctx.Err() == nil {
				bob.WriteFile(ctx, "/f", []byte(time.Now().String()))
			}
		})
	}
	for range 50 {
		check(t, open(t, root+"/f", os.O_RDWR).Close())
	}
}

func TestSettingAnAttributeKeepsOneThatAStaleViewHides(t *testing.T) {
	a, b := twoMounts(t, mount.Options{Stale: 10 * time.Second}, mount.Options{})
	write(t, b+"/f", "text")
	wantFile(t, a+"/f", "text")
	check(t, syscall.Setxattr(b+"/f", "user.bob", []byte("1"), 0))
	check(t, syscall.Setxattr(a+"/f", "user.alice", []byte("1"), 0))
	_, err := syscall.Getxattr(b+"/f", "user.bob", nil)
	check(t, err)
}

func TestStaleMountLocksAFileThatHasKeptANameUnknownToIt(t *testing.T) {
	cluster := startCluster(t)
	other := mountAs(t, cluster, "bob", mount.Options{})
	write(t, other+"/first", "")
	root := mountAs(t, cluster, "alice", mount.Options{Stale: time.Minute})
	file := open(t, root+"/first", os.O_RDONLY)
	check(t, os.Link(other+"/first", other+"/second"))
	check(t, os.Remove(root+"/first"))

	check(t, flock(file, syscall.LOCK_EX))
	wantErr(t, flock(open(t, other+"/second", os.O_RDONLY), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}
