//go:build linux

package mount_test

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// A bystanding is two machines, on the first of which a child of the test holds a lock. The test's own process is a stranger to that.
type bystanding struct {
	first *mounted
	a, b  string
	letGo func() error
}

func newBystanding(t *testing.T) bystanding {
	needTools(t, "flock")
	c := startProcesses(t, 1)
	first := startMount(t, c.Home("alice"))
	s := bystanding{first: first, a: first.dir, b: startMount(t, c.Home("bob")).dir}
	run(t, s.b, `touch lock; for f in one two three four; do printf .... >$f; done`)
	s.letGo = startJob(t, s.a, `exec 9<lock; flock 9; pause; flock -u 9`)
	return s
}

// The holder waits for its worker's writes, and lets go before their files are closed.
func TestAnUnrelatedWorkersWritesUnderALostLockAreNotSaved(t *testing.T) {
	s := newBystanding(t)
	files := []*os.File{open(t, s.a+"/one", os.O_WRONLY|os.O_APPEND), open(t, s.a+"/two", os.O_RDWR)}
	takeFromPaused(t, s.first, s.b+"/lock", func() {})
	var refusals []error
	for _, file := range files {
		_, err := file.WriteString("late")
		refusals = append(refusals, err)
	}
	_ = s.letGo() // It fails if it has dropped those writes.
	for i, file := range files {
		if file.Close() == nil && refusals[i] == nil {
			t.Errorf("the worker has heard of no loss in %s", file.Name())
		}
	}
	wantFile(t, s.b+"/one", "....")
	wantFile(t, s.b+"/two", "....")
}

func TestAnEditThatOutlivesALockUndoesNothingOfTheNextHolders(t *testing.T) {
	needTools(t, "dd")
	s := newBystanding(t)
	files := map[string]*os.File{}
	for _, name := range []string{"one", "two", "three"} {
		files[name] = open(t, s.a+"/"+name, os.O_RDWR)
	}
	mapped := open(t, s.a+"/four", os.O_RDWR)
	// It starts now, since a new process closes its copies of the descriptors, which saves them.
	nextHolder := startJob(t, s.b, `pause; exec 9<lock; flock 9
		edit() { printf B | dd of=$1 bs=1 seek=$2 conv=notrunc status=none; }
		edit one 0; edit two 3; printf Bobs >three; edit four 0`)
	for _, file := range files {
		writeAt(t, file, "A", 0)
	}
	memory, err := unix.Mmap(int(mapped.Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	copy(memory, "A")
	check(t, s.letGo())
	wantFile(t, s.b+"/one", "....")
	check(t, nextHolder())

	wantErr(t, files["one"].Close(), unix.EIO)
	wantFile(t, s.b+"/one", "B...")
	check(t, files["two"].Close())
	wantFile(t, s.b+"/two", "A..B")
	wantErr(t, files["three"].Close(), unix.EIO)
	wantFile(t, s.b+"/three", "Bobs")
	check(t, unix.Munmap(memory))
	wantErr(t, mapped.Close(), unix.EIO)
	wantFile(t, s.b+"/four", "B...")
}

// The later holder is a child that locks another byte of the file, and writes nothing.
func TestALaterHolderDoesNotAdoptALateEdit(t *testing.T) {
	needTools(t, "python3")
	s := newBystanding(t)
	laterHolder := startJob(t, s.a, `python3 -uc "from fcntl import *; f = open('one', 'r+'); print(); input(); lockf(f, LOCK_EX, 1, 2)"`)
	nextHolder := startJob(t, s.b, `pause; flock lock sh -c 'printf B 1<>one'`)
	file := open(t, s.a+"/one", os.O_RDWR)
	writeAt(t, file, "A", 0)
	check(t, s.letGo())
	check(t, nextHolder())
	_ = laterHolder() // It may hear of the loss too.
	wantErr(t, file.Close(), unix.EIO)
	wantFile(t, s.b+"/one", "B...")
}

func TestALateEditKnowsWhatWasSavedBeforeARename(t *testing.T) {
	s := newBystanding(t)
	rewrite := startJob(t, s.b, `pause
		move() { mkdir d; mv $1 d/f; mv d e; mv e/f $2; rmdir e; }
		printf Bob >one; move one plain
		flock lock sh -c 'printf Bob >two'; move two locked
		flock lock sh -c 'printf Bob >three'; mv three four`)
	var files []*os.File
	for _, name := range []string{"one", "two", "three"} {
		file := open(t, s.a+"/"+name, os.O_RDWR)
		writeAt(t, file, "A", 0)
		files = append(files, file)
	}
	check(t, s.letGo())
	check(t, rewrite())

	check(t, files[0].Close())
	wantFile(t, s.b+"/plain", "A...")
	wantErr(t, files[1].Close(), unix.EIO)
	wantFile(t, s.b+"/locked", "Bob")
	wantErr(t, files[2].Close(), unix.EIO)
	wantFile(t, s.b+"/four", "Bob")
}

func TestAWorkersOwnLockDoesNotKeepItsEditFromBeingLate(t *testing.T) {
	s := newBystanding(t)
	nextHolder := startJob(t, s.b, `pause; flock lock sh -c 'printf B 1<>one'`)
	check(t, flock(open(t, s.a+"/two", os.O_RDONLY), unix.LOCK_EX))
	file := open(t, s.a+"/one", os.O_RDWR)
	writeAt(t, file, "A", 0)
	check(t, s.letGo())
	check(t, nextHolder())
	wantErr(t, file.Close(), unix.EIO)
	wantFile(t, s.b+"/one", "B...")
}
