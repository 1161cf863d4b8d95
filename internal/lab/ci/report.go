//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

type verdict string

const (
	passed      verdict = "ok"
	failed      verdict = "FAIL"
	notTested   verdict = "NOT TESTED"
	bugShown    verdict = "open bug, shown"
	bugNotShown verdict = "open bug, not shown this time"
)

var (
	// testEnd matches the line with which a Go test, not a subtest, ends.
	testEnd = regexp.MustCompile(`(?m)^--- (PASS|FAIL|SKIP): `)
	// cause matches the lines that name what failed in a job, and why.
	cause = regexp.MustCompile(`(?m)^ *(--- FAIL: |\w+_test\.go:\d+: |panic: |WARNING: DATA RACE).*$`)
	// chatter matches the lines that go test prints about what did not fail.
	chatter = regexp.MustCompile(`(?m)^(=== | *--- (PASS|SKIP): |ok  \t|\?   \t).*\n`)
)

// linesShown is how much of each end of a failure's output is printed.
const linesShown = 300

// causesShown is how many lines of a failure are repeated at the end of the run, which may be all of its output that is kept.
const causesShown = 6

// A report prints results as they come, and sums them up.
type report struct {
	out                     io.Writer
	began                   time.Time
	passed, failed, skipped int
	verdicts                map[verdict][]string
	sums                    map[string]cost     // by stage, and by stage and package
	causes                  map[string][]string // by failed job
}

func newReport(out io.Writer) *report {
	return &report{out: out, began: time.Now(), verdicts: map[verdict][]string{}, sums: map[string]cost{}, causes: map[string][]string{}}
}

func (r *report) seconds() float64 { return time.Since(r.began).Seconds() }

func (r *report) progress(running, waiting int, load string) {
	fmt.Fprintf(r.out, "load at %.0fs: %d jobs running, %d waiting; %s\n", r.seconds(), running, waiting, load)
}

func (r *report) add(e result) {
	name := e.job.String()
	r.verdicts[e.verdict] = append(r.verdicts[e.verdict], name)
	r.count(e)
	r.sum(e.job.stage, e.cost)
	if pkg, _, isOneTest := strings.Cut(e.job.name, " "); isOneTest {
		r.sum(e.job.stage+" "+pkg, e.cost)
	}
	// Thousands of Go tests pass within a second.
	if e.verdict != passed || e.cost.wall >= time.Second || e.job.stage == "scenarios" {
		fmt.Fprintf(r.out, "%s: %s (%s, ended at %.0fs)\n", e.verdict, name, e.cost, r.seconds())
	}
	if e.verdict == failed {
		lines := strings.Split(strings.TrimSpace(chatter.ReplaceAllString(e.output, "")), "\n")
		r.causes[name] = append(slices.Clone(causesIn(lines)), "the machine meanwhile: "+e.load)
		if len(lines) > 2*linesShown {
			lines = slices.Concat(lines[:linesShown], []string{"[...]"}, lines[len(lines)-linesShown:])
		}
		fmt.Fprintf(r.out, "    %s\n", strings.Join(lines, "\n    "))
	}
}

// causesIn picks the last lines that Go's tests print about a failure, or else the last lines.
func causesIn(lines []string) []string {
	if found := cause.FindAllString(strings.Join(lines, "\n"), -1); found != nil {
		lines = found
	}
	return lines[max(0, len(lines)-causesShown):]
}

func (c cost) String() string {
	return fmt.Sprintf("%.1fs, %.1f CPU", c.wall.Seconds(), c.cpu.Seconds())
}

func (r *report) sum(name string, c cost) {
	r.sums[name] = cost{r.sums[name].wall + c.wall, r.sums[name].cpu + c.cpu}
}

func (r *report) count(e result) {
	switch {
	case e.verdict == failed:
		r.failed++
	case e.verdict != passed:
		r.skipped++
	case e.job.stage == "scenarios" && e.job.judge != nil:
		r.passed++
	case e.job.judge != nil:
		for _, end := range testEnd.FindAllStringSubmatch(e.output, -1) {
			if end[1] == "PASS" {
				r.passed++
			} else {
				r.skipped++
			}
		}
	}
}

func (r *report) finish() error {
	for _, name := range slices.Sorted(maps.Keys(r.sums)) {
		fmt.Fprintf(r.out, "sum: %s (%s)\n", name, r.sums[name])
	}
	r.list(notTested, "This machine could not run these tests:")
	r.list(bugNotShown, "These tests did not show their open bugs. If a bug is fixed, take away its test's mark:")
	for _, name := range r.verdicts[failed] {
		fmt.Fprintln(r.out, "--- FAIL:", name)
		for _, line := range r.causes[name] {
			fmt.Fprintf(r.out, "    %.300s\n", strings.TrimSpace(line))
		}
	}
	fmt.Fprintf(r.out, "%d open bugs showed\n%d passed, %d failed, %d skipped\n", len(r.verdicts[bugShown]), r.passed, r.failed, r.skipped)
	switch {
	case r.failed > 0:
		return fmt.Errorf("%d jobs failed, in %.0fs", r.failed, r.seconds())
	case len(r.verdicts) == 0:
		return errors.New("nothing matched")
	}
	return nil
}

func (r *report) list(v verdict, heading string) {
	if names := r.verdicts[v]; len(names) > 0 {
		fmt.Fprintf(r.out, "*** %s ***\n    %s\n", heading, strings.Join(names, "\n    "))
	}
}
