//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// leaver is mounted again and again by a worker, which stops it in good order.
var leaver = machine{Name: "leaver"}

// stopped sends SIGTERM to a mount on which a file has been written and is still open.
// If the mount then exits with 0, the write must have been saved.
var stopped = workload{
	name:    "stopped",
	prepare: func(*stage) error { return makeDirs("stopped") },
	copies:  onlyOne,
	round:   writeAndStop,
	judge: func(j *judge, record []event) {
		for _, e := range record {
			if e.Outcome == done {
				text, err := readFile(e.Path)
				j.rule("SIGTERM: what is open is saved: "+e.Op).check(text == e.Value, "%v left %q (%v)", e, text, err)
			}
		}
	},
}

// onlyOne gives a workload a single worker.
func onlyOne(m machine) int {
	if m == machines[0] {
		return 1
	}
	return 0
}

func writeAndStop(w *worker) {
	w.rest(time.Second)
	name := w.unique()
	before, written := content(initial, slotSize), content(name, slotSize)
	w.do(event{Op: pick(w, "write", "append", "mmap"), Path: "stopped/" + name, Value: written}, func(e *event) error {
		stop, err := w.mountLeaver(pick(w, "--writeback=false", "--writeback"))
		if err != nil {
			return err
		}
		defer stop()
		flags := syscall.O_RDWR
		if e.Op == "append" {
			flags |= syscall.O_APPEND
			e.Value = before + written
		}
		if err := writeFile(w.elsewhere(e.Path), syscall.O_CREAT, before); err != nil {
			return err
		}
		fd, err := syscall.Open(w.folder(leaver)+"/"+e.Path, flags|syscall.O_CLOEXEC, 0)
		if err != nil {
			return failure("open", err)
		}
		defer syscall.Close(fd) // This fails, as the mount is gone by then.
		if e.Op != "mmap" {
			return cmp.Or(write(fd, written), stop())
		}
		return withMapping(fd, slotSize, func(memory []byte) error {
			copy(memory, written)
			return stop()
		})
	})
}

// mountLeaver returns once the mount is there. Its stop returns an error unless the mount exits with 0.
func (w *worker) mountLeaver(flag string) (stop func() error, err error) {
	log, err := os.OpenFile(w.site.log(leaver.Name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	folder := w.folder(leaver)
	os.MkdirAll(folder, 0o755)
	mount := exec.Command(w.Program, "--home", w.home(leaver), "--timeout", patience.String(), "mount", folder, flag)
	mount.Dir, mount.Stdout, mount.Stderr = w.Dir, log, log
	if err := mount.Start(); err != nil {
		return nil, err
	}
	stop = func() error {
		mount.Process.Signal(syscall.SIGTERM)
		if err := mount.Wait(); err != nil {
			return fmt.Errorf("the mount: %v", err)
		}
		return nil
	}
	if !await(func() bool { return syscall.Access(folder+"/stopped", syscall.F_OK) == nil }) {
		return nil, errors.Join(errors.New("it did not mount"), stop())
	}
	return stop, nil
}
