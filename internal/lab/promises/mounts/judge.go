//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A rule is one promise, with how often it was put to the test and what broke it.
type rule struct {
	name       string
	judged     int
	violations []string
}

func (r *rule) check(held bool, format string, args ...any) bool {
	r.judged++
	if !held {
		r.violations = append(r.violations, fmt.Sprintf(format, args...))
	}
	return held
}

type judge struct {
	*stage
	healed moment                   // when the last fault was over
	kept   map[string][]keptChanges // by machine
	rules  []*rule
}

func newJudge(s *stage, healed moment) *judge {
	j := &judge{stage: s, healed: healed, kept: map[string][]keptChanges{}}
	for _, m := range machines {
		j.kept[m.Name] = readKept(s.home(m))
	}
	return j
}

func (j *judge) rule(name string) *rule {
	i := slices.IndexFunc(j.rules, func(r *rule) bool { return r.name == name })
	if i < 0 {
		i, j.rules = len(j.rules), append(j.rules, &rule{name: name})
	}
	return j.rules[i]
}

// report prints a line for each rule, and writes all violations to a file.
func (j *judge) report(file string) (broken bool) {
	const shown = 3
	var all []string
	for _, r := range j.rules {
		fmt.Printf("%-78s %7d judged %5d violations\n", r.name, r.judged, len(r.violations))
		for i, violation := range r.violations {
			if all = append(all, r.name+": "+violation+"\n"); i < shown {
				fmt.Println("    " + violation)
			}
		}
	}
	os.WriteFile(file, []byte(strings.Join(all, "")), 0o644)
	return len(all) > 0
}

func (j *judge) judgeProgress(c *crew, stuck []string) {
	r := j.rule("progress: every program succeeds again after the last fault")
	for _, m := range c.members {
		r.check(!slices.Contains(stuck, m.name), "%s hangs, or keeps failing", m.name)
	}
}

// judgeFailures demands that a live mount fail a call only where the documents say so.
// The failures of commands are for their own workloads to judge.
func (j *judge) judgeFailures(record []event) {
	patience := j.rule("patience: a call fails only for a dead mount, a lost race, lock or lease")
	bystanders := j.rule("patience: a call does not fail for another program's lost lock")
	fenced := map[string][]moment{}
	for _, m := range machines {
		fenced[m.Name] = j.timesOfLostLocks(m)
	}
	for _, e := range record {
		const slack = moment(20 * time.Millisecond) // The log's clock is another.
		isDuring := func(at moment) bool { return e.Start-slack <= at && at <= e.End+slack }
		lostLock := e.Errno == syscall.EIO && e.Granted != 0
		lostLease := e.Errno == syscall.EIO && slices.ContainsFunc(j.kept[e.Machine], func(k keptChanges) bool { return k.at < e.End })
		r := patience
		if e.Errno == syscall.EIO && slices.ContainsFunc(fenced[e.Machine], isDuring) {
			r = bystanders
		}
		r.check(e.Errno == 0 || e.mountDied() || lostRace(e) || lostLock || lostLease, "%v", e)
	}
}

// timesOfLostLocks returns when a mount has logged that it has a lost lock, which fences all of its programs.
func (j *judge) timesOfLostLocks(m machine) (times []moment) {
	log, _ := os.ReadFile(j.log(m.Name + ".log"))
	for line := range strings.Lines(string(log)) {
		stamp, _, _ := strings.Cut(strings.TrimPrefix(line, "time="), " ")
		at, err := time.Parse(time.RFC3339, stamp)
		if err == nil && (strings.Contains(line, "the lock or lease was lost") || strings.Contains(line, "a lost lock is being released")) {
			times = append(times, now()-moment(time.Since(at)))
		}
	}
	return times
}

func lostRace(e event) bool {
	return e.Op == "claim" && e.Errno == syscall.EEXIST || e.Op == "pass" && e.Errno == syscall.ENOENT
}

// keptChanges are what a mount has put in one folder of unsaved/.
type keptChanges struct {
	at     moment
	copies map[string]string // by path: the file that has its contents, or ""
}

func readKept(home string) (all []keptChanges) {
	lists, _ := filepath.Glob(filepath.Join(home, "unsaved", "*", "changes.txt"))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		info, err := os.Stat(list)
		if err != nil || strings.HasPrefix(string(text), "Writes to an open file") { // Those were not deferred, and excuse nothing.
			continue
		}
		k := keptChanges{at: now() - moment(time.Since(info.ModTime())), copies: map[string]string{}}
		for line := range strings.Lines(string(text)) {
			fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
			for _, field := range fields[1:] {
				if path, isPath := strings.CutPrefix(field, "/"); isPath {
					k.copies[path] = ""
				} else {
					k.copies[fields[1][1:]] = filepath.Join(filepath.Dir(list), field)
				}
			}
		}
		all = append(all, k)
	}
	return all
}

// keptCopy reports whether the machine of an event has said, in unsaved/, that a change
// to a path was not saved since then. It returns the copy of the file, if there is one.
func (j *judge) keptCopy(e event, path string) (copy string, kept bool) {
	const slack = moment(20 * time.Millisecond) // The times of files are coarse.
	for _, k := range j.kept[e.Machine] {
		if file, listed := k.copies[path]; listed && k.at+slack > e.Start {
			return file, true
		}
	}
	return "", false
}

func (j *judge) judgeWorkloads(chosen []workload, record []event) error {
	if !j.enter(admin) {
		return fmt.Errorf("the mount of %s is gone", admin.Name)
	}
	byWorkload := groupBy(record, func(e event) string { return e.Workload })
	for _, load := range chosen {
		load.judge(j, byWorkload[load.name])
	}
	return nil
}

// judgeDevices demands that nothing has crashed, and that honest nodes have raised no alarm.
func (j *judge) judgeDevices() {
	r := j.rule("no false alarm: logs, status, notes, audit and check are clean")
	for _, m := range machines {
		log, _ := os.ReadFile(j.log(m.Name + ".log"))
		r.check(!strings.Contains(strings.ToLower(string(log)), "tampering"), "the log of %s speaks of tampering", m.Name)
		await(func() bool { return j.enter(m) })
		_, err := j.forkguard(m, "", "status")
		r.check(err == nil, "status on %s: %v", m.Name, err)
		j.forkguard(m, "", "stat", "/") // A command leaves its device sealed.
		note, err := j.forkguard(m, "", "note")
		if err == nil {
			_, err = j.forkguard(admin, note, "compare", "-")
		}
		r.check(err == nil, "the note of %s: %v", m.Name, err)
	}
	for _, name := range []string{"audit", "check"} {
		_, err := j.forkguard(admin, "", name)
		r.check(err == nil, "%s: %v", name, err)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	r = j.rule("no crash: a mount or a watch ends only when it is killed")
	r.judged, r.violations = j.starts, j.crashes
}
