//go:build linux && (amd64 || arm64)

package mount_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

// An iocb is a request for io_submit.
type iocb struct {
	_                    [3]uint32
	writeFlags           uint32
	operation            uint16
	_                    uint16
	fd                   uint32
	buffer, size, offset uint64
	_                    [2]uint64
}

// submitWrite writes through io_submit, and waits for the outcome.
func submitWrite(t *testing.T, file *os.File, text string, offset uint64, flags uint32) error {
	var queue uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&queue)), 0); errno != 0 {
		cannotRun(t, errno)
	}
	defer unix.Syscall(unix.SYS_IO_DESTROY, queue, 0, 0)
	const pwrite = 1
	data := []byte(text)
	request := &iocb{operation: pwrite, writeFlags: flags, fd: uint32(file.Fd()), size: uint64(len(data)), offset: offset}
	var pinned runtime.Pinner
	defer pinned.Unpin()
	pinned.Pin(&data[0])
	pinned.Pin(request)
	request.buffer = uint64(uintptr(unsafe.Pointer(&data[0])))
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, queue, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		cannotRun(t, errno) // RWF_NOAPPEND came with Linux 6.9.
	}
	var event struct{ _, _, result, _ int64 }
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, queue, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	if event.result < 0 {
		return syscall.Errno(-event.result)
	}
	return nil
}

func TestAnAsynchronousWriteWithNoAppendGoesToItsOffset(t *testing.T) {
	name := mountAs(t, startCluster(t), "alice", mount.Options{}) + "/file"
	write(t, name, "count=0;record;")
	file := open(t, name, os.O_WRONLY|os.O_APPEND)
	check(t, submitWrite(t, file, "count=1", 0, unix.RWF_NOAPPEND))
	check(t, file.Close())
	wantFile(t, name, "count=1;record;")
}

// The kernel gives each of these appends an offset that is no longer the file's size.
func TestAsynchronousAppendsFollowThoseOfAnotherMachine(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/log", "first;")
	file := open(t, a+"/log", os.O_WRONLY|os.O_APPEND)
	want := "first;"
	for range 3 {
		check(t, appendTo(b+"/log", "theirs;"))
		check(t, submitWrite(t, file, "ours;", 0, 0))
		check(t, file.Sync())
		want += "theirs;ours;"
	}
	wantFile(t, b+"/log", want)
}

func TestAnAsynchronousAppendThatFailsCutsNothingOff(t *testing.T) {
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/logs")
	name := mountAs(t, cluster, "bob", mount.Options{}) + "/logs/log"
	write(t, name, "first;")
	file := open(t, name, os.O_WRONLY|os.O_APPEND|os.O_SYNC|syscall.O_DIRECT)
	_, err := cluster.Client("alice").WriteFile(t.Context(), "/logs/log", []byte("first;theirs;"))
	check(t, err)
	setWriters("alice")
	wantErr(t, submitWrite(t, file, "ours;", 0, 0), syscall.EACCES)

	setWriters("alice", "bob")
	check(t, file.Close())
	wantStored(t, cluster, "/logs/log", "first;theirs;")
}

// The kernel's request for this write is, byte for byte, that for an append.
func TestAnAsynchronousWriteWithNoAppendAtAFormerEndReplacesNothing(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/file", "first;")
	file := open(t, a+"/file", os.O_WRONLY|os.O_APPEND)
	check(t, appendTo(b+"/file", "theirs;"))
	check(t, submitWrite(t, file, "second;", uint64(len("first;")), unix.RWF_NOAPPEND))
	check(t, file.Close())

	wantFile(t, a+"/file", "first;theirs;second;")
}

// The kernel takes the size for 0 only when open returns, which may be after further appends.
func TestAppendsOverwriteNothingAfterTheyHaveRacedWithATruncatingOpen(t *testing.T) {
	cluster := startCluster(t)
	name := mountAs(t, cluster, "alice", mount.Options{}) + "/log"
	write(t, name, "")
	log := open(t, name, os.O_WRONLY|os.O_APPEND)
	for range 10 {
		emptied := make(chan error, 1)
		go func() { emptied <- os.WriteFile(name, nil, 0) }()
		var lines strings.Builder
		for i := 0; len(emptied) == 0 && i < 5000; i++ {
			_, err := fmt.Fprintln(io.MultiWriter(log, &lines), i)
			check(t, err)
		}
		check(t, errors.Join(<-emptied, log.Sync()))
		got, _, err := cluster.Client("bob").ReadFile(t.Context(), "/log")
		check(t, err)
		if !strings.HasSuffix(lines.String(), string(got)) {
			t.Fatalf("the log holds %.100q", got)
		}
	}
}

