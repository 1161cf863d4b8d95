//go:build linux

package mount_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/mount"
)

// crowded keeps threads creating files in dir until the test ends, or stop is called.
func crowded(t *testing.T, dir string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	for thread := range 8 {
		group.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for i := 0; ctx.Err() == nil; i++ {
				if err := os.WriteFile(fmt.Sprint(dir, "/crowd", thread, "-", i), nil, 0o644); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	stop = func() { cancel(); group.Wait() }
	t.Cleanup(stop)
	return stop
}

// With the servers away, every thread of a crowd must get as far as its own read.
func TestCreatesDoNotWaitInLine(t *testing.T) {
	needRoot(t)
	cluster := startCluster(t)
	root := mountAs(t, cluster, "alice", mount.Options{})
	for range 20 { // on a busy machine the crowd may have lapsed
		stop := crowded(t, root)
		time.Sleep(300 * time.Millisecond)
		cluster.Stop(0)
		free := make(chan error, 1)
		go func() {
			time.Sleep(200 * time.Millisecond)
			free <- unix.Mkdir(root+"/"+strings.Repeat("n", 256), 0o755) // it needs the lock, but no server
		}()
		var err error
		select {
		case err = <-free:
		case <-time.After(time.Second):
		}
		cluster.Restart(0)
		if stop(); err == unix.ENAMETOOLONG {
			return
		}
		run(t, root, "rm crowd*")
	}
	t.Fatal("a read was always made under the directory's lock")
}

func TestCloseToOpenInACrowd(t *testing.T) {
	cluster := startCluster(t)
	root, bob := mountAs(t, cluster, "alice", mount.Options{}), cluster.Client("bob")
	crowded(t, root)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for i := range 30 {
		name := fmt.Sprint("/", i)
		save := func(change client.Change) {
			_, err := bob.Apply(t.Context(), change)
			check(t, err)
		}
		// A read that found the directory missing must not outlive its call.
		_, err := os.Create(root + name + "dir/f")
		wantErr(t, err, unix.ENOENT)
		save(client.Mkdir(name+"dir", client.Attr{}))
		write(t, root+name+"dir/f", "")

		save(client.Mkdir(name+"other", client.Attr{}))
		_, err = os.Create(root + name + "other")
		wantErr(t, err, unix.EISDIR)

		// Nor must one that led to a file.
		write(t, root+name, "alice's")
		_, err = bob.WriteFile(t.Context(), name+"new", []byte("bob's"))
		check(t, err)
		save(client.Rename(name+"new", name))
		save(client.Symlink(name+"link", name[1:], client.Attr{}))
		for _, path := range []string{name + "link", name} {
			if data, err := io.ReadAll(open(t, root+path, os.O_RDWR|os.O_CREATE)); string(data) != "bob's" {
				t.Fatalf("%s holds %q, %v", path, data, err)
			}
		}
	}
}

func TestNobodySeesADetour(t *testing.T) {
	root := mountAs(t, startCluster(t), "alice", mount.Options{})
	crowded(t, root)
	create := func(flags int, excused error) func(string) error {
		return func(name string) error {
			f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|flags, 0o644)
			if err == nil {
				return f.Close()
			}
			if errors.Is(err, excused) {
				return unix.Access(name, unix.F_OK)
			}
			return err
		}
	}
	look := func(name string) error {
		if target, err := os.Readlink(name); err == nil {
			return fmt.Errorf("%s is a link to %s", name, target)
		}
		return nil
	}
	calls := []func(string) error{create(0, nil), look, create(unix.O_NOFOLLOW, nil), create(unix.O_EXCL, unix.EEXIST)}
	for i := range 80 {
		var group sync.WaitGroup
		for _, call := range []func(string) error{calls[i/4%4], calls[i%4]} {
			group.Go(func() {
				if err := call(fmt.Sprint(root, "/", i)); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
	}
}

func TestNoDetourWhereLinksAreNotFollowed(t *testing.T) {
	needRoot(t)
	needTools(t, "unshare", "mount", "setpriv")
	root := mountAs(t, startCluster(t), "alice", mount.Options{})
	run(t, root, "mkdir -m 1777 d")
	crowded(t, root+"/d")
	run(t, root, `setpriv --reuid 1000 --regid 1000 --clear-groups sh -euc 'for i in $(seq 30); do : >d/sticky$i; done'`)
	forbid := "mount -o remount,bind,nosymfollow " + root
	if exec.Command("unshare", "-m", "sh", "-c", forbid).Run() != nil {
		t.Skip("no mount can be made nosymfollow here")
	}
	run(t, root, `unshare -m sh -euc '`+forbid+`; for i in $(seq 30); do : >d/$i; done'`)
}

// wantFoundAfter has a thread die while it asks for a missing name, as end
// arranges. Then bob makes the name, and a later call with the dead thread's ID
// must find it.
func wantFoundAfter(t *testing.T, end func(path string) (found func() bool)) {
	cluster := startCluster(t)
	root, bob := mountAs(t, cluster, "alice", mount.Options{}), cluster.Client("bob")
	crowded(t, root)
	for i := range 30 {
		name := fmt.Sprint("/", i)
		found := end(root + name)
		_, err := bob.WriteFile(t.Context(), name, nil)
		check(t, err)
		if !found() {
			t.Errorf("%s was saved, and a later call did not find it", name)
		}
	}
}

func TestDetourDiesWithItsThread(t *testing.T) {
	needRoot(t)
	needTools(t, "unshare")
	if os.Getpid() != 1 { // IDs may be chosen only in a namespace of our own
		alone := []string{"--pid", "--fork", "--mount-proc"}
		if exec.Command("unshare", append(alone, "true")...).Run() != nil {
			t.Skip("no PID namespace can be made here")
		}
		if out, err := exec.Command("unshare", append(alone, os.Args[0], "-test.run=^"+t.Name()+"$")...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	wantFoundAfter(t, func(path string) func() bool {
		victim := exec.Command("sh", "-c", `while :; do true >"$0/f"; done`, path)
		check(t, victim.Start())
		time.Sleep(50 * time.Millisecond)
		check(t, victim.Process.Kill())
		_ = victim.Wait()
		return func() bool {
			const heir = `echo $(($1 - 1)) >/proc/sys/kernel/ns_last_pid; (test -e "$0"); exit`
			return exec.Command("sh", "-c", heir, path, fmt.Sprint(victim.Process.Pid)).Run() == nil
		}
	})
}

// As a program of its own, this has its first thread ask for a name until
// another calls exec, which ends the first and takes its ID.
func init() {
	path := os.Getenv("FORKGUARD_EXEC_OVER")
	if path == "" {
		return
	}
	time.AfterFunc(100*time.Millisecond, func() {
		panic(unix.Exec("/bin/sh", []string{"sh", "-c", `echo; read _; test -e "$0"`, path}, nil))
	})
	for {
		_, _ = os.Create(path + "/f")
	}
}

func TestDetourDoesNotOutliveAnExec(t *testing.T) {
	wantFoundAfter(t, func(path string) func() bool {
		cmd := exec.Command(os.Args[0])
		cmd.Env = append(os.Environ(), "FORKGUARD_EXEC_OVER="+path)
		in, errIn := cmd.StdinPipe()
		out, errOut := cmd.StdoutPipe()
		check(t, errors.Join(errIn, errOut, cmd.Start()))
		_, err := out.Read(make([]byte, 1))
		check(t, err)
		return func() bool { return errors.Join(in.Close(), cmd.Wait()) == nil }
	})
}

// A path may hold 40 links, and detours may take only one of them.
func TestALongChainOfLinksInACrowd(t *testing.T) {
	cluster := startCluster(t)
	root, bob := mountAs(t, cluster, "alice", mount.Options{}), cluster.Client("bob")
	crowded(t, root)
	for round := range 5 {
		run(t, root, ": >"+longChain(t, bob, round))
	}
}

// The same holds if the crowd pauses and gathers again in the middle of the walk.
func TestALongChainOfLinksInACrowdThatStalls(t *testing.T) {
	cluster := startCluster(t)
	root, bob := mountAs(t, cluster, "alice", mount.Options{}), cluster.Client("bob")
	crowded(t, root)
	for round := range 5 {
		first := longChain(t, bob, round)
		opened := make(chan error, 1)
		go func() { opened <- os.WriteFile(root+"/"+first, nil, 0o644) }()
		time.Sleep(time.Duration(round) * 10 * time.Millisecond)
		cluster.Stop(0)
		time.Sleep(200 * time.Millisecond)
		cluster.Restart(0)
		check(t, <-opened)
	}
}

// longChain makes 39 symlinks that lead to a missing name, and returns the first.
func longChain(t *testing.T, c *client.Client, round int) string {
	var chain []client.Change
	for i := range 39 {
		chain = append(chain, client.Symlink(fmt.Sprint("/", round, "-", i), fmt.Sprint(round, "-", i+1), client.Attr{}))
	}
	_, err := c.Apply(t.Context(), chain...)
	check(t, err)
	return fmt.Sprint(round, "-0")
}
