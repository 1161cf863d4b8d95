//go:build linux

package kernel

import (
	"math/rand/v2"

	"golang.org/x/sys/unix"
)

// Where Linux tells of no forks, or drops its events, only what a process inherits can tie an
// orphan to its ancestor. So the ancestor gets a mark in its soft RLIMIT_LOCKS, a limit that
// Linux has not enforced since 2.4.25. It outlasts fork, exec and setsid.
//
// A mark is a few bits that are cleared in that limit, so a process carries the marks of all its
// ancestors, as in a Bloom filter. They depend only on the process, so all mounts agree on them.

const (
	markBits = 8
	markRoom = 62
	// unmarked is the limit in place of "unlimited". Its highest bit stays, so it remains huge.
	unmarked = 1<<(markRoom+1) - 1
)

// Marks is a set of marks. The zero value has none.
type Marks uint64

// Include reports whether m has a mark, which is not 0. Other marks can add up to it by chance.
func (m Marks) Include(mark Marks) bool { return mark != 0 && m&mark == mark }

// marksIn returns the marks in a limit, and whether it has room for any. One that
// somebody has set has none.
func marksIn(limit uint64) (marks Marks, usable bool) {
	if limit < 1<<markRoom {
		return 0, false
	}
	return Marks(unmarked &^ limit), true
}

// Marks returns the marks that the thread's process has been given or has inherited.
func (t Thread) Marks() Marks {
	var limit unix.Rlimit
	if t == 0 || unix.Prlimit(int(t), unix.RLIMIT_LOCKS, nil, &limit) != nil {
		return 0
	}
	marks, _ := marksIn(limit.Cur)
	return marks
}

// Mark gives a process its mark, which those that it starts from now on inherit. It returns 0
// if the process has a limit of its own, or if this one may not set it.
func Mark(process uint32) Marks {
	var mark Marks
	random := rand.New(rand.NewPCG(uint64(process), uint64(Thread(process).stat(startField))))
	for _, bit := range random.Perm(markRoom)[:markBits] {
		mark |= 1 << bit
	}
	var limit unix.Rlimit
	if unix.Prlimit(int(process), unix.RLIMIT_LOCKS, nil, &limit) != nil {
		return 0
	}
	marks, usable := marksIn(limit.Cur)
	if !usable {
		return 0
	}
	limit.Cur = unmarked &^ uint64(marks|mark)
	if unix.Prlimit(int(process), unix.RLIMIT_LOCKS, &limit, nil) != nil {
		return 0
	}
	return mark
}
