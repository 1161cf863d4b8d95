//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
)

// crowded keeps threads creating files in dir until the test ends.
func crowded(t *testing.T, dir string) {
	var group sync.WaitGroup
	for thread := range 8 {
		group.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for i := 0; t.Context().Err() == nil; i++ {
				if err := os.WriteFile(fmt.Sprint(dir, "/crowd", thread, "-", i), nil, 0o644); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	t.Cleanup(group.Wait)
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

func TestRacingCreatesInACrowd(t *testing.T) {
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

// A path may hold 40 links.
func TestALongChainOfLinksInACrowd(t *testing.T) {
	cluster := startCluster(t)
	root, bob := mountAs(t, cluster, "alice", mount.Options{}), cluster.Client("bob")
	crowded(t, root)
	for round := range 5 {
		run(t, root, ": >"+longChain(t, bob, round))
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
