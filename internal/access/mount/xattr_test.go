//go:build linux

package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

func TestAnOpenFileKeepsTheExtendedAttributesThatAnotherMachineSets(t *testing.T) {
	const size = 1 << 20
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	writeText := func(f *os.File) error { _, err := f.WriteString("text"); return err }
	setOwn := func(f *os.File) error { return unix.Fsetxattr(int(f.Fd()), "user.own", []byte("1"), 0) }
	for name, c := range map[string]struct {
		flags  int
		change func(*os.File) error
	}{
		"append":    {os.O_WRONLY | os.O_APPEND, writeText},
		"write":     {os.O_WRONLY, writeText},
		"fsetxattr": {os.O_WRONLY, setOwn},
	} {
		t.Run(name, func(t *testing.T) {
			write(t, a+"/"+name, "")
			check(t, os.Truncate(a+"/"+name, size))
			sparse := open(t, a+"/"+name, c.flags)
			check(t, unix.Setxattr(b+"/"+name, "user.state", []byte("new"), 0))
			check(t, c.change(sparse))
			check(t, sparse.Close())
			_, err := unix.Getxattr(b+"/"+name, "user.state", nil)
			check(t, err)
			if used := lstat(t, b+"/"+name).Blocks * 512; used >= size {
				t.Errorf("the hole is counted: the file uses %d bytes", used)
			}
		})
	}
}

func TestSettingAnAttributeWithNoLookupKeepsAnotherMachines(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	t.Run("pinned", func(t *testing.T) {
		write(t, a+"/pinned", "text")
		pinned := pin(t, a+"/pinned")
		check(t, unix.Setxattr(b+"/pinned", "user.bob", []byte("1"), 0))
		check(t, unix.Setxattr(pinned, "user.alice", []byte("1"), 0))
		_, err := unix.Getxattr(b+"/pinned", "user.bob", nil)
		check(t, err)
	})
	t.Run("moved", func(t *testing.T) {
		write(t, a+"/f", "text")
		f := open(t, a+"/f", os.O_RDONLY)
		check(t, unix.Setxattr(b+"/f", "user.bob", []byte("1"), 0))
		check(t, os.Rename(b+"/f", b+"/moved"))
		check(t, unix.Fsetxattr(int(f.Fd()), "user.alice", []byte("1"), 0))
		for _, name := range []string{"user.alice", "user.bob"} {
			_, err := unix.Getxattr(b+"/moved", name, nil)
			check(t, err)
		}
	})
}

func TestAnAttributeThatIsSavedWithWritesKeepsAnotherMachines(t *testing.T) {
	for name, flags := range map[string]int{"edit": os.O_RDWR, "rewrite": os.O_WRONLY | os.O_TRUNC, "append": os.O_WRONLY | os.O_APPEND, "new": os.O_WRONLY | os.O_CREATE | os.O_TRUNC} {
		t.Run(name, func(t *testing.T) {
			a, b := twoMounts(t, mount.Options{}, mount.Options{})
			if name != "new" {
				write(t, b+"/f", "text")
			}
			file := open(t, a+"/f", flags)
			_, err := file.WriteString("T")
			check(t, err)
			check(t, unix.Fsetxattr(int(file.Fd()), "user.alice", nil, 0))
			if name == "new" {
				write(t, b+"/f", "text")
			}
			check(t, unix.Setxattr(b+"/f", "user.bob", nil, 0))
			check(t, file.Close())
			for _, name := range []string{"user.alice", "user.bob"} {
				if _, err := unix.Getxattr(b+"/f", name, nil); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			}
		})
	}
}
