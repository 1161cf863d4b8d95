//go:build linux

package main

import (
	"cmp"
	"syscall"
	"time"
)

// beside has registers in a tree that is never quiet, so that the leases there are partial. One
// is written all the time. The others rest for long enough to be covered, and then have a burst.
var beside = workload{
	name:    "beside",
	prepare: prepareBeside,
	copies:  func(machine) int { return 1 },
	round:   useBeside,
	judge:   func(j *judge, record []event) { judgeEachRegister(j, record, besideRegisters) },
}

var besideRegisters = []register{
	{"beside a writer", []string{"beside/busy"}},
	{"beside a writer", []string{"beside/resting"}},
	{"beside a writer", []string{"beside/below/resting"}},
}

func prepareBeside(*stage) error {
	err := makeDirs("beside/below")
	for _, r := range besideRegisters {
		err = cmp.Or(err, writeFile(r.names[0], syscall.O_CREAT, content(initial, 64)))
	}
	return err
}

func useBeside(w *worker) {
	w.rest(20 * time.Millisecond)
	index := w.random.IntN(len(besideRegisters))
	r := besideRegisters[index]
	hasBurst := index == 0 || period(time.Second)%20 == int64(10*(index-1))
	w.access(r, r.names[0], hasBurst && w.oneIn(4))
}
