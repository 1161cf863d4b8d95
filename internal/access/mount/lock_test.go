//go:build linux

package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/lab/cluster"
)

func flock(f *os.File, how int) error {
	for {
		if err := unix.Flock(int(f.Fd()), how); err != unix.EINTR {
			return err
		}
	}
}

// lockRange calls fcntl. A length of 0 reaches to the end of any file.
func lockRange(f *os.File, command int, kind int16, start, length int64) (unix.Flock_t, error) {
	lock := unix.Flock_t{Type: kind, Start: start, Len: length}
	for {
		if err := unix.FcntlFlock(f.Fd(), command, &lock); err != unix.EINTR {
			return lock, err
		}
	}
}

func setRange(f *os.File, kind int16, start, length int64) error {
	_, err := lockRange(f, unix.F_SETLK, kind, start, length)
	return err
}

func wantContent(t *testing.T, f *os.File, want string) {
	t.Helper()
	got, err := io.ReadAll(io.NewSectionReader(f, 0, 1<<20))
	if string(got) != want || err != nil {
		t.Fatalf("the descriptor reads %q, %v; want %q", got, err, want)
	}
}

func writeAt(t *testing.T, f *os.File, text string, offset int64) {
	t.Helper()
	_, err := f.WriteAt([]byte(text), offset)
	check(t, err)
}

