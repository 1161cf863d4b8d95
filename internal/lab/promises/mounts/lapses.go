//go:build linux

package main

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// These two suffer only the faults of the workload lapses. On the other mounts, some program's lock mostly keeps changes from being deferred.
var (
	lapsing = machine{Name: "lapsing", Writeback: true}
	rival   = machine{Name: "rival"}
)

// lapses cuts off or pauses a mount while it has deferred changes, or a lock, until another machine has got past it. Both append,
// truncate and lock meanwhile and just afterwards. Only the locks conflict, so all else must succeed and be there in the end.
var lapses = workload{
	name: "lapses",
	prepare: func(s *stage) error {
		err := cmp.Or(makeDirs("lapses"), s.mount(lapsing), s.mount(rival))
		s.enter(admin) // for the workloads that are prepared next
		return err
	},
	copies: onlyOne,
	round:  runLapse,
	judge: func(j *judge, record []event) {
		r := j.rule("--writeback, cut off or paused: nothing is lost, torn, moved or stale")
		for _, e := range record {
			r.check(e.Flaw == "", "%v: %s", e, e.Flaw)
		}
	},
}

var lapseOps = []string{"cut", "pause", "cut under a lock", "pause under a lock"}

// A lapse is one round, in a directory of its own.
type lapse struct {
	*worker
	here, there string // that directory on the two mounts

	mu       sync.Mutex
	appended map[string][]string // the lines that each log must have
	flaws    []string
	failed   error
	programs sync.WaitGroup
}

func runLapse(w *worker) {
	op := "no fault"
	if w.mayBreakMount() || strings.Contains(w.Faults, "mounts") && w.finished < len(lapseOps) {
		op = lapseOps[w.finished%len(lapseOps)]
	}
	w.do(event{Op: op, Path: "lapses/" + w.unique()}, func(e *event) error {
		l := &lapse{worker: w, here: w.folder(lapsing) + "/" + e.Path, there: w.folder(rival) + "/" + e.Path, appended: map[string][]string{}}
		if l.ok(os.Mkdir(l.here, 0o755)); strings.HasSuffix(op, "lock") {
			l.loseLock(op)
		} else {
			l.loseLease(op)
		}
		e.Flaw = strings.Join(l.flaws, "; ")
		return l.failed
	})
}

func (l *lapse) ok(err error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failed = cmp.Or(l.failed, err)
	return err == nil
}

func (l *lapse) demand(held bool, format string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !held && l.failed == nil {
		l.flaws = append(l.flaws, fmt.Sprintf(format, args...))
	}
}

func (l *lapse) read(name string) string {
	text, err := os.ReadFile(name)
	l.ok(err)
	return string(text)
}

// append adds a line, in one call that the kernel may send in parts.
func (l *lapse) append(dir, log string, flags, parts int) {
	l.mu.Lock()
	line := content(fmt.Sprint(log, ".", len(l.appended[log])), 1000)
	l.appended[log] = append(l.appended[log], line)
	l.mu.Unlock()
	fd, err := syscall.Open(dir+"/"+log, syscall.O_WRONLY|syscall.O_APPEND|syscall.O_CREAT|syscall.O_CLOEXEC|flags, 0o644)
	if l.ok(err) {
		_, err = unix.Writev(fd, slices.Collect(slices.Chunk([]byte(line), len(line)/parts)))
		l.ok(cmp.Or(err, syscall.Close(fd)))
	}
}

// takeLease returns once the mount defers changes here, and has none left to save.
func (l *lapse) takeLease() {
	isDeferring := func() bool {
		l.ok(os.WriteFile(l.here+"/warm", []byte("x"), 0o644))
		log, _ := os.ReadFile(l.home(lapsing) + "/deferred")
		_, changes, _ := bytes.Cut(log, []byte("\n"))
		return len(changes) > 0
	}
	l.demand(await(isDeferring), "nothing is deferred")
	l.ok(syncPath(l.here))
}

// silence runs some programs as the mount falls silent: just after it is cut off, or just before it is paused.
func (l *lapse) silence(op string, programs ...func()) (heal func()) {
	heal = func() {}
	if strings.HasPrefix(op, "cut") {
		heal = l.cutOff(lapsing)
	}
	ended := make(chan struct{})
	l.programs.Go(func() {
		var running sync.WaitGroup
		for _, program := range programs {
			running.Go(program)
		}
		running.Wait()
		close(ended)
	})
	patience := time.Second // Some calls wait for the servers.
	if strings.HasPrefix(op, "pause") {
		patience = between(l.random, 5*time.Millisecond, 40*time.Millisecond)
		defer l.signalMount(lapsing, syscall.SIGSTOP)
		heal = func() { l.signalMount(lapsing, syscall.SIGCONT) }
	}
	select {
	case <-ended:
	case <-time.After(patience):
	}
	return heal
}