func TestAWriteWithTheFlagToAppendFollowsThoseOfAnotherMachine(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for name, appendOwn := range map[string]func(*os.File) error{
		"pwritev2": func(f *os.File) error {
			_, err := unix.Pwritev2(int(f.Fd()), [][]byte{[]byte("alice;")}, 0, unix.RWF_APPEND)
			return err
		},
		"io_submit": func(f *os.File) error { return submitWrite(t, f, "alice;", 0, unix.RWF_APPEND) },
	} {
		write(t, a+"/"+name, "first;")
		log := open(t, a+"/"+name, os.O_WRONLY)
		check(t, appendTo(b+"/"+name, "bob;"))
		check(t, appendOwn(log))
		check(t, appendOwn(log))
		check(t, log.Close())
		wantFile(t, b+"/"+name, "first;bob;alice;alice;")
	}
}

func TestAWriteThatMayBeAnAppendFailsRatherThanReplaceAnothersBytes(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for name, c := range map[string]struct{ old, theirs string }{
		"empty":     {"", "theirs;"},
		"rewritten": {"first;", "other;theirs;"},
	} {
		write(t, a+"/"+name, c.old)
		log := open(t, a+"/"+name, os.O_WRONLY)
		write(t, b+"/"+name, c.theirs)
		check(t, submitWrite(t, log, "ours;", 0, unix.RWF_APPEND))
		wantErr(t, log.Close(), syscall.EIO)
		wantFile(t, a+"/"+name, c.theirs)
	}

	created := open(t, a+"/new", os.O_WRONLY|os.O_CREATE)
	check(t, appendTo(b+"/new", "theirs;"))
	check(t, submitWrite(t, created, "ours;", 0, unix.RWF_APPEND))
	wantErr(t, created.Close(), syscall.EIO)
	wantFile(t, a+"/new", "theirs;")
}

func TestAWriteAtTheEndThatItsDescriptorKnowsReplacesNoAppendOfAnotherMachine(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/log", "first;")
	log := open(t, a+"/log", os.O_WRONLY)
	check(t, appendTo(b+"/log", "theirs;"))
	await(t, "the log to grow", func() bool {
		info, err := log.Stat()
		return err == nil && info.Size() > int64(len("first;"))
	})
	_, err := log.WriteAt([]byte("ours;"), int64(len("first;")))
	wantErr(t, err, syscall.ESTALE)
	check(t, appendByFlag(log, "ours;"))
	check(t, log.Close())
	wantFile(t, b+"/log", "first;theirs;ours;")
}

func TestAnAppendByFlagUnderALockKeepsAnAppendWithNoLock(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/log", "first;")
	log := open(t, a+"/log", os.O_WRONLY)
	check(t, flock(log, unix.LOCK_EX))
	check(t, appendTo(b+"/log", "theirs;"))
	check(t, appendByFlag(log, "ours;"))
	check(t, log.Close())
	wantFile(t, b+"/log", "first;theirs;ours;")
}

func TestAnAppendByFlagFollowsAnyVersion(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for name, old := range map[string]string{"empty": "", "rewritten": "first;", "longer": "a long first version;"} {
		for _, flags := range []int{os.O_WRONLY, os.O_RDWR} {
			write(t, a+"/"+name, old)
			log := open(t, a+"/"+name, flags)
			write(t, b+"/"+name, "other;theirs;")
			check(t, errors.Join(appendByFlag(log, "ours;"), appendByFlag(log, "more;"), log.Close()))
			wantFile(t, a+"/"+name, "other;theirs;ours;more;")
		}
	}
}

func TestAWriteWithNoAppendFailsRatherThanFollowAnUnseenAppend(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/file", "first;")
	file := open(t, a+"/file", os.O_WRONLY|os.O_APPEND)
	_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("ours;")}, int64(len("first;")), unix.RWF_NOAPPEND)
	if err == unix.EOPNOTSUPP {
		cannotRun(t, err)
	}
	check(t, errors.Join(err, appendTo(b+"/file", "theirs;")))
	wantErr(t, file.Close(), syscall.EIO)
	wantFile(t, a+"/file", "first;theirs;")
}
