//go:build linux

package mount_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// twoMounts returns alice's and bob's mounts of one file system.
func twoMounts(t *testing.T, alice, bob mount.Options) (a, b string) {
	cluster := startCluster(t)
	return mountAs(t, cluster, "alice", alice), mountAs(t, cluster, "bob", bob)
}

func TestCloseToOpen(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	// Each step is looked at from b before it is made, to fill every cache.
	for _, step := range []func() error{
		func() error { return os.MkdirAll(a+"/top/d/e", 0o755) },
		func() error { return os.WriteFile(a+"/top/d/e/f", []byte("one"), 0o644) },
		func() error { return os.WriteFile(a+"/top/d/e/f", []byte("two"), 0o644) },
		func() error { return os.Truncate(a+"/top/d/e/f", 1) },
		func() error { return os.Chmod(a+"/top/d/e/f", 0o600) },
		func() error { return os.Chmod(a+"/top/d", 0o700) },
		func() error { return unix.Setxattr(a+"/top/d", "user.x", []byte("y"), 0) },
		func() error { return os.Rename(a+"/top/d", a+"/top/old") },
		func() error { return os.Symlink("old", a+"/top/d") },
		func() error { return errors.Join(os.Remove(a+"/top/d"), os.MkdirAll(a+"/top/d/e", 0o755)) },
		func() error { return errors.Join(os.RemoveAll(a+"/top/d"), os.Symlink("old", a+"/top/d")) },
		func() error { return os.RemoveAll(a + "/top/old") },
	} {
		check(t, step())
		look := func(root string) string {
			data, err := os.ReadFile(root + "/top/d/e/f")
			text, _ := describe(root + "/top/d")
			return fmt.Sprintln(string(data), errors.Unwrap(err), text, describeTree(root+"/top"))
		}
		if got, want := look(b), look(a); got != want {
			t.Fatalf("bob sees\n%s\nalice sees\n%s", got, want)
		}
	}
}

func protectKeys(t *testing.T, admin *client.Client, writers ...string) {
	_, err := admin.Apply(t.Context(), client.Mkdir("/keys", client.Attr{}))
	check(t, err)
	check(t, admin.SetRule(t.Context(), client.Rule{Path: "/keys", Writers: writers, Protected: true}))
}

func TestAHostileWriterStallsNoMountThatKeepsOutOfItsDirectory(t *testing.T) {
	cluster := startCluster(t)
	protectKeys(t, cluster.Client("alice"), "carol")
	open := cluster.Squat("carol")
	root := mountAs(t, cluster, "bob", modes["stale"])
	if run(t, root, "mkdir src; echo text >src/f; ls -l . src"); !open() {
		t.Error("it waited for the turn to lapse")
	}
}

func TestAFirstVisitToAProtectedDirectoryThatHasJustChanged(t *testing.T) {
	cluster := startCluster(t)
	alice := cluster.Client("alice")
	protectKeys(t, alice, "alice")
	root := mountAs(t, cluster, "bob", mount.Options{Stale: 2 * time.Second})
	run(t, root, "ls")
	_, err := alice.WriteFile(t.Context(), "/keys/f", []byte("text"))
	check(t, err)
	wantFile(t, root+"/keys/f", "text")
}

func TestSmallFileIsOneUpdate(t *testing.T) {
	cluster := startCluster(t)
	dir, c := mountAs(t, cluster, "alice", mount.Options{}), cluster.Client("bob")
	for flags, want := range map[int]uint32{os.O_TRUNC: 1, os.O_EXCL: 2} {
		name := fmt.Sprint("/", flags)
		f := open(t, dir+name, os.O_WRONLY|os.O_CREATE|flags)
		_, err := f.WriteString("text")
		check(t, errors.Join(err, f.Chmod(0o600), f.Sync(), f.Close()))
		info, err := c.Stat(t.Context(), name)
		check(t, err)
		// The ID names the update that made the entry, and Version the last one.
		// A seal may come between two, but one update is exactly one.
		if got := format.Stamp(info.Version).Counter() - format.Stamp(info.ID).Counter() + 1; got != want && got != 2*want-1 {
			t.Errorf("with flags %#x the file took %d updates, want %d", flags, got, want)
		}
	}
}

func TestInodeNumbersAreStable(t *testing.T) {
	for mode, options := range modes {
		t.Run(mode, func(t *testing.T) {
			a, b := twoMounts(t, options, mount.Options{})
			f := open(t, a+"/f", os.O_WRONLY|os.O_CREATE)
			first, err := f.Stat()
			check(t, errors.Join(err, f.Close(), os.Rename(a+"/f", a+"/g"), fsync(a)))
			write(t, b+"/g", "new")
			for _, path := range []string{a + "/g", b + "/g"} {
				now, err := os.Stat(path)
				check(t, err)
				if got, want := now.Sys().(*syscall.Stat_t).Ino, first.Sys().(*syscall.Stat_t).Ino; got != want {
					t.Errorf("%s is inode %d, but was %d", path, got, want)
				}
			}
		})
	}
}

