//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// A rule is one promise, with how often it was put to the test and what broke it.
type rule struct {
	name       string
	judged     int
	violations []string
	// mayIdle is set if it judges only failures, which a run need not have.
	mayIdle bool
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

// ruleOfFailures is rule for one that may be idle.
func (j *judge) ruleOfFailures(name string) *rule {
	r := j.rule(name)
	r.mayIdle = true
	return r
}

// report prints a line for each rule, and writes all violations to a file.
func (j *judge) report(file string) (broken bool) {
	const shown = 3
	var all []string
	for _, r := range j.rules {
		if r.judged == 0 && !r.mayIdle {
			r.violations = append(r.violations, "it has judged nothing")
		}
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
