// Testreport shortens the output of go test -json for CI's log. It prints what plain go test would,
// and then the slowest tests and a count. It exits with 1 if anything failed.
//
//	go test -json ./... | go run ./internal/lab/testreport
package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
)

const slowestShown = 40

// An event is a line of go test -json. Test is empty if it is about a whole package.
type event struct {
	Action, Package, Test, Output string
	Elapsed                       float64
}

type report struct {
	out     io.Writer
	running map[string]map[string][]byte // what each unfinished test has printed, by package
	ended   []event                      // without subtests
	failed  bool
}

func main() {
	if !summarize(os.Stdin, os.Stdout) {
		os.Exit(1)
	}
}

// summarize reports whether everything passed.
func summarize(in io.Reader, out io.Writer) bool {
	r := report{out: out, running: map[string]map[string][]byte{}}
	lines := bufio.NewScanner(in)
	lines.Buffer(nil, 1<<24)
	for lines.Scan() {
		var e event
		if json.Unmarshal(lines.Bytes(), &e) != nil {
			fmt.Fprintln(out, lines.Text())
			continue
		}
		r.add(e)
	}
	if err := lines.Err(); err != nil {
		fmt.Fprintln(out, "FAIL:", err)
		r.failed = true
	}
	r.finish()
	return !r.failed
}

func (r *report) add(e event) {
	if r.running[e.Package] == nil {
		r.running[e.Package] = map[string][]byte{}
	}
	tests := r.running[e.Package]
	switch e.Action {
	case "build-output":
		fmt.Fprint(r.out, e.Output)
	case "output":
		if !strings.HasPrefix(e.Output, "=== ") {
			tests[e.Test] = append(tests[e.Test], e.Output...)
		}
	case "pass", "skip", "fail":
		r.end(e, tests)
	}
}

func (r *report) end(e event, tests map[string][]byte) {
	if e.Test != "" && !strings.Contains(e.Test, "/") {
		r.ended = append(r.ended, e)
	}
	switch {
	case e.Action == "fail" && e.Test == "":
		// A panic or a timeout leaves its report with a test that never ends.
		for _, name := range slices.Backward(slices.Sorted(maps.Keys(tests))) {
			r.out.Write(tests[name])
		}
	case e.Action == "fail":
		r.out.Write(tests[e.Test])
	case e.Action == "pass" && e.Test == "":
		fmt.Fprintf(r.out, "ok  \t%s\t%.3fs\n", e.Package, e.Elapsed)
	}
	r.failed = r.failed || e.Action == "fail"
	delete(tests, e.Test)
}

func (r *report) finish() {
	slices.SortFunc(r.ended, func(a, b event) int { return cmp.Compare(b.Elapsed, a.Elapsed) })
	counts := map[string]int{}
	for i, e := range r.ended {
		counts[e.Action]++
		if i < slowestShown {
			fmt.Fprintf(r.out, "slowest: %6.1fs %s %s\n", e.Elapsed, e.Package, e.Test)
		}
	}
	fmt.Fprintf(r.out, "%d passed, %d failed, %d skipped\n", counts["pass"], counts["fail"], counts["skip"])
}