func TestFlockHoldsBetweenMachines(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	first := open(t, a+"/lock", os.O_RDONLY|os.O_CREATE)
	second := open(t, b+"/lock", os.O_RDONLY|os.O_CREATE)
	check(t, flock(first, unix.LOCK_EX))
	wantErr(t, flock(second, unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
	check(t, setRange(second, unix.F_RDLCK, 0, 0)) // The two kinds never conflict.

	check(t, os.Rename(a+"/lock", a+"/renamed"))
	wantErr(t, flock(second, unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
	check(t, flock(first, unix.LOCK_SH))
	check(t, flock(second, unix.LOCK_SH|unix.LOCK_NB))
	wantErr(t, flock(second, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	check(t, first.Close())
	check(t, flock(second, unix.LOCK_EX))
}

func TestIncrementsUnderAFlockAddUp(t *testing.T) {
	needTools(t, "flock")
	eachMode(t, func(t *testing.T, a, b string) {
		run(t, a, `mkdir d; echo 0 >d/count; sync .`)
		run(t, "/", `for root in `+a+` `+b+` `+a+`; do
				(for i in $(seq 10); do flock $root/d/lock sh -c 'n=$(cat $0); echo $((n + 1)) >$0' $root/d/count; done) &
				workers="${workers:-} $!"
			done
			for worker in $workers; do wait $worker; done`)
		wantFile(t, b+"/d/count", "30\n")
	})
}

func TestRangeLocksHoldBetweenMachines(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/f", "..........")
	first := open(t, a+"/f", os.O_RDWR)
	second := open(t, b+"/f", os.O_RDWR)
	check(t, setRange(first, unix.F_WRLCK, 0, 6))
	check(t, setRange(second, unix.F_WRLCK, 6, 0))
	wantErr(t, setRange(second, unix.F_RDLCK, 5, 1), unix.EAGAIN)
	check(t, setRange(first, unix.F_UNLCK, 2, 2))
	check(t, setRange(second, unix.F_WRLCK, 2, 2))
	found, err := lockRange(second, unix.F_GETLK, unix.F_RDLCK, 2, 0)
	if err != nil || found.Type != unix.F_WRLCK || found.Start != 4 || found.Len != 2 {
		t.Fatalf("F_GETLK found %+v, %v", found, err)
	}

	// Each writes its own ranges, and neither save undoes the other's.
	writeAt(t, first, "aa", 0)
	writeAt(t, second, "bb", 2)
	writeAt(t, second, "longer", 8)
	writeAt(t, first, "aa", 4)
	check(t, setRange(second, unix.F_UNLCK, 0, 0))
	check(t, open(t, a+"/f", os.O_RDONLY).Close()) // Closing any descriptor releases.
	check(t, setRange(second, unix.F_RDLCK, 0, 0))
	wantContent(t, second, "aabbaa..longer")
}

func TestTakingALockShowsTheNewestData(t *testing.T) {
	for mode, options := range modes {
		t.Run(mode, func(t *testing.T) {
			a, b := twoMounts(t, options, options)
			files := []*os.File{open(t, a+"/f", os.O_RDWR|os.O_CREATE), open(t, b+"/f", os.O_RDWR|os.O_CREATE)}
			last := ""
			for i, text := range []string{"first", "other", "a longer one", "short", ""} {
				f := files[i%2]
				check(t, flock(f, unix.LOCK_EX))
				wantContent(t, f, last)
				writeAt(t, f, text, 0)
				check(t, f.Truncate(int64(len(text))))
				wantContent(t, f, text)
				check(t, flock(f, unix.LOCK_UN))
				last = text
			}
		})
	}
}

func TestLocksOfAnOpenFileDescription(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/f", "")
	first := open(t, a+"/f", os.O_RDWR)
	_, err := lockRange(first, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 0)
	check(t, err)
	for _, root := range []string{a, b} {
		_, err = lockRange(open(t, root+"/f", os.O_RDWR), unix.F_OFD_SETLK, unix.F_RDLCK, 0, 1)
		wantErr(t, err, unix.EAGAIN)
	}
	check(t, first.Close())
	_, err = lockRange(open(t, b+"/f", os.O_RDWR), unix.F_OFD_SETLKW, unix.F_WRLCK, 0, 0)
	check(t, err)
}

func TestARemovedFileCanStillBeLocked(t *testing.T) {
	root := mountAs(t, startCluster(t), "alice", mount.Options{})
	write(t, root+"/f", "")
	files := []*os.File{open(t, root+"/f", os.O_RDWR), open(t, root+"/f", os.O_RDWR)}
	check(t, flock(files[0], unix.LOCK_EX))
	check(t, os.Remove(root+"/f"))
	for i := range 3 {
		holder, next := files[i%2], files[1-i%2]
		wantErr(t, flock(next, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
		check(t, flock(holder, unix.LOCK_UN))
		check(t, flock(next, unix.LOCK_EX|unix.LOCK_NB))
	}
}

func TestASignalEndsTheWaitForALock(t *testing.T) {
	needTools(t, "flock")
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	check(t, flock(open(t, a+"/lock", os.O_RDONLY|os.O_CREATE), unix.LOCK_EX))
	for _, root := range []string{a, b} {
		run(t, root, `flock --timeout 0.2 --conflict-exit-code 7 lock false || test $? = 7`)
	}
}

func TestAHolderThatLostItsLockChangesNothing(t *testing.T) {
	c := startProcesses(t, 1)
	paused := startMount(t, c.Home("alice"))
	a, b := paused.dir, startMount(t, c.Home("bob")).dir
	run(t, b, `printf old >data; printf old >other; touch journal`)
	data := open(t, a+"/data", os.O_RDWR)
	other := open(t, a+"/other", os.O_RDWR)
	check(t, flock(data, unix.LOCK_EX))
	writeAt(t, data, "unsaved", 0)
	writeAt(t, other, "unsaved", 0)

	// No process is started meanwhile: it would close its copies of the descriptors.
	check(t, paused.Process.Signal(syscall.SIGSTOP))
	defer paused.Process.Signal(syscall.SIGCONT)
	successor := open(t, b+"/data", os.O_RDWR)
	check(t, flock(successor, unix.LOCK_EX))
	writeAt(t, successor, "new", 0)
	check(t, flock(successor, unix.LOCK_UN))
	check(t, paused.Process.Signal(syscall.SIGCONT))

	wantErr(t, unix.Unlink(a+"/journal"), unix.EIO)
	wantErr(t, data.Sync(), unix.EIO)
	_, err := data.WriteAt([]byte("late"), 0)
	wantErr(t, errors.Join(err, data.Sync()), unix.EIO)
	wantErr(t, flock(data, unix.LOCK_UN), unix.EIO)
	wantErr(t, other.Close(), unix.EIO)
	wantFile(t, b+"/data", "new")
	wantFile(t, b+"/other", "old")
	wantFile(t, b+"/journal", "")

	// Once it has let go, it can lock again and go on from the newest version.
	check(t, flock(data, unix.LOCK_EX))
	wantContent(t, data, "new")
	writeAt(t, data, "er", 3)
	check(t, data.Close())
	wantFile(t, b+"/data", "newer")
}

// Another machine breaks only the lock that it wants, so each must be a fence.
func TestAHolderOfManyLocksIsFencedByTheLast(t *testing.T) {
	c := startProcesses(t, 1)
	paused := startMount(t, c.Home("alice"))
	a, b := paused.dir, startMount(t, c.Home("bob")).dir
	run(t, b, `touch $(seq 100)`)
	var last *os.File
	for i := range 100 {
		last = open(t, fmt.Sprint(a, "/", i+1), os.O_RDWR)
		check(t, flock(last, unix.LOCK_EX))
	}
	writeAt(t, last, "late", 0)
	paused.pause(t) // Were it still running, the save would rightly succeed.
	defer paused.Process.Signal(syscall.SIGCONT)
	saved := make(chan error, 1)
	go func() { saved <- last.Sync() }()
	check(t, flock(open(t, b+"/100", os.O_RDONLY), unix.LOCK_EX))

	// The holder wakes while no node answers, so it signs the save before it knows of the loss.
	_, err := c.Fault(t.Context(), "pause", "leader")
	check(t, err)
	check(t, paused.Process.Signal(syscall.SIGCONT))
	select {
	case err := <-saved:
		t.Fatalf("the save ended without a node: %v", err)
	case <-time.After(300 * time.Millisecond):
	}
	check(t, c.Heal(t.Context()))
	wantErr(t, <-saved, unix.EIO)
	wantFile(t, b+"/100", "")
}

// An inserter adds rows to a database through one machine's mount, with a new
// sqlite3 for each, and remembers those that were reported as committed.
type inserter struct {
	user      string
	mount     *mounted
	rival     *inserter
	yields    atomic.Bool // while it is set, no transaction is begun
	mu        sync.Mutex
	committed []string
}

func (w *inserter) run(dir string, stop <-chan struct{}) {
	for i := 0; ; i++ {
		select {
		case <-stop:
			return
		default:
		}
		if w.yields.Load() {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		row := fmt.Sprint(w.user, "-", i)
		// With mode=rw it creates nothing in the bare folder while the mount is away.
		insert := shell("/", `sqlite3 -bail -cmd '.timeout 10000' 'file:`+dir+`/d/db?mode=rw' "BEGIN IMMEDIATE;
			INSERT INTO rows VALUES ('`+row+`', randomblob(1500)); UPDATE total SET n = n + 1; COMMIT"`)
		if insert.Run() == nil {
			w.mu.Lock()
			w.committed = append(w.committed, row)
			w.mu.Unlock()
		}
	}
}

func (w *inserter) count() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.committed)
}

// longestStreak is how many rows an inserter may commit while the test waits for one of its rival's.
const longestStreak = 10

// awaitRows returns when each inserter has committed some more rows. Waiters for a lock
// have no order, so a rival that keeps winning is made to yield, for one row.
func awaitRows(t *testing.T, more int, inserters ...*inserter) {
	t.Helper()
	for _, w := range inserters {
		rows := w.count()
		goal := rows + more
		streakBegan := w.rival.count()
		await(t, w.user+" to commit", func() bool {
			rivalRows := w.rival.count()
			if now := w.count(); now > rows {
				rows = now
				streakBegan = rivalRows
			}
			w.rival.yields.Store(rivalRows-streakBegan >= longestStreak)
			return rows >= goal
		})
	}
}

// disturb kills the leader, then the victim's mount, and then pauses that mount
// until the other machine has taken its locks.
func disturb(t *testing.T, c *cluster.Cluster, victim, other *inserter) {
	killed := make(chan struct{})
	close(killed)
	killLeaders(t, c, killed)
	awaitRows(t, 2, other, victim)

	check(t, victim.mount.Process.Kill())
	victim.mount.Wait()
	victim.mount = startMountAgain(t, victim.mount)
	awaitRows(t, 2, other, victim)

	check(t, victim.mount.Process.Signal(syscall.SIGSTOP))
	defer victim.mount.Process.Signal(syscall.SIGCONT)
	awaitRows(t, 2, other)
}

func TestSQLiteLosesNoCommittedRow(t *testing.T) {
	c := startProcesses(t, 3)
	needTools(t, "sqlite3")
	inserters := []*inserter{
		{user: "alice", mount: startMount(t, c.Home("alice"))},
		{user: "bob", mount: startMount(t, c.Home("bob"), modeFlags["build"]...)},
	}
	inserters[0].rival = inserters[1]
	inserters[1].rival = inserters[0]
	run(t, inserters[0].mount.dir, `mkdir d; sqlite3 d/db 'CREATE TABLE rows (name PRIMARY KEY, filler); CREATE TABLE total AS SELECT 0 AS n'`)
	stop := make(chan struct{})
	var group sync.WaitGroup
	for _, w := range inserters {
		dir := w.mount.dir
		group.Go(func() { w.run(dir, stop) })
	}
	finish := sync.OnceFunc(func() {
		close(stop)
		group.Wait()
	})
	defer finish()
	began := time.Now()
	awaitRows(t, 2, inserters...)
	for round := range pickSize(2, 20) {
		disturb(t, c, inserters[round%2], inserters[1-round%2])
	}
	awaitRows(t, 2, inserters...)
	finish()

	root := startMount(t, c.Home("carol")).dir
	stored := strings.Fields(run(t, root, `sqlite3 d/db 'SELECT name FROM rows'`))
	if got := run(t, root, `sqlite3 d/db 'PRAGMA integrity_check; SELECT n FROM total'`); got != "ok\n"+strconv.Itoa(len(stored)) {
		t.Errorf("with %d rows, the check and the total are %q", len(stored), got)
	}
	for _, w := range inserters {
		for _, row := range w.committed {
			if !slices.Contains(stored, row) {
				t.Errorf("%s was committed, and is lost", row)
			}
		}
	}
	t.Logf("%d rows in %v", len(stored), time.Since(began))
}

// EINTR with no signal would reach the program as the kernel's own error 512.
func TestAWaitForALockFailsPlainlyWhenTheMountStops(t *testing.T) {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"))
	holder := open(t, startMount(t, c.Home("bob")).dir+"/lock", os.O_RDONLY|os.O_CREATE)
	check(t, flock(holder, unix.LOCK_EX))
	waiter := open(t, m.dir+"/lock", os.O_RDONLY)
	thread := make(chan int)
	failed := make(chan error)
	go func() {
		runtime.LockOSThread()
		thread <- unix.Gettid()
		failed <- flock(waiter, unix.LOCK_EX)
	}()
	state := fmt.Sprintf("/proc/self/task/%d/syscall", <-thread)
	for call := []byte(nil); !bytes.HasPrefix(call, fmt.Append(nil, unix.SYS_FLOCK, " ")); {
		var err error
		if call, err = os.ReadFile(state); err != nil {
			cannotRun(t, err)
		}
	}
	// The mount takes requests in order, so it has the first once it has answered this one.
	wantErr(t, flock(open(t, m.dir+"/lock", os.O_RDONLY), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	_, err := m.stop(syscall.SIGTERM)
	check(t, err)
	if err := <-failed; err != unix.ENOTCONN && err != unix.ECONNABORTED {
		t.Errorf("the wait ended with %v", err)
	}
}

func TestReleasingALockSavesWhatWasWrittenThroughAMapping(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, a+"/count", "0")
	files := []*os.File{open(t, a+"/count", os.O_RDWR), open(t, b+"/count", os.O_RDWR)}
	var mappings [][]byte
	for _, f := range files {
		memory, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		check(t, err)
		defer unix.Munmap(memory)
		mappings = append(mappings, memory)
	}
	for i := range 6 {
		check(t, flock(files[i%2], unix.LOCK_EX))
		mappings[i%2][0]++
		check(t, flock(files[i%2], unix.LOCK_UN))
	}
	wantFile(t, b+"/count", "6")
}

// A daemon keeps the lock of the command that started it, and outlives that.
func TestAnOrphanThatLostItsLockChangesNothing(t *testing.T) {
	needTools(t, "flock")
	c := startProcesses(t, 1)
	paused := startMount(t, c.Home("alice"))
	a, b := paused.dir, startMount(t, c.Home("bob")).dir
	local := t.TempDir()
	check(t, unix.Mkfifo(local+"/go", 0o600))
	pipe := open(t, local+"/go", os.O_RDWR)
	run(t, local, `flock `+a+`/lock sh -c '(read line <go; mkdir `+a+`/late; echo $? >status) >/dev/null 2>&1 &'`)

	check(t, paused.Process.Signal(syscall.SIGSTOP))
	defer paused.Process.Signal(syscall.SIGCONT)
	check(t, flock(open(t, b+"/lock", os.O_RDONLY), unix.LOCK_EX))
	check(t, paused.Process.Signal(syscall.SIGCONT))
	_, err := pipe.WriteString("\n")
	check(t, err)
	await(t, "the orphan to try", func() bool {
		status, _ := os.ReadFile(local + "/status")
		return len(status) > 0
	})
	wantNothing(t, b+"/late")
}