func TestExclusiveCreateHasOneWinner(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{Stale: time.Minute})
	for round := range 50 {
		var winners atomic.Int32
		var group sync.WaitGroup
		for _, dir := range []string{a, b, a, b} {
			group.Go(func() {
				f, err := os.OpenFile(fmt.Sprint(dir, "/", round), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
				if err == nil {
					winners.Add(1)
					f.Close()
				} else if !errors.Is(err, os.ErrExist) {
					t.Error(err)
				}
			})
		}
		if group.Wait(); winners.Load() != 1 {
			t.Fatalf("%d winners", winners.Load())
		}
	}
}

func TestOpenFileOutlivesItsName(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	old := strings.Repeat("old ", 100_000)
	for name, test := range map[string]struct {
		meanwhile func(dir string) error
		endsAt    string
	}{
		"renamed":     {func(dir string) error { return os.Rename(dir+"/d/f", dir+"/d/g") }, "/d/g"},
		"moved":       {func(dir string) error { return os.Rename(dir+"/d/f", dir+"/e/f") }, "/e/f"},
		"dir renamed": {func(dir string) error { return os.Rename(dir+"/d", dir+"/e/d") }, "/e/d/f"},
		"removed":     {func(dir string) error { return os.Remove(dir + "/d/f") }, ""},
	} {
		for who, root := range map[string]string{"here": a, "elsewhere": b} {
			t.Run(name+" "+who, func(t *testing.T) {
				dir := "/" + name + who
				check(t, errors.Join(os.MkdirAll(a+dir+"/d", 0o755), os.Mkdir(a+dir+"/e", 0o755)))
				write(t, b+dir+"/d/f", old)
				f := open(t, a+dir+"/d/f", os.O_RDWR)
				check(t, test.meanwhile(root+dir))
				wantNothing(t, a+dir+"/d/f")
				if data, err := io.ReadAll(f); string(data) != old {
					t.Fatalf("read %d bytes: %v", len(data), err)
				}
				_, err := f.WriteString("more")
				check(t, errors.Join(err, f.Close()))
				wantNothing(t, b+dir+"/d/f")
				if test.endsAt != "" {
					wantFile(t, b+dir+test.endsAt, old+"more")
				}
			})
		}
	}
}

func TestVersionsNeverMix(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	const size = 1 << 20
	write(t, a+"/f", strings.Repeat("0", size))
	reader, first, second := open(t, b+"/f", os.O_RDONLY), open(t, a+"/f", os.O_WRONLY), open(t, b+"/f", os.O_WRONLY)
	_, errA := first.WriteAt([]byte("a"), 0)
	_, errB := second.WriteAt([]byte("b"), size-1)
	check(t, errors.Join(errA, errB, second.Close(), first.Close()))
	wantFile(t, a+"/f", "a"+strings.Repeat("0", size-1))
	wantFile(t, b+"/f", "a"+strings.Repeat("0", size-1))
	// The reader shared the second writer's file, and keeps it.
	if data, _ := io.ReadAll(reader); string(data) != strings.Repeat("0", size-1)+"b" {
		t.Error("an open file changed under its reader")
	}
}

func TestTouchDoesNotEmptyARivalsFile(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	f := open(t, a+"/f", os.O_WRONLY|os.O_CREATE)
	write(t, b+"/f", "bob's")
	check(t, f.Close())
	wantFile(t, a+"/f", "bob's")
}

// A writer updates data in three ways, and then a flag. Whoever has seen the
// flag must see all three, however much the kernel and the mount have cached.
func TestWritersOrderHoldsThroughCaches(t *testing.T) {
	for mode, options := range modes {
		t.Run(mode, func(t *testing.T) {
			a, b := twoMounts(t, options, options)
			check(t, errors.Join(os.Mkdir(a+"/data", 0o755), os.Mkdir(a+"/flag", 0o755)))
			var stop atomic.Bool
			var writer sync.WaitGroup
			defer writer.Wait()
			defer stop.Store(true)
			writer.Go(func() {
				for i := 1; !stop.Load(); i++ {
					number := []byte(fmt.Sprintf("%08d", i))
					if err := errors.Join(
						os.WriteFile(a+"/data/number", number, 0o644), os.WriteFile(a+"/data/size", make([]byte, i), 0o644),
						os.Mkdir(fmt.Sprint(a, "/data/", i), 0o755), os.WriteFile(a+"/flag/number", number, 0o644),
					); err != nil {
						t.Error(err)
					}
					time.Sleep(20 * time.Millisecond)
				}
			})
			number := func(path string) int {
				data, _ := os.ReadFile(path)
				n, _ := strconv.Atoi(string(data))
				return n
			}
			for seen, changes := 0, 0; changes < 6 && !t.Failed(); {
				for i := range 30 {
					os.Stat(fmt.Sprint(b, "/data/", seen+i)) // misses, to be cached
				}
				flag := number(b + "/flag/number")
				if flag == 0 {
					continue
				}
				size, err := os.Stat(b + "/data/size")
				check(t, err)
				_, err = os.Stat(fmt.Sprint(b, "/data/", flag))
				if data := number(b + "/data/number"); flag < seen || data < flag || size.Size() < int64(flag) || err != nil {
					t.Fatalf("flag %d after %d, but number %d, size %d, directory: %v", flag, seen, data, size.Size(), err)
				}
				if flag > seen {
					seen, changes = flag, changes+1
				}
			}
		})
	}
}

