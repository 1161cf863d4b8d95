//go:build linux

package mount_test

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// sendable returns how much of a file sendfile gives. It never asks the mount for the size.
func sendable(t *testing.T, f *os.File) int {
	copied := open(t, t.TempDir()+"/copy", os.O_WRONLY|os.O_CREATE)
	sent, err := unix.Sendfile(int(copied.Fd()), int(f.Fd()), new(int64), 1<<20)
	check(t, err)
	return sent
}

// comesTrue reports whether a condition holds within a time.
func comesTrue(limit time.Duration, holds func() bool) bool {
	for began := time.Now(); time.Since(began) < limit; time.Sleep(20 * time.Millisecond) {
		if holds() {
			return true
		}
	}
	return false
}

// appendedElsewhere opens a log, and then has another machine append to it.
func appendedElsewhere(t *testing.T, flags int) (log *os.File, path string) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/log", "first;")
	log = open(t, a+"/log", flags)
	check(t, appendTo(b+"/log", "second;"))
	return log, a + "/log"
}

func TestTheKernelKnowsTheSizeThatFstatHasShown(t *testing.T) {
	log, _ := appendedElsewhere(t, os.O_RDONLY)
	var shown unix.Stat_t
	comesTrue(time.Minute, func() bool {
		check(t, unix.Fstat(int(log.Fd()), &shown))
		return shown.Size == int64(len("first;second;"))
	})
	if sent := sendable(t, log); sent != len("first;second;") {
		t.Errorf("fstat shows %d bytes, and sendfile gives %d", shown.Size, sent)
	}
}

func TestTheKernelKnowsTheSizeOfALogWhoseLookupHasSavedAppends(t *testing.T) {
	log, path := appendedElsewhere(t, os.O_WRONLY|os.O_APPEND)
	_, err := log.WriteString("third;")
	check(t, err)
	fd, err := unix.Open(path, os.O_RDONLY|unix.O_CLOEXEC, 0) // os.Open would call fstat.
	check(t, err)
	reader := os.NewFile(uintptr(fd), path)
	defer reader.Close()
	if sent := sendable(t, reader); sent != len("first;second;third;") {
		t.Errorf("sendfile gives %d bytes", sent)
	}
}

func TestALogThatIsOpenForAppendingGrowsForItsReader(t *testing.T) {
	log, _ := appendedElsewhere(t, os.O_RDWR|os.O_APPEND)
	rest := make([]byte, len("second;"))
	comesTrue(30*time.Second, func() bool {
		_, err := log.ReadAt(rest, int64(len("first;")))
		return err == nil
	})
	if string(rest) != "second;" {
		t.Errorf("read %q after the old end", rest)
	}
}

func TestAnOpenShowsAnotherMachinesAppendWhileAProgramHereAppends(t *testing.T) {
	wantEachAppendAtOpen(t, (*os.File).Name)
}

func TestAnOpenWithNoLookupShowsAnotherMachinesAppendWhileAProgramHereAppends(t *testing.T) {
	wantEachAppendAtOpen(t, func(log *os.File) string { return fmt.Sprint("/proc/self/fd/", log.Fd()) })
}

func wantEachAppendAtOpen(t *testing.T, pathOf func(log *os.File) string) {
	choices := seeded.Rand(t)
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/log", "")
	log := open(t, a+"/log", os.O_WRONLY|os.O_APPEND)
	var appender sync.WaitGroup
	var done atomic.Bool
	defer appender.Wait()
	defer done.Store(true)
	appender.Go(func() {
		for !done.Load() {
			log.WriteString("local;")
			time.Sleep(time.Duration(choices.Int64N(int64(40 * time.Millisecond))))
		}
	})
	for i := range 100 {
		line := fmt.Sprintf("line %d;", i)
		check(t, appendTo(b+"/log", line))
		reader := open(t, pathOf(log), os.O_RDONLY)
		info, err := reader.Stat()
		check(t, err)
		text := make([]byte, info.Size())
		_, err = reader.ReadAt(text, 0)
		check(t, err)
		check(t, reader.Close())
		if !strings.Contains(string(text), line) {
			t.Fatalf("the %d bytes that fstat shows lack %q", len(text), line)
		}
	}
}

func TestAnOpenLogGrowsForSendfileAlone(t *testing.T) {
	log, _ := appendedElsewhere(t, os.O_RDONLY)
	if !comesTrue(10*time.Second, func() bool { return sendable(t, log) > len("first;") }) {
		t.Error("sendfile still stops at the old end")
	}
}

func TestALogStillGrowsForSendfileAfterAQuietSpell(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/log", "first;")
	log := open(t, a+"/log", os.O_RDONLY)
	time.Sleep(9 * time.Second)
	check(t, appendTo(b+"/log", "second;"))
	if !comesTrue(time.Minute, func() bool { return sendable(t, log) > len("first;") }) {
		t.Error("sendfile still stops at the old end")
	}
}
