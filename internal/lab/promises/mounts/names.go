//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"syscall"
	"time"
)

// claims has the machines race for new names, with O_EXCL, mkdir, symlink and link,
// while the command watch looks on.
var claims = workload{
	name:    "claims",
	prepare: prepareClaims,
	copies:  func(machine) int { return 1 },
	round:   claim,
	judge:   judgeClaims,
}

func prepareClaims(s *stage) error {
	if err := makeDirs("claims", "claimants"); err != nil {
		return err
	}
	s.running.Go(func() { s.serve(watcher, "watch", "/claims") })
	if !await(func() bool { return strings.Contains(s.watched(), "watching") }) {
		return errors.New("watch did not start")
	}
	return nil
}

func (s *stage) watched() string {
	text, _ := os.ReadFile(s.log(watcher.Name + ".log"))
	return string(text)
}

func claim(w *worker) {
	turn := awaitTick(250 * time.Millisecond)
	// For some seconds one machine claims alone, which earns it a lease under --writeback.
	if spell := turn / 20; spell%2 == 0 && machines[int(spell/2)%len(machines)] != w.Machine {
		return
	}
	way := []string{"open", "mkdir", "symlink", "link"}[turn%4]
	e := event{Op: "claim", Path: fmt.Sprintf("claims/%d-%s", turn, way), Value: w.unique()}
	if way == "link" {
		source := event{Op: "write", Path: "claimants/" + e.Value}
		if w.do(source, func(*event) error { return w.saveFile(source.Path, syscall.O_CREAT, e.Value) }).Outcome != done {
			return
		}
	}
	w.do(e, func(e *event) (err error) {
		switch way {
		case "open":
			return w.saveFile(e.Path, syscall.O_CREAT|syscall.O_EXCL, e.Value)
		case "mkdir":
			if err := syscall.Mkdir(e.Path, 0o755); err != nil {
				return failure(way, err)
			}
			return w.saveFile(e.Path+"/owner", syscall.O_CREAT, e.Value)
		case "symlink":
			if err := syscall.Symlink(e.Value, e.Path); err != nil {
				return failure(way, err)
			}
			return w.settle("claims")
		}
		return failure(way, syscall.Link("claimants/"+e.Value, e.Path))
	})
}

func owner(name string) (value string, err error) {
	switch {
	case strings.HasSuffix(name, "-mkdir"):
		return readFile(name + "/owner")
	case strings.HasSuffix(name, "-symlink"):
		return os.Readlink(name)
	}
	return readFile(name)
}

func judgeClaims(j *judge, record []event) {
	var (
		single  = j.rule("O_EXCL, mkdir, symlink, link: the one winner has the name")
		taken   = j.ruleOfFailures("O_EXCL, mkdir, symlink, link: EEXIST only for a name that is taken")
		watched = j.rule("watch: prints every name that was made")
	)
	for _, e := range where(record, func(e event) bool { return e.Op == "claim" }) {
		if _, kept := j.keptCopy(e, e.Path); kept {
			continue
		}
		if e.Outcome == done {
			value, err := owner(e.Path)
			single.check(value == e.Value, "%v has won, but the name is that of %q (%v)", e, value, err)
		} else if e.Errno == syscall.EEXIST {
			_, err := os.Lstat(e.Path)
			value, _ := owner(e.Path)
			taken.check(err == nil && value != e.Value, "%v, but the name is that of %q (%v)", e, value, err)
		}
	}
	names, _ := list("claims")
	printed := j.watched()
	for _, name := range names {
		watched.check(strings.Contains(printed, "\t/claims/"+name+"\n"), "nothing of %s", name)
	}
}

// token has a directory with one file, which everybody renames.
var token = workload{
	name: "token",
	prepare: func(*stage) error {
		return cmp.Or(makeDirs("token"), writeFile("token/"+initial, syscall.O_CREAT, initial))
	},
	copies: func(machine) int { return 1 },
	round:  passToken,
	judge:  judgeToken,
}

func passToken(w *worker) {
	w.rest(150 * time.Millisecond)
	found := w.do(event{Op: "list", Path: "token"}, func(e *event) error {
		names, err := list("token")
		e.Value = strings.Join(names, " ")
		return err
	})
	if found.Outcome != done || period(time.Second)%6 > 1 {
		return
	}
	w.do(event{Op: "pass", Path: "token", Was: found.Value, Value: w.unique()}, func(e *event) error {
		if err := syscall.Rename(path.Join("token", e.Was), path.Join("token", e.Value)); err != nil {
			return failure("rename", err)
		}
		return w.settle("token")
	})
}

func judgeToken(j *judge, record []event) {
	last := event{Worker: "the judge", Op: "list", Path: "token", Start: now()}
	names, err := list("token")
	last.Value = strings.Join(names, " ")
	last.conclude(err)
	listings := append(succeeded(record, "list"), last)
	for i := range listings {
		listings[i].Start = listings[i].freshAsOf()
	}
	passes := where(record, func(e event) bool { return e.Op == "pass" })
	for i, e := range passes {
		if _, kept := j.keptCopy(e, "token/"+e.Value); kept {
			passes[i].Outcome = unknown
		}
	}
	fresh := j.rule("renames: listings are linearizable, and no name is moved twice")
	judgeRegister(j.rule("renames: a listing has exactly one name"), j.rule("renames: one that has failed never shows"), fresh, passes, listings)
	successors := map[string]event{}
	for _, e := range succeeded(passes, "pass") {
		rival, taken := successors[e.Was]
		fresh.check(!taken, "both %v and %v have moved %q", rival, e, e.Was)
		successors[e.Was] = e
	}
}