// A call is a read of a file, or a write if value is set. Missing files read as "".
type call struct{ file, value string }

var registers = porcupine.Model{
	Partition: func(history []porcupine.Operation) (parts [][]porcupine.Operation) {
		byFile := map[string][]porcupine.Operation{}
		for _, op := range history {
			byFile[op.Input.(call).file] = append(byFile[op.Input.(call).file], op)
		}
		for _, part := range byFile {
			parts = append(parts, part)
		}
		return parts
	},
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		if value := input.(call).value; value != "" {
			return true, value
		}
		return output == state, state
	},
}

// checkLinearizable reads and replaces a few files through several mounts while
// during runs, and checks that the calls have one order that respects time.
func checkLinearizable(t *testing.T, mounts []string, during func()) {
	choices := seeded.Rand(t)
	check(t, os.MkdirAll(mounts[0]+"/a/b", 0o755))
	var (
		stop    atomic.Bool
		workers sync.WaitGroup
		mu      sync.Mutex
		history []porcupine.Operation
		start   = time.Now()
	)
	for worker := range 2 * len(mounts) {
		workers.Go(func() {
			dir := mounts[worker%len(mounts)] + "/a/b/"
			for i := 0; i < 30 || !stop.Load(); i++ {
				op := porcupine.Operation{ClientId: worker, Call: int64(time.Since(start))}
				in, temp := call{file: fmt.Sprint(choices.IntN(3))}, fmt.Sprint(dir, "temp", worker)
				var err error
				if choices.IntN(3) == 0 {
					in.value = fmt.Sprint(worker, "-", i)
					err = errors.Join(os.WriteFile(temp, []byte(in.value), 0o644), os.Rename(temp, dir+in.file))
				} else {
					var data []byte
					if data, err = os.ReadFile(dir + in.file); errors.Is(err, os.ErrNotExist) {
						err = nil
					}
					op.Output = string(data)
				}
				if err != nil {
					t.Error(err)
					return
				}
				op.Input, op.Return = in, int64(time.Since(start))
				mu.Lock()
				history = append(history, op)
				mu.Unlock()
			}
		})
	}
	func() {
		defer workers.Wait()
		defer stop.Store(true)
		during()
	}()
	if !porcupine.CheckOperations(registers, history) {
		t.Error("the history is not linearizable")
	}
	t.Logf("checked %d calls", len(history))
}

func TestLinearizable(t *testing.T) {
	cluster := startCluster(t)
	var mounts []string
	for _, user := range []string{"alice", "bob", "carol"} {
		mounts = append(mounts, mountAs(t, cluster, user, mount.Options{}))
	}
	checkLinearizable(t, mounts, func() { time.Sleep(2 * time.Second) })
}

func TestCloseReportsAFileThatWasNotSaved(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	check(t, os.Mkdir(a+"/d", 0o755))
	f := open(t, a+"/d/f", os.O_WRONLY|os.O_CREATE)
	_, err := f.WriteString("text")
	check(t, errors.Join(err, os.Remove(b+"/d")))
	wantErr(t, f.Sync(), syscall.ENOENT)
	wantErr(t, f.Close(), syscall.ENOENT)
	check(t, os.Mkdir(b+"/d", 0o755))
	wantNothing(t, a+"/d/f")
}

func TestCreateInARemovedDirectoryFailsAtOnce(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	check(t, errors.Join(os.Mkdir(a+"/d", 0o755), os.Remove(b+"/d")))
	_, err := os.Create(a + "/d/f") // the kernel still remembers d
	wantErr(t, err, syscall.ENOENT)
}

