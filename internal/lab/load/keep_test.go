package load

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/load/loadtest"
	"forkguard.dev/forkguard/internal/lab/load/report"
	"forkguard.dev/forkguard/internal/lab/load/team"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/trace"
)

// keeper returns a function that runs one trace after another on m's one tree.
func keeper(t *testing.T, m *memory) func(trace.Source) (*report.Report, error) {
	file, runs := filepath.Join(t.TempDir(), "tree"), 0
	return func(src trace.Source) (*report.Report, error) {
		plan, err := NewPlan(src, team.Alone(), file)
		if err != nil {
			return nil, err
		}
		o := options(m)
		o.Root, runs = fmt.Sprint("/run", runs), runs+1
		r, err := plan.Run(t.Context(), o)
		if err != nil || len(m.root.children) != 1 {
			t.Fatalf("%d trees, %v", len(m.root.children), err)
		}
		return r, nil
	}
}

func TestRunsGoOnFromAKeptTree(t *testing.T) {
	run := keeper(t, newMemory(""))
	for seed := range seeded.Seeds(t, 20) {
		r, err := run(loadtest.Races{Seed: seed, Lines: 500, Gap: 20 * time.Microsecond})
		if err != nil {
			t.Fatal(err)
		}
		wantClean(t, r, 500)
	}
	if _, err := run(written(t, "/other 1\n", "")); err == nil || !strings.Contains(err.Error(), "another tree") {
		t.Fatalf("a trace with another tree: %v", err)
	}
}

func TestKeptTreeIsStillChecked(t *testing.T) {
	const tree = "/d/f 100\n"
	save, read := written(t, tree, "0 0 write /d/f 100\n+ 0 read /d/f\n"), written(t, tree, "0 0 read /d/f\n")
	for _, c := range []struct {
		first, second    string // the bugs of two runs
		then             trace.Source
		wrong, unchecked int
	}{
		{"", "stale read", read, 2, 0},   // once more in the end
		{"", "lost save", save, 2, 0},    // the same line of an earlier run does not pass for it
		{"silent after", "", read, 0, 2}, // nobody knows whether it was saved
	} {
		m := newMemory(c.first)
		m.every = 1
		run := keeper(t, m)
		run(save)
		m.bug = c.second
		if r, err := run(c.then); err != nil || r.Wrong+r.Lost != c.wrong || r.Unchecked != c.unchecked {
			t.Errorf("%q, then %q: %v, %+v", c.first, c.second, err, r)
		}
	}
}
