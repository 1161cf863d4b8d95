//go:build linux

package main

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// mapped is as locks, but changes are made through a shared mapping.
var mapped = workload{
	name: "mapped",
	prepare: func(*stage) error {
		return cmp.Or(makeDirs("mapped"), prepareGuards(mappedGuards))
	},
	copies: func(machine) int { return 1 },
	round: func(w *worker) {
		w.rest(400 * time.Millisecond)
		changeMapped(w, pick(w, mappedGuards...))
	},
	judge: func(j *judge, record []event) { judgeGuards(j, mappedGuards, record) },
}

var mappedGuards = []guard{
	{"mmap", "mapped/flock", "mapped/flock", 1, 0},
	{"mmap of another file", "mapped/lock", "mapped/file", 1, 0},
}

// withMapping maps the start of a file. The SIGBUS of a mount that has died becomes an error.
func withMapping(fd, size int, use func(memory []byte) error) (err error) {
	memory, err := syscall.Mmap(fd, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return failure("mmap", err)
	}
	defer syscall.Munmap(memory)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("in the mapping: %v", fault)
		}
	}()
	return use(memory)
}

func changeMapped(w *worker, g guard) {
	w.do(event{Op: "look", Path: g.name(0), Exclusive: true}, func(e *event) error {
		return withFile(g.lockFile, syscall.O_RDWR, func(lock int) error {
			if err := g.lock(lock, 0, true); err != nil {
				return err
			}
			e.Granted = now()
			return withFile(g.file, syscall.O_RDWR, func(fd int) error {
				return withMapping(fd, slotSize, func(memory []byte) error { return w.replaceMapped(e, fd, memory) })
			})
		})
	})
}

// replaceMapped at times pauses its mount first, for long enough to lose the lock.
func (w *worker) replaceMapped(e *event, fd int, memory []byte) error {
	e.Was = valueOf(string(memory))
	if w.mayBreakMount() && w.oneIn(40) {
		w.signalMount(w.Machine, syscall.SIGSTOP)
		time.Sleep(3 * time.Second)
		w.signalMount(w.Machine, syscall.SIGCONT)
		w.rest(time.Second)
	}
	e.Op, e.Value, e.Held = "change", w.unique(), now()
	copy(memory, content(e.Value, slotSize))
	if w.oneIn(2) {
		unix.Syncfs(fd) // The kernel then writes the page in nobody's name, as it would in time.
	}
	return failure("msync", unix.Msync(memory, unix.MS_SYNC))
}