func TestWritebackReportsARefusalAtClose(t *testing.T) {
	a, b := twoMounts(t, mount.Options{Stale: time.Minute, Writeback: true}, mount.Options{})
	write(t, a+"/original", "text")
	check(t, errors.Join(os.Mkdir(a+"/d", 0o755), fsync(a)))
	// Alice copies into a directory that is gone.
	f := open(t, a+"/d/copy", os.O_WRONLY|os.O_CREATE)
	check(t, os.Remove(b+"/d"))
	_, err := f.WriteString("text")
	check(t, err)
	wantErr(t, f.Close(), syscall.ENOENT)
	wantFile(t, b+"/original", "text")
	write(t, a+"/later", "works")
	check(t, fsync(a+"/later"))
	wantFile(t, b+"/later", "works")
}

func TestOneHashRevalidatesATree(t *testing.T) {
	cluster := startCluster(t)
	changes := []client.Change{client.Mkdir("/tree", client.Attr{})}
	for i := range 40 {
		changes = append(changes, client.Mkdir(fmt.Sprint("/tree/", i), client.Attr{}), client.Mkdir(fmt.Sprint("/tree/", i, "/d"), client.Attr{}))
	}
	_, err := cluster.Client("bob").Apply(t.Context(), changes...) // A mount need not load a tree that it has made.
	check(t, err)
	dir, traffic := mountMetered(t, cluster, "alice", mount.Options{Stale: 200 * time.Millisecond})
	cost := func() int {
		time.Sleep(300 * time.Millisecond)
		_, before := traffic()
		describeTree(dir + "/tree")
		wantNothing(t, dir+"/tree/7/d/missing")
		_, after := traffic()
		return after - before
	}
	if loading, checking := cost(), cost(); checking > loading/4 {
		t.Errorf("loading the tree took %d bytes, and checking it %d", loading, checking)
	}
}

func TestMmap(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/f", "before")
	f := open(t, a+"/f", os.O_RDWR)
	memory, err := unix.Mmap(int(f.Fd()), 0, 6, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, errors.Join(err, f.Close()))
	defer unix.Munmap(memory)
	copy(memory, "after!")
	check(t, unix.Msync(memory, unix.MS_SYNC))
	wantFile(t, b+"/f", "after!")
}

func TestHugeSparseFile(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	const far = 100 << 30
	f := open(t, a+"/f", os.O_WRONLY|os.O_CREATE)
	_, errFar := f.WriteAt([]byte("far"), far)
	errSync := f.Sync()
	_, errNear := f.WriteAt([]byte("near"), 1)
	check(t, errors.Join(errFar, errSync, errNear, f.Close()))
	for off, want := range map[int64]string{0: "\x00near\x00", far / 2: "\x00", far - 1: "\x00far"} {
		got := make([]byte, len(want))
		if _, err := open(t, b+"/f", os.O_RDONLY).ReadAt(got, off); string(got) != want {
			t.Errorf("at %d: %q, %v", off, got, err)
		}
	}
}

func TestSpecialFilesAndWhatIsMissing(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	check(t, unix.Mkfifo(a+"/fifo", 0o644))
	if info, err := os.Stat(b + "/fifo"); err != nil || info.Mode().Type() != os.ModeNamedPipe {
		t.Errorf("a FIFO shows as %v, %v", info, err)
	}
	if n, err := unix.Listxattr(b+"/fifo", nil); n != 0 || err != nil {
		t.Errorf("the mount's own attributes show: %d, %v", n, err)
	}
	write(t, a+"/f", "")
	wantErr(t, unix.Renameat2(unix.AT_FDCWD, a+"/f", unix.AT_FDCWD, a+"/fifo", unix.RENAME_EXCHANGE), syscall.EINVAL)
	_, err := unix.Open(a, unix.O_TMPFILE|unix.O_RDWR, 0o644)
	wantErr(t, err, syscall.EOPNOTSUPP)
	check(t, unix.Flock(int(open(t, a+"/f", os.O_RDONLY).Fd()), unix.LOCK_EX))
	write(t, a+"/f", "the lock outlasts a save")
	wantErr(t, unix.Flock(int(open(t, a+"/f", os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB), syscall.EWOULDBLOCK)
}

func TestADirectoryThatComesAndGoesIsNeverStale(t *testing.T) {
	cluster := startCluster(t)
	root, bob := mountAs(t, cluster, "alice", mount.Options{}), cluster.Client("bob")
	var racing sync.WaitGroup
	defer racing.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	racing.Go(func() {
		for ctx.Err() == nil {
			bob.Apply(ctx, client.Mkdir("/a", client.Attr{}))
			bob.Apply(ctx, client.RemoveAll("/a"))
		}
	})
	for range 200 {
		_, stat := os.Stat(root + "/a/b")
		for _, err := range []error{stat, os.Mkdir(root+"/a/b", 0o755), os.WriteFile(root+"/a/file", nil, 0o644)} {
			if err != nil && !os.IsNotExist(err) && !os.IsExist(err) {
				t.Fatal(err)
			}
		}
	}
}
