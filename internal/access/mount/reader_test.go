//go:build linux

package mount_test

import (
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

func TestAReaderOfALogGetsNoBytesThatMoveLater(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for name, c := range map[string]struct{ writer, reader int }{
		"cached reader": {os.O_WRONLY | os.O_APPEND, os.O_RDWR},
		"direct reader": {os.O_WRONLY | os.O_APPEND, os.O_RDWR | os.O_APPEND},
		"cached writer": {os.O_WRONLY, os.O_RDWR},
	} {
		t.Run(name, func(t *testing.T) {
			write(t, b+"/"+name, "first;")
			writer := open(t, a+"/"+name, c.writer)
			_, err := unix.FcntlInt(writer.Fd(), unix.F_SETFL, unix.O_APPEND)
			check(t, err)
			reader := open(t, a+"/"+name, c.reader)
			var got []byte
			readOn := func() {
				more, err := io.ReadAll(reader)
				check(t, err)
				got = append(got, more...)
			}
			readOn()
			check(t, appendTo(b+"/"+name, "bobby;"))
			_, err = writer.WriteString("alice;")
			check(t, err)
			readOn()
			check(t, writer.Close())
			readOn()
			if want := "first;bobby;alice;"; string(got) != want {
				t.Fatalf("the reader got %q, want %q", got, want)
			}
		})
	}
}

func TestAReadThatSavesAppendsEndsAtTheNewEnd(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/log", "")
	writer := open(t, a+"/log", os.O_WRONLY|os.O_APPEND)
	reader := open(t, a+"/log", os.O_RDWR)
	var want string
	for range 5 {
		check(t, appendTo(b+"/log", "a record of Bob's;"))
		_, err := writer.WriteString("alice;")
		check(t, err)
		want += "a record of Bob's;alice;"
		_, err = reader.Stat() // The kernel must not go by this answer.
		check(t, err)
		got := make([]byte, 1000)
		size, err := unix.Pread(int(reader.Fd()), got, 0)
		check(t, err)
		if string(got[:size]) != want {
			t.Fatalf("the reader got %q, want %q", got[:size], want)
		}
	}
}

func TestAFollowedLogThatIsRewrittenIsReadWhole(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/log", "old")
	log := open(t, b+"/log", os.O_RDONLY)
	shown := "old"
	for _, next := range []string{"old, longer", "quite other contents"} {
		write(t, a+"/log", next)
		for buffer := make([]byte, 100); shown != next; time.Sleep(10 * time.Millisecond) {
			size, err := syscall.Pread(int(log.Fd()), buffer, 0)
			if err == syscall.EINTR {
				continue
			}
			check(t, err)
			got := string(buffer[:size])
			if got != shown && got != next {
				t.Fatalf("%q was replaced by %q, and read as %q", shown, next, got)
			}
			shown = got
		}
	}
}
