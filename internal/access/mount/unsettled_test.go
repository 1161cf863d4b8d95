//go:build linux

package mount_test

import (
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
)

// The kernel asks for no size before a read that ends within the size that it has.
func TestAReadThatAsksForNoSizeGetsNoAppendByFlagThatMovesLater(t *testing.T) {
	t.Run("AIO", func(t *testing.T) { readBesideAnAppendByFlag(t, false) })
	t.Run("pwritev2", func(t *testing.T) { readBesideAnAppendByFlag(t, true) })
}

// If the mount can see the flag, it treats the write as any append, and so may save it before the other machine's.
func readBesideAnAppendByFlag(t *testing.T, isFlagVisible bool) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	page := os.Getpagesize()
	for name, c := range map[string]struct {
		writer, reader int
		old, appended  int
		opensLate      bool
	}{
		"write-only":         {writer: os.O_WRONLY, old: 4, appended: 4},
		"writer reads":       {writer: os.O_RDWR, old: 4, appended: 4},
		"reader writes":      {writer: os.O_RDWR, reader: os.O_RDWR, old: 4, appended: 4},
		"to a page's border": {writer: os.O_RDWR, old: 4, appended: page - 4},
		"over pages":         {writer: os.O_RDWR, old: 4, appended: 3 * page},
		"late reader":        {writer: os.O_RDWR, old: page, appended: page, opensLate: true},
	} {
		t.Run(name, func(t *testing.T) {
			old, ours, theirs := strings.Repeat("o", c.old), strings.Repeat("a", c.appended), "Bob."
			write(t, a+"/"+name, old)
			writer := open(t, a+"/"+name, c.writer)
			var reader *os.File
			if !c.opensLate {
				reader = open(t, a+"/"+name, c.reader)
				wantContent(t, reader, old)
			}
			if isFlagVisible {
				check(t, appendByFlag(writer, ours))
			} else {
				check(t, submitWrite(t, writer, ours, 0, unix.RWF_APPEND))
			}
			if c.opensLate {
				reader = open(t, a+"/"+name, c.reader)
			}
			check(t, appendTo(b+"/"+name, theirs))
			got := make([]byte, c.old+c.appended)
			_, err := reader.ReadAt(got, 0)
			check(t, err)
			check(t, writer.Close())
			want := old + theirs + ours
			if isFlagVisible && string(got) == old+ours {
				want = old + ours + theirs
			}
			wantFile(t, b+"/"+name, want)
			if !strings.HasPrefix(want, string(got)) {
				t.Errorf("after the old bytes the reader got %.20q", got[c.old:])
			}
		})
	}
}

// The kernel then keeps that page locked during the write, so the mount cannot wait for it to be dropped.
func TestAnAppendByFlagReturnsThoughItsPageWasEvicted(t *testing.T) {
	name := mountAs(t, startCluster(t), "alice", mount.Options{}) + "/log"
	write(t, name, "old.")
	writer, reader := open(t, name, os.O_RDWR), open(t, name, os.O_RDONLY)
	wantContent(t, reader, "old.")
	check(t, unix.Fadvise(int(reader.Fd()), 0, 0, unix.FADV_DONTNEED))
	check(t, appendByFlag(writer, "new."))
	wantContent(t, reader, "old.new.")
}

func TestAWriterThatReadsItsOwnEndSavesNothingEarly(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/f", "old.")
	writer := open(t, a+"/f", os.O_RDWR)
	writeAt(t, writer, "new.", 4)
	_, err := io.ReadAll(writer)
	check(t, err)
	wantFile(t, b+"/f", "old.")
}

func TestAMappingUndoesNoWriteThatBypassesItsPage(t *testing.T) {
	needTools(t, "python3")
	run(t, mountAs(t, startCluster(t), "alice", mount.Options{}), `python3 -c 'import mmap, os
with open("f", "wb") as f: f.write(bytes(64))
page = mmap.mmap(os.open("f", os.O_RDWR), 64); writer = os.open("f", os.O_WRONLY); done = mmap.mmap(-1, 1)
if not os.fork():
    while not done[0]: page[0] = 1
    os._exit(0)
try:
    while not page[0]: pass
    for i in range(2000):
        text = b"%8d" % i; os.pwrite(writer, text, 8)
        assert page[8:16] == text, (page[8:16], text)
finally: done[0] = 1; os.wait()'`)
}
