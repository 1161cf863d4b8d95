//go:build linux

package mount_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

// pin returns a path that leads to a file's inode with no lookup on its mount, as a bind mount does.
func pin(t *testing.T, path string) string {
	return fmt.Sprint("/proc/self/fd/", open(t, path, unix.O_PATH).Fd())
}

func TestAFileThatIsReachedWithNoLookupShowsItsNewestVersion(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/conf", "first")
	pinned := pin(t, a+"/conf")
	for _, text := range []string{"other", "a longer one", "short"} {
		write(t, b+"/conf", text)
		f := open(t, pinned, os.O_RDONLY)
		copied := open(t, t.TempDir()+"/copy", os.O_RDWR|os.O_CREATE)
		_, err := unix.Sendfile(int(copied.Fd()), int(f.Fd()), nil, 100) // It never asks for the size.
		check(t, err)
		wantContent(t, copied, text)
		check(t, f.Close())
	}

	write(t, b+"/conf", "a=1 b=2")
	edited := open(t, pinned, os.O_WRONLY)
	writeAt(t, edited, "9", 2)
	check(t, edited.Close())
	wantFile(t, b+"/conf", "a=9 b=2")

	write(t, b+"/conf", "c=3 d=4")
	check(t, os.Truncate(pinned, 3))
	wantFile(t, b+"/conf", "c=3")

	write(t, b+"/conf", "the last")
	info, err := os.Stat(pinned)
	check(t, err)
	if info.Size() != int64(len("the last")) {
		t.Fatalf("stat shows %d bytes", info.Size())
	}
}

func TestAnOpenWithNoLookupKeepsTheVersionThatAMappingHasWritten(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	size := 3 * os.Getpagesize()
	write(t, b+"/f", strings.Repeat("o", size))
	pinned := pin(t, a+"/f")
	f := open(t, pinned, os.O_RDWR)
	pages, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	// A fault in Go code could stop the goroutines that serve it, so the kernel writes to the mapping.
	source := t.TempDir() + "/source"
	write(t, source, "A")
	_, err = open(t, source, os.O_RDONLY).Read(pages[size-1:])
	check(t, err)
	write(t, b+"/f", "another version")
	_, err = os.ReadFile(pinned)
	wantErr(t, err, unix.ESTALE)
	kept := make([]byte, size)
	_, err = f.ReadAt(kept, 0)
	check(t, err)
	if string(kept) != strings.Repeat("o", size-1)+"A" {
		t.Fatalf("the refused open has left the mapping's descriptor with %.20q", kept)
	}
	check(t, unix.Munmap(pages))
	wantErr(t, f.Close(), unix.EIO) // The store may as well have come after the other version.
	wantFile(t, b+"/f", "another version")
}

func TestALogThatIsReachedWithNoLookupCanBeEmptiedAfterAnothersAppend(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/log", "first;")
	pinned := pin(t, a+"/log")
	log := open(t, pinned, os.O_RDWR)
	wantContent(t, log, "first;")
	check(t, appendTo(b+"/log", "second;"))
	check(t, os.Truncate(pinned, 0))
	check(t, log.Close())
	wantFile(t, b+"/log", "")
}

func TestAStaleViewEndsWhenAnOpenWithNoLookupShowsALaterWrite(t *testing.T) {
	a, b := twoMounts(t, mount.Options{Stale: 10 * time.Second}, mount.Options{})
	write(t, b+"/data", "1")
	write(t, b+"/flag", "1")
	pinned := pin(t, a+"/flag")
	write(t, b+"/data", "2")
	write(t, b+"/flag", "2")
	wantContent(t, open(t, pinned, os.O_RDWR), "2")
	wantFile(t, a+"/data", "2")
}

func TestATruncationWithNoLookupWorksAfterAnotherMachinesSave(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "first")
	pinned := pin(t, a+"/f")
	wantContent(t, open(t, pinned, os.O_RDWR), "first")
	write(t, b+"/f", "second")
	check(t, os.Truncate(pinned, 3))
	wantFile(t, b+"/f", "sec")
}

func TestAnOpenWithNoLookupLeavesOtherDescriptorsTheirVersion(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "old old")
	pinned := pin(t, a+"/f")
	earlier := open(t, pinned, os.O_RDONLY)
	write(t, b+"/f", "new new")
	_, err := os.ReadFile(pinned)
	wantErr(t, err, unix.ESTALE)
	wantFile(t, a+"/f", "new new")
	wantContent(t, earlier, "old old")
	check(t, earlier.Close())
	wantFile(t, pinned, "new new")
}

func TestALogThatIsOpenCanBeReadWithNoLookup(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/log", "first;")
	pinned := pin(t, a+"/log")
	open(t, pinned, os.O_WRONLY|os.O_APPEND)
	write(t, b+"/log", "anew;")
	wantContent(t, open(t, pinned, os.O_RDONLY), "anew;")
	check(t, appendTo(b+"/log", "more;"))
	wantFile(t, pinned, "anew;more;")
}

// The kernel tells a watcher of no change through another inode, and detaches what is mounted on the old one.
func TestAFileKeepsItsInodeWhenAnotherMachineEditsIt(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "first")
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	check(t, err)
	defer unix.Close(events)
	_, err = unix.InotifyAddWatch(events, a+"/f", unix.IN_ACCESS)
	check(t, err)
	for i := range 20 {
		reader := open(t, a+"/f", os.O_RDONLY)
		text := strings.Repeat(fmt.Sprint(i), 1+i%3*3000)
		write(t, b+"/f", text)
		check(t, reader.Close())
		wantFile(t, a+"/f", text)
		_, err := unix.Read(events, make([]byte, 4096))
		check(t, err)
	}
}
