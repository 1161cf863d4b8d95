//go:build linux

package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
)

// hotVersion returns contents whose first bytes say which version they are, and so how long.
func hotVersion(number int64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%07d;", number), 1+int(number*389%1500))
}

// hotReaders read a whole file, in ways that do and do not have the kernel ask for its size.
var hotReaders = []func(file, scratch *os.File) ([]byte, error){
	func(file, _ *os.File) ([]byte, error) { return io.ReadAll(file) },
	func(file, scratch *os.File) ([]byte, error) {
		if _, err := scratch.Seek(0, io.SeekStart); err != nil {
			return nil, err
		}
		size, err := unix.Sendfile(int(scratch.Fd()), int(file.Fd()), nil, 1<<20)
		if err != nil {
			return nil, err
		}
		return io.ReadAll(io.NewSectionReader(scratch, 0, int64(size)))
	},
}

func TestAFileThatKeepsChangingAlwaysOpensWholeAndFresh(t *testing.T) {
	saves := map[string]func(*client.Content) []client.Change{
		"in place": func(c *client.Content) []client.Change {
			return []client.Change{client.Write("/d/f", c, client.Attr{})}
		},
		"by rename": func(c *client.Content) []client.Change {
			return []client.Change{client.Write("/d/new", c, client.Attr{}), client.Rename("/d/new", "/d/f")}
		},
		"with its directory": func(c *client.Content) []client.Change {
			return []client.Change{
				client.EnsureDir("/old", client.Attr{}), client.RemoveAll("/old"), client.Rename("/d", "/old"),
				client.Mkdir("/d", client.Attr{}), client.Write("/d/f", c, client.Attr{}),
			}
		},
	}
	for how, changes := range saves {
		for _, readers := range []int{1, 6} {
			t.Run(fmt.Sprint(how, " ", readers), func(t *testing.T) {
				cluster := startCluster(t)
				root, bob := mountAs(t, cluster, "alice", mount.Options{}), cluster.Client("bob")
				check(t, os.Mkdir(root+"/d", 0o755))
				write(t, root+"/d/f", string(hotVersion(0)))
				var saved atomic.Int64
				var done atomic.Bool
				var reading sync.WaitGroup
				defer reading.Wait()
				defer done.Store(true)
				for range readers {
					scratch := open(t, t.TempDir()+"/scratch", os.O_RDWR|os.O_CREATE)
					reading.Go(func() {
						for i := 0; !done.Load() && !t.Failed(); i++ {
							err := readHot(root+"/d/f", saved.Load(), hotReaders[i%len(hotReaders)], scratch)
							// As on a disk, a walk can be in a directory while that is emptied.
							if err != nil && (how != "with its directory" || !errors.Is(err, os.ErrNotExist)) {
								t.Error(err)
							}
						}
					})
				}
				for number := int64(1); number <= 300 && !t.Failed(); number++ {
					content, err := bob.Upload(t.Context(), "/d/f", bytes.NewReader(hotVersion(number)))
					check(t, err)
					_, err = bob.Apply(t.Context(), changes(content)...)
					check(t, err)
					saved.Store(number)
				}
			})
		}
	}
}

func readHot(name string, atLeast int64, read func(file, scratch *os.File) ([]byte, error), scratch *os.File) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	got, err := read(file, scratch)
	if err != nil {
		return err
	}
	var number int64
	fmt.Sscanf(string(got), "%7d", &number)
	if want := hotVersion(number); number < atLeast || !bytes.Equal(got, want) {
		return fmt.Errorf("after version %d, read %d bytes of version %d, which has %d; %d are zero", atLeast, len(got), number, len(want), bytes.Count(got, []byte{0}))
	}
	return nil
}

// No notice lowers the kernel's size, and it ignores a short read if another has come back meanwhile.
func TestAFileThatHasShrunkIsNotPaddedWithZeros(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	small := strings.Repeat("s", 5000)
	for i := range 20 {
		name := fmt.Sprint("/", i)
		write(t, b+name, strings.Repeat("L", 1<<20))
		var file *os.File
		if byLock := i%2 == 0; byLock {
			file = open(t, a+name, os.O_RDONLY)
			write(t, b+name, small)
			check(t, flock(file, unix.LOCK_SH))
		} else {
			pinned := pin(t, a+name)
			write(t, b+name, small)
			file = open(t, pinned, os.O_RDONLY)
		}
		var reading sync.WaitGroup
		for _, offset := range []int64{600_000, 400_000, 200_000, 0, 0} {
			reading.Go(func() {
				got, err := io.ReadAll(io.NewSectionReader(file, offset, 8192))
				if want := small[min(offset, 5000):]; string(got) != want || err != nil {
					t.Errorf("%s at %d reads %d bytes, want %d: %v", name, offset, len(got), len(want), err)
				}
			})
		}
		reading.Wait()
	}
}
