//go:build linux

package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/mount"
)

func TestAnOpenFileKeepsTheExtendedAttributesThatAnotherMachineSets(t *testing.T) {
	t.Parallel()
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
