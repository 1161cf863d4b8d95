//go:build linux

package mount

import (
	"bufio"
	"fmt"
	"math"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/mounttest"
)

// The bench has no genealogy, like a mount in a container. And its requests come from no
// thread, like those of a program that the mount may not trace.

// startOrphan is a script that starts a worker through a process which ends.
const startOrphan = `worker=$(cat <&3 >/dev/null & echo $!)`

// fencesWorker reports whether a shell's lock fences a process. Its script prints a line when it
// wants the lock, reads one when it has that, and then prints the process's ID.
func (b lockBench) fencesWorker(script string) bool {
	workersInput, endWorker, err := os.Pipe()
	b.check(err)
	defer workersInput.Close()
	defer endWorker.Close()
	holder := exec.Command("sh", "-c", script+`; read -r _`)
	holder.ExtraFiles = []*os.File{workersInput}
	in, err := holder.StdinPipe()
	b.check(err)
	out, err := holder.StdoutPipe()
	b.check(err)
	b.check(holder.Start())
	defer holder.Wait()
	defer in.Close()

	lines := bufio.NewReader(out)
	_, err = lines.ReadString('\n')
	b.check(err)
	lock := &fuse.LkIn{Fh: b.open(), Owner: 1, Lk: fuse.FileLock{End: math.MaxInt64, Typ: syscall.F_WRLCK}}
	lock.Pid = uint32(holder.Process.Pid)
	b.check(b.fs.setLock(b.Context(), b.file, lock, nil))
	fmt.Fprintln(in)
	var worker uint32
	_, err = fmt.Fscanln(lines, &worker)
	b.check(err)
	return len(b.fs.locksOver(b.fs.nodes[fuse.FUSE_ROOT_ID], author{thread: worker})) > 0
}

func (b lockBench) needRoomForMarks() {
	var limit unix.Rlimit
	b.check(unix.Getrlimit(unix.RLIMIT_LOCKS, &limit))
	if limit.Cur < 1<<62 {
		mounttest.CannotRun(b.T, "RLIMIT_LOCKS has been set, and leaves no room for a mark")
	}
}

func TestAnOrphanIsFencedWhereLinuxTellsOfNoForks(t *testing.T) {
	b := newLockBench(t)
	b.needRoomForMarks()
	if !b.fencesWorker(`echo; read -r _; ` + startOrphan + `; echo $worker`) {
		t.Fatal("no lock fences the holder's worker")
	}
}

func TestAppendsOfAFailedCloseAreDroppedWhereItsCallCannotBeSeen(t *testing.T) {
	b := newLockBench(t)
	openLog := func(owner uint64) *fuse.WriteIn {
		in := b.openToWrite(b.file)
		in.Flags = syscall.O_APPEND
		in.LockOwner = owner
		return in
	}
	job := openLog(1)
	daemon := openLog(2)
	retry := openLog(3)
	flush := &fuse.FlushIn{InHeader: job.InHeader, Fh: job.Fh, LockOwner: job.LockOwner}
	b.fs.searchLimit = 0 // so that a save fails while the file is away
	b.applyAsBob(client.Mkdir("/dir", client.Attr{}), client.Rename("/lock", "/dir/log"))
	b.write(daemon, "daemon;")
	job.Offset = uint64(daemon.Size)
	b.write(job, "line;")
	if b.fs.Flush(nil, flush).Ok() {
		t.Fatal("the first close has succeeded")
	}

	// The job may not have heard of that, so nothing through its handle may succeed any more.
	b.check(b.file.with(t.Context(), func() error {
		b.fs.searchLimit = searchLimit
		return nil
	}))
	job.Offset += uint64(job.Size)
	_, written := b.fs.Write(nil, job, []byte("line;"))
	synced := b.fs.Fsync(nil, &fuse.FsyncIn{InHeader: job.InHeader, Fh: job.Fh})
	closed := b.fs.Flush(nil, flush)
	if written != fuse.EIO || synced != fuse.EIO || closed != fuse.EIO {
		t.Fatalf("write, fsync and close have ended with %v, %v and %v", written, synced, closed)
	}
	retry.Offset = job.Offset
	b.write(retry, "line;")
	b.wantSaved(retry, "/dir/log", "daemon;line;")
}
