//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

// overtaken has a mount with --stale change, remove or lock what another machine has just
// changed. The old view may mislead none of these.
var overtaken = workload{
	name:    "overtaken",
	prepare: func(*stage) error { return makeDirs("overtaken") },
	copies: func(m machine) int {
		if m.Stale > 0 {
			return 1
		}
		return 0
	},
	round: runRace,
	judge: func(j *judge, record []event) {
		for _, e := range record {
			if e.Outcome == done {
				j.rule("after another machine's change, --stale: "+e.Op).check(e.Was == e.Value, "%v gave %q", e, e.Was)
			}
		}
	},
}

// A race takes place in a directory of its own. Its scripts run there, on the other machine.
type race struct {
	name string
	// setup makes what the mount then reads, which includes the name f.
	setup string
	// change comes just before act. Unless that opens f for writing, f must exist throughout,
	// since the mount may take a view at any moment, and may show a new name late.
	change string
	act    func(w *worker, dir string) error
	// inspect must print want in the end.
	inspect, want string
}

var races = []race{
	{
		name: "truncate", setup: "printf 'old old' >f", change: "printf 'new new' >f",
		act:     func(_ *worker, dir string) error { return os.Truncate(dir+"/f", 3) },
		inspect: "cat f", want: "new",
	}, {
		name: "write in place", setup: "printf old >f", change: "printf new >f",
		act:     func(w *worker, dir string) error { return w.saveFile(dir+"/f", 0, "N") },
		inspect: "cat f", want: "New",
	}, {
		name: "append to a new log", setup: "printf old >f", change: "mv f f.1; printf new >f",
		act:     func(w *worker, dir string) error { return w.saveFile(dir+"/f", syscall.O_APPEND, "+") },
		inspect: "cat f.1 f", want: "oldnew+",
	}, {
		name: "remove through a symlink", setup: "mkdir 1 2; echo >1/g; echo >2/g; ln -s 1 current; ln -s current/g f",
		change:  "ln -sfn 2 current",
		act:     func(_ *worker, dir string) error { return os.Remove(dir + "/current/g") },
		inspect: "echo [12]/*", want: "1/g\n",
	}, {
		name: "rename a former link", setup: "printf old >f; ln f current", change: "printf new >g; mv g f",
		act:     func(_ *worker, dir string) error { return failure("rename", syscall.Rename(dir+"/f", dir+"/current")) },
		inspect: "cat *", want: "new",
	}, {
		name: "chmod", setup: "printf old >f; chmod 644 f", change: "ln f f.1; printf new >g; chmod 644 g; mv g f",
		act:     func(_ *worker, dir string) error { return os.Chmod(dir+"/f", 0o664) },
		inspect: "stat -c %a f f.1", want: "664\n644\n",
	}, {
		name: "lock an empty file", setup: ": >f", change: ": >g; mv g f",
		act: lockBesideHolder, inspect: "cat holders", want: "1",
	}, {
		name: "lock a replaced file", setup: "printf old >f", change: "printf new >g; mv g f",
		act: lockBesideHolder, inspect: "cat holders", want: "1",
	}, {
		name: "lock through a symlink", setup: "printf 1 >1; printf 2 >2; ln -s 1 f", change: "ln -sfn 2 f",
		act: lockBesideHolder, inspect: "cat holders", want: "1",
	},
}

func runRace(w *worker) {
	next := w.finished
	if w.Machine.Writeback { // so that the two workers soon have run them all
		next += len(races) / 2
	}
	r := races[next%len(races)]
	dir := "overtaken/" + w.unique()
	onOther := func(script string) (string, error) {
		output, err := command(w.Dir, "", "sh", "-ec", `mkdir -p "$0"; cd "$0"; `+script, w.elsewhere(dir))
		return output, onOtherMachine("script", err)
	}
	w.do(event{Op: r.name, Path: dir, Value: r.want}, func(e *event) error {
		if _, err := onOther(r.setup); err != nil {
			return err
		}
		time.Sleep(w.Machine.Stale)
		for range 2 { // The mount then answers from its view.
			time.Sleep(200 * time.Millisecond)
			if _, err := readFile(dir + "/f"); err != nil {
				return err
			}
		}
		if _, err := onOther(r.change); err != nil {
			return err
		}
		err := cmp.Or(r.act(w, dir), w.settle(dir))
		if err == nil {
			e.Was, err = onOther(r.inspect)
		}
		return err
	})
}

// lockBesideHolder tries for a lock that the other machine holds, and has that write down how many
// hold it. The write is fenced, so its success proves that the other machine has kept the lock.
func lockBesideHolder(w *worker, dir string) error {
	theirs, err := os.Open(w.elsewhere(dir + "/f"))
	if err != nil {
		return onOtherMachine("open", err)
	}
	defer theirs.Close()
	if err := (guard{}).lock(int(theirs.Fd()), 0, true); err != nil {
		return onOtherMachine("lock", err)
	}
	holders := 1
	err = withFile(dir+"/f", syscall.O_RDONLY, func(fd int) error {
		err := syscall.Flock(fd, syscall.LOCK_EX|syscall.LOCK_NB)
		for err == syscall.EINTR {
			err = syscall.Flock(fd, syscall.LOCK_EX|syscall.LOCK_NB)
		}
		if err == nil {
			holders++
		}
		if errors.Is(err, syscall.EWOULDBLOCK) || errors.Is(err, syscall.ESTALE) {
			return nil
		}
		return failure("lock", err)
	})
	if err != nil {
		return err
	}
	return onOtherMachine("save", writeFile(w.elsewhere(dir+"/holders"), syscall.O_CREAT, fmt.Sprint(holders)))
}
