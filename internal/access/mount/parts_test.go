//go:build linux

package mount_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
)

// The kernel sends each of these calls in several requests, and does not say which is the last.
func TestAppendsThatComeInPartsReplaceNoBytesOfAnotherMachine(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	const records, size = 10, 3000
	inOneBuffer := func(fd int) (int, error) { return unix.Write(fd, bytes.Repeat([]byte("r"), size)) }
	inManyBuffers := func(fd int) (int, error) {
		return unix.Writev(fd, slices.Repeat([][]byte{bytes.Repeat([]byte("r"), 10)}, size/10))
	}
	for name, c := range map[string]struct {
		flags int
		write func(fd int) (int, error)
	}{
		"fcntl":       {0, inOneBuffer},
		"writev":      {os.O_APPEND, inManyBuffers},
		"sync fcntl":  {os.O_SYNC, inOneBuffer},
		"sync writev": {os.O_APPEND | os.O_SYNC, inManyBuffers},
	} {
		t.Run(name, func(t *testing.T) {
			write(t, a+"/"+name, "")
			open(t, a+"/"+name, os.O_RDONLY) // While a file has a reader, every append is saved at once.
			log := open(t, a+"/"+name, os.O_WRONLY|c.flags)
			_, err := unix.FcntlInt(log.Fd(), unix.F_SETFL, unix.O_APPEND)
			check(t, err)
			theirs := make(chan error, records)
			go func() {
				for range records {
					theirs <- appendTo(b+"/"+name, "theirs;")
				}
			}()
			for range records {
				_, err := c.write(int(log.Fd()))
				check(t, errors.Join(err, <-theirs))
			}
			check(t, log.Close())
			got, err := os.ReadFile(b + "/" + name)
			check(t, err)
			if rest := strings.ReplaceAll(string(got), "theirs;", ""); rest != strings.Repeat("r", records*size) || len(got)-len(rest) != records*len("theirs;") {
				t.Errorf("the log has %d bytes of theirs, and %d others", len(got)-len(rest), len(rest))
			}
		})
	}
}

func TestNoVersionEndsWhereAPageCutsAnAppend(t *testing.T) {
	cluster := startCluster(t)
	name := mountAs(t, cluster, "alice", mount.Options{}) + "/log"
	record := strings.Repeat("r", 3000)
	write(t, name, "")
	open(t, name, os.O_RDONLY)
	log := open(t, name, os.O_WRONLY)
	_, err := unix.FcntlInt(log.Fd(), unix.F_SETFL, unix.O_APPEND)
	check(t, err)
	for range 2 {
		_, err := log.WriteString(record)
		check(t, err)
	}
	check(t, log.Close())
	wantFile(t, name, record+record)
	check(t, cluster.Client("bob").Log("/log").Each(t.Context(), func(v client.Version) bool {
		if v.Info != nil && v.Info.Size%int64(len(record)) != 0 {
			t.Errorf("a version has %d bytes", v.Info.Size)
		}
		return true
	}))
}

func TestASynchronousAppendThatTheKernelShortensIsSaved(t *testing.T) {
	needTools(t, "python3")
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	const limit = "resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))"
	for name, call := range map[string]string{
		"limit":  limit + "; n = os.write(f, bytes(5000))",
		"writev": limit + "; n = os.writev(f, [bytes(10)] * 600)",
		"bad-buffer": "m = mmap.mmap(-1, 2 * mmap.PAGESIZE); p = ctypes.addressof(ctypes.c_char.from_buffer(m)); c = ctypes.CDLL(None); " +
			"c.mprotect(ctypes.c_void_p(p + mmap.PAGESIZE), 1, 0); n = c.write(f, ctypes.c_void_p(p), len(m))",
	} {
		t.Run(name, func(t *testing.T) {
			write(t, a+"/"+name, "")
			run(t, a, `python3 -c 'import ctypes, mmap, os, resource, sys
f = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_SYNC)
`+call+`
saved = os.stat(sys.argv[2]).st_size
assert saved == max(n, 0), (saved, n)' `+name+" "+b+"/"+name)
		})
	}
}

// The last of 257 buffers cannot be read, so the call ends after the kernel's first request.
func TestASynchronousAppendOfManyBuffersCountsOnlySavedBytes(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/f", "")
	unreadable, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	check(t, err)
	defer unix.Munmap(unreadable)
	var buffers [][]byte
	for range 256 {
		buffers = append(buffers, make([]byte, 16))
	}
	f := open(t, a+"/f", os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	written, err := unix.Writev(int(f.Fd()), append(buffers, unreadable))
	check(t, err)
	if saved := lstat(t, b+"/f").Size; saved < int64(written) {
		t.Errorf("the call counted %d bytes, and %d are saved", written, saved)
	}
}

func TestNoVersionHoldsAPartOfAnAppendThatWasSubmittedAlone(t *testing.T) {
	cluster := startCluster(t)
	name := mountAs(t, cluster, "alice", mount.Options{}) + "/log"
	record := strings.Repeat("r", 3000)
	write(t, name, "")
	open(t, name, os.O_RDONLY)
	log := open(t, name, os.O_WRONLY)
	for range 3 {
		check(t, submitWrite(t, log, record, 0, unix.RWF_APPEND))
	}
	check(t, log.Close())
	wantFile(t, name, strings.Repeat(record, 3))
	check(t, cluster.Client("bob").Log("/log").Each(t.Context(), func(v client.Version) bool {
		if v.Info != nil && v.Info.Size%int64(len(record)) != 0 {
			t.Errorf("a version has %d bytes", v.Info.Size)
		}
		return true
	}))
}

func TestASynchronousAppendOfManyBuffersThatFailsCountsNoBytes(t *testing.T) {
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/logs")
	log := open(t, mountAs(t, cluster, "bob", mount.Options{})+"/logs/log", os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND|os.O_SYNC)
	setWriters("alice")
	var buffers [][]byte
	for range 257 {
		buffers = append(buffers, make([]byte, 16))
	}
	if written, _ := unix.Writev(int(log.Fd()), buffers); written > 0 {
		t.Errorf("the call counted %d bytes, and none can be saved", written)
	}
}