func (l *lapse) loseLease(op string) {
	logs := []string{"a", "b", "c", "followed"}
	for _, log := range logs {
		l.append(l.here, log, 0, 1)
	}
	l.ok(os.WriteFile(l.here+"/emptied", []byte("old"), 0o644))
	l.takeLease()
	follower, err := os.Open(l.here + "/followed")
	if !l.ok(err) {
		return
	}
	defer follower.Close()
	var followed []byte
	var emptied *os.File
	programs := []func(){
		func() {
			l.ok(os.Mkdir(l.here+"/made", 0o755))
			l.ok(os.WriteFile(l.here+"/emptied", []byte("new"), 0o644))
			emptied, err = os.OpenFile(l.here+"/emptied", os.O_WRONLY|os.O_TRUNC, 0)
			l.ok(err)
		},
		func() {
			l.append(l.here, "followed", 0, 1)
			followed = make([]byte, 1<<20)
			n, _ := follower.Read(followed)
			followed = followed[:n]
		},
	}
	for _, log := range logs[:3] {
		programs = append(programs, func() {
			for range 4 {
				l.append(l.here, log, 0, 1)
			}
		})
	}
	heal := l.silence(op, programs...)

	for _, log := range logs {
		l.append(l.there, log, syscall.O_SYNC, 1)
	}
	l.ok(os.Chmod(l.there, 0o750))
	l.programs.Go(func() {
		info, err := os.Stat(l.here)
		l.demand(!l.ok(err) || info.Mode().Perm() == 0o750, "a stat has missed the other machine's chmod")
	})
	// The lock that keeps a call's parts together may be lost with a node.
	parts := 500
	if strings.Contains(l.Faults, "nodes") {
		parts = 1
	}
	l.programs.Go(func() {
		for range 15 {
			l.append(l.there, "a", syscall.O_SYNC, parts)
		}
	})
	l.rest(300 * time.Millisecond)
	heal()
	for _, log := range logs {
		pause := between(l.random, 0, 200*time.Millisecond)
		l.programs.Go(func() {
			time.Sleep(pause)
			l.append(l.here, log, 0, 1)
		})
	}
	l.programs.Wait()
	if emptied != nil {
		l.ok(cmp.Or(emptied.Sync(), emptied.Close()))
	}
	l.ok(syncPath(l.here))

	for _, log := range logs {
		text := l.read(l.there + "/" + log)
		isWhole := slices.Equal(slices.Sorted(strings.Lines(text)), slices.Sorted(slices.Values(l.appended[log])))
		l.demand(isWhole, "%s has %d bytes, which are not its %d lines", log, len(text), len(l.appended[log]))
		l.demand(log != "followed" || strings.HasPrefix(text, string(followed)), "a follower has read what is no beginning of its log")
	}
	l.demand(l.read(l.there+"/emptied") == "", "a truncation was confirmed and not made")
}

// loseLock has both machines add a letter to a file under flock. The first is silenced between its write and its close.
func (l *lapse) loseLock(op string) {
	add := func(dir, letter string) (*os.File, error) {
		f, err := os.OpenFile(dir+"/letters", os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		err = guard{}.lock(int(f.Fd()), 0, true)
		text := make([]byte, 10)
		n, _ := f.ReadAt(text, 0)
		_, writeErr := f.WriteAt(append(text[:n], letter...), 0)
		return f, cmp.Or(err, f.Truncate(int64(n+1)), writeErr)
	}
	l.ok(os.WriteFile(l.here+"/letters", []byte("-"), 0o644))
	l.takeLease()
	l.append(l.here, "log", 0, 1)
	own, ownErr := add(l.here, "a")
	heal := l.silence(op)
	theirs, theirErr := add(l.there, "b")
	if theirs != nil {
		theirErr = cmp.Or(theirErr, theirs.Close())
	}
	heal()
	if own != nil {
		ownErr = cmp.Or(ownErr, own.Sync(), syscall.Flock(int(own.Fd()), syscall.LOCK_UN), own.Close())
	}
	text := l.read(l.there + "/letters")
	l.demand(ownErr != nil || strings.Contains(text, "a"), "the first holder's letter is not in %q", text)
	l.demand(theirErr != nil || strings.HasSuffix(text, "b"), "the second holder's letter does not end %q", text)
	l.demand(l.read(l.there+"/log") == l.appended["log"][0], "an append from before the lock is lost")
}
