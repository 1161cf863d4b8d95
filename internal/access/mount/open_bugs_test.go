//go:build linux

package mount

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount/kernel"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

func TestAnOrphanThatIsOlderThanTheLockIsFencedWhereLinuxTellsOfNoForks(t *testing.T) {
	openbug.Expect(t)
	if !newLockBench(t).fencesWorker(startOrphan + `; echo; read -r _; echo $worker`) {
		openbug.Shown(t, "no lock fences the holder's worker")
	}
}

// The bench's requests come from no thread, so this one is, byte for byte, that for an append.
func TestAWriteWithNoAppendAtAFormerEndGoesThereWhereItsCallCannotBeSeen(t *testing.T) {
	openbug.Expect(t)
	b := newLockBench(t)
	in := b.openToWrite(b.file)
	in.Flags = syscall.O_APPEND
	_, err := b.cluster.Client("bob").WriteFile(t.Context(), "/lock", []byte("theirs;"))
	b.check(err)
	b.write(in, "second;")
	b.check(b.fs.flush(t.Context(), b.file))
	got, _, err := b.cluster.Client("bob").ReadFile(t.Context(), "/lock")
	b.check(err)
	if string(got) != "second;" {
		openbug.Shown(t, "the file holds %q", got)
	}
}

// The bench's requests come from no thread, so these two are, byte for byte, those of two calls.
func TestAnAppendThatComesInPartsStaysWholeWhereItsCallCannotBeSeen(t *testing.T) {
	openbug.Expect(t)
	b := newLockBench(t)
	in := b.openToWrite(b.file)
	in.Flags = syscall.O_APPEND
	b.write(in, strings.Repeat("r", os.Getpagesize()))
	b.check(b.fs.flush(t.Context(), b.file)) // as the timer may
	saved, err := b.cluster.Client("bob").Stat(t.Context(), "/lock")
	b.check(err)
	in.Offset = uint64(os.Getpagesize())
	b.write(in, "the rest of the call")
	if saved.Size == int64(os.Getpagesize()) {
		openbug.Shown(t, "the first part was saved alone")
	}
}

// The lookup is that of a stat. The second open is, byte for byte, one that has made it.
func TestAFileThatIsReachedWithNoLookupIsFreshJustAfterAnotherCallsLookup(t *testing.T) {
	openbug.Expect(t)
	b := newLockBench(t)
	b.open()
	b.walkTo("lock")
	b.saveAsBob("/lock", "newer")
	b.file.hiddenLookup = time.Now() // however long that save has taken
	b.open()
	if b.fs.infoOf(b.file).Size == 0 {
		openbug.Shown(t, "the open shows the old version")
	}
}

// The bench's requests come from no thread, so this one is, byte for byte, that for a write at an offset.
func TestAWriteWithTheFlagToAppendGoesToTheEndWhereItsCallCannotBeSeen(t *testing.T) {
	openbug.Expect(t)
	b := newLockBench(t)
	in := b.openToWrite(b.file)
	b.saveAsBob("/lock", "theirs;")
	b.write(in, "second;")
	b.check(b.fs.flush(t.Context(), b.file))
	got, _, err := b.cluster.Client("bob").ReadFile(t.Context(), "/lock")
	b.check(err)
	if string(got) != "theirs;second;" {
		openbug.Shown(t, "the file holds %q", got)
	}
}

// The worker's ancestors have each taken a lock, and started the next. None has the lock of this test.
func TestAStrangersLockDoesNotFenceTheDescendantOfManyHolders(t *testing.T) {
	openbug.Expect(t)
	b := newLockBench(t)
	b.needRoomForMarks()
	job := exec.Command("sh", "-c", nextRound, nextRound)
	in, err := job.StdinPipe()
	b.check(err)
	out, err := job.StdoutPipe()
	b.check(err)
	b.check(job.Start())
	defer job.Wait()
	defer in.Close()
	var worker uint32
	for range 100 {
		_, err := fmt.Fscanln(out, &worker)
		b.check(err)
		kernel.Mark(worker) // as taking a lock does
		fmt.Fprintln(in)
	}
	if b.fencesWorker(fmt.Sprint(`echo; read -r _; echo `, worker)) {
		openbug.Shown(t, "a stranger's lock fences the job")
	}
}

// nextRound is a script that prints its process's ID, reads a line, and then starts itself again.
const nextRound = `echo $$ && read -r _ && sh -c "$0" "$0"; true`

// The bench's requests come from no thread, so this lookup is, byte for byte, that of a reader.
func TestAStaleViewHidesNoFileFromAWriterWhoseCallCannotBeSeen(t *testing.T) {
	openbug.Expect(t)
	b := newStaleBench(t)
	b.walkTo("new")
	b.saveAsBob("/new", "text")
	if b.walkTo("new") == 0 {
		openbug.Shown(t, "the open would fail with ENOENT")
	}
}

// The kernel refuses to open a directory for writing, and sends no request but the lookup.
func TestAStaleViewShowsAWriterNoDirectoryThatAFileHasReplaced(t *testing.T) {
	openbug.Expect(t)
	b := newStaleBench(t)
	b.applyAsBob(client.Mkdir("/new", client.Attr{}))
	b.walkTo("new")
	b.applyAsBob(client.Rmdir("/new"))
	b.saveAsBob("/new", "text")
	if b.fs.infoOf(b.fs.nodes[b.walkTo("new")]).IsDir() {
		openbug.Shown(t, "the open would fail with EISDIR")
	}
}
