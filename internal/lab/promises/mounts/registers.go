//go:build linux

package main

import (
	"cmp"
	"os"
	"path"
	"syscall"
	"time"
)

// registers has every machine replace and read a few files. Writes come in bursts, so
// that leases are granted in between. A machine has one worker, as programs on one
// mount see each other's unfinished writes.
var registers = workload{
	name:    "registers",
	prepare: prepareRegisters,
	copies:  func(machine) int { return 1 },
	round:   useRegister,
	judge:   judgeRegisters,
}

type register struct {
	kind  string
	names []string // several are hard links
}

var allRegisters = []register{
	{"files", []string{"files/a/one"}},
	{"files", []string{"files/b/deep/two"}},
	{"hard links", []string{"linked/a/name", "linked/b/name"}},
	{"protected", []string{"protected/key"}},
}

func prepareRegisters(s *stage) error {
	err := makeDirs("protected")
	if err == nil {
		_, err = s.forkguard(admin, "", "rule", "set", "/protected", "--readers", "everyone", "--protected")
	}
	for _, r := range allRegisters {
		err = cmp.Or(err, makeDirs(path.Dir(r.names[0])), writeFile(r.names[0], syscall.O_CREAT, content(initial, 64)))
		for _, name := range r.names[1:] {
			err = cmp.Or(err, makeDirs(path.Dir(name)), os.Link(r.names[0], name))
		}
	}
	return err
}

func useRegister(w *worker) {
	w.rest(20 * time.Millisecond)
	index := w.random.IntN(len(allRegisters))
	r := allRegisters[index]
	name := pick(w, r.names...)
	// Each register has a burst of its own, and after every other one a machine goes on alone.
	tick := period(time.Second) + int64(2*index)
	cycle, second := int(tick/8), tick%8
	goesOn := cycle%2 == 0 && machines[cycle/2%len(machines)] == w.Machine
	writes := second == 0 || goesOn && second < 5
	w.access(r, name, writes && w.oneIn(3))
}

// access reads or writes a register by one of its names.
func (w *worker) access(r register, name string, writes bool) {
	if !writes {
		w.do(event{Op: "read", Path: r.names[0]}, func(e *event) error {
			text, err := readFile(name)
			e.Value = valueOf(text)
			return err
		})
		return
	}
	value := w.unique()
	text := content(value, pick(w, 64, 64, 64, 100, 100, 5000, 5000, 5000, 70_000, 300_000))
	w.do(event{Op: "write", Path: r.names[0], Value: value}, func(*event) error {
		switch way := w.random.IntN(8); {
		case len(r.names) > 1 || way < 4:
			return w.saveFile(name, syscall.O_TRUNC, text)
		case way < 7:
			return w.replaceFile(name, value, text)
		}
		_, err := w.forkguard(w.Machine, text, "put", "-", "/"+name)
		return err
	})
}

// replaceFile saves as an editor does.
func (w *worker) replaceFile(name, suffix, text string) error {
	temporary := name + "." + suffix
	if err := w.saveFile(temporary, syscall.O_CREAT|syscall.O_EXCL, text); err != nil {
		return err
	}
	if err := syscall.Rename(temporary, name); err != nil {
		return failure("rename", err)
	}
	return w.settle(name)
}

func judgeRegisters(j *judge, record []event) { judgeEachRegister(j, record, allRegisters) }

func judgeEachRegister(j *judge, record []event, registers []register) {
	// Under --stale a read may be old, but not older than the last save of its own machine.
	lastSave := map[string]moment{}
	for i, e := range record {
		if e.Op == "read" {
			record[i].Start = max(e.freshAsOf(), lastSave[e.Machine])
		} else if e.Outcome == done {
			lastSave[e.Machine] = e.Start
		}
	}
	files := groupBy(record, byPath)
	for _, r := range registers {
		events := files[r.names[0]]
		reads := succeeded(events, "read")
		for _, name := range r.names {
			last := event{Worker: "the judge", Op: "read", Path: name, Start: now()}
			text, err := readFile(name)
			last.Value = valueOf(text)
			last.conclude(err)
			reads = append(reads, last)
		}
		judgeRegister(
			j.rule("whole versions: a read gives what one writer wrote"),
			j.rule("close: a save that has failed is never read"),
			j.rule("close-to-open: "+r.kind+": linearizable, within the age of --stale"),
			where(events, func(e event) bool { return e.Op == "write" }), reads)
	}
}
