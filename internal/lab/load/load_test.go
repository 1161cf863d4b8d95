package load

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/lab/load/check"
	"forkguard.dev/forkguard/internal/lab/load/loadtest"
	"forkguard.dev/forkguard/internal/lab/load/report"
	"forkguard.dev/forkguard/internal/lab/load/target"
	"forkguard.dev/forkguard/internal/lab/load/team"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/lab/trace"
)

func options(system target.System) Options {
	return Options{System: system, Timeout: time.Minute, Progress: func(string, int, *atomic.Int64) func() { return func() {} }}
}

func runOn(t *testing.T, src trace.Source, o Options) *report.Report {
	t.Helper()
	plan, err := NewPlan(src, team.Alone(), "")
	if err != nil {
		t.Fatal(err)
	}
	r, err := plan.Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func wantClean(t *testing.T, r *report.Report, ops int) {
	t.Helper()
	if !r.Clean() || r.Unchecked != 0 || r.Ops != ops || r.Inspected == 0 {
		t.Fatalf("%+v\n%s", r.Counts, strings.Join(r.Problems, "\n"))
	}
}

// written makes a trace of lines whose fields are separated by spaces.
func written(t *testing.T, tree, ops string) trace.Folder {
	dir := t.TempDir()
	for name, text := range map[string]string{trace.TreeFile: tree, trace.OpsFile: ops} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(strings.ReplaceAll(text, " ", "\t")), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	return trace.Folder(dir)
}

func TestRightAnswersAreNeverCalledWrong(t *testing.T) {
	for seed := range seeded.Seeds(t, 8) {
		m := newMemory("")
		m.delay = time.Duration(seed) * 300 * time.Microsecond
		r := runOn(t, loadtest.Races{Seed: seed, Lines: 5000, Gap: 20 * time.Microsecond}, options(m))
		wantClean(t, r, 5000)
		if r.Refused < 500 || r.Refused > 4500 {
			t.Fatalf("%d of 5000 were refused: the trace does not race", r.Refused)
		}
	}
}

func TestUnknownOutcomesAreFailuresButExplainAnswers(t *testing.T) {
	for _, bug := range []string{"silent before", "silent after", "silent and late"} {
		for seed := range seeded.Seeds(t, 5) {
			m := newMemory(bug)
			m.delay, m.every = time.Millisecond, 150
			r := runOn(t, loadtest.Races{Seed: seed, Lines: 2000, Gap: 20 * time.Microsecond}, options(m))
			if r.Failed != m.struck || r.Failed == 0 || r.Wrong+r.Lost != 0 || r.Save.Max != report.FailedMS && r.LargeSave.Max != report.FailedMS {
				t.Fatalf("%s struck %d times: %+v\n%s", bug, m.struck, r.Counts, strings.Join(r.Problems, "\n"))
			}
		}
	}
}

// Where one operation follows another, every single lie must be caught.
func TestEveryPlantedBugIsCaught(t *testing.T) {
	var ops strings.Builder
	for i := range 100 {
		fmt.Fprintf(&ops, "+ 0 write /d/f %d\n+ 0 read /d/f\n+ 0 stat /d/f\n+ 0 list /d\n", []int{3, 9, 2000, 70000}[i%4])
	}
	src := written(t, "/d/f 10\n", ops.String())
	for bug, words := range map[string]string{
		"stale read": "it is stale", "wrong byte": "bytes that nobody wrote", "short read": "not true", "hidden file": "no such file",
		"short listing": "list /d", "false refusal": "write /d/f", "false order": "after an update that began",
	} {
		m := newMemory(bug)
		m.every = 7
		r := runOn(t, src, options(m))
		if m.struck == 0 || r.Wrong+r.Lost < m.struck || !strings.Contains(strings.Join(r.Problems, "\n"), words) {
			t.Errorf("%s struck %d times: %+v\n%s", bug, m.struck, r.Counts, strings.Join(r.Problems, "\n"))
		}
	}
}

func TestPlantedBugsAreCaughtAmongRaces(t *testing.T) {
	for _, bug := range []string{"stale read", "wrong byte", "short listing", "hidden file", "lost save"} {
		m := newMemory(bug)
		m.every = 5
		if r := runOn(t, loadtest.Races{Lines: 5000, Gap: 50 * time.Microsecond}, options(m)); r.Wrong == 0 {
			t.Errorf("%s struck %d times unnoticed", bug, m.struck)
		}
	}
}

func TestSaveThatNobodyReadsIsFoundLost(t *testing.T) {
	m := newMemory("lost save")
	m.every = 2
	r := runOn(t, written(t, "/a 100\n/b 100\n", "0 0 write /a 100\n+ 0 write /b 100\n"), options(m))
	if r.Lost != 1 || r.Wrong != 0 || !strings.Contains(r.Problems[0], "/b") {
		t.Fatalf("%+v %q", r.Counts, r.Problems)
	}
}

func TestMountedDirectory(t *testing.T) {
	o := options(target.NewDirectory(t.TempDir()))
	o.Root = "/run"
	wantClean(t, runOn(t, loadtest.Races{Lines: 3000, Gap: 20 * time.Microsecond}, o), 3000)
}

func TestGeneratedTraces(t *testing.T) {
	skip.Slow(t)
	for _, profile := range trace.Profiles {
		src, err := trace.Generate(trace.Recipe{Profile: profile, Users: 50, Files: 3000, Scales: []float64{0.5}, Duration: 200 * time.Millisecond, MaxBytes: 10 << 20})
		if err != nil {
			t.Fatal(err)
		}
		r := runOn(t, src, options(newMemory("")))
		wantClean(t, r, r.Ops)
		var table, page bytes.Buffer
		both := []*report.Report{r, r}
		if report.WriteTable(&table, both) != nil || report.WriteHTML(&page, both) != nil ||
			!strings.Contains(table.String(), "save p99") || strings.Contains(page.String(), "NaN") || strings.Contains(page.String(), "ZgotmplZ") {
			t.Fatalf("%s:\n%s\n%s", profile, &table, &page)
		}
	}
}

// A freezer is servers whose one fault stops the system.
type freezer struct {
	*memory
	frozen bool
	log    []string
}

func (f *freezer) Pids() []int { return []int{os.Getpid()} }

func (f *freezer) Fault(_ context.Context, op, who string) (int, error) {
	f.mu.Lock()
	f.frozen, f.log = true, append(f.log, op+" "+who)
	time.Sleep(500 * time.Millisecond) // however late this began
	return 2, nil
}

func (f *freezer) Heal(context.Context) error {
	if f.frozen {
		f.mu.Unlock()
	}
	f.frozen, f.log = false, append(f.log, "heal")
	return nil
}

// A closed loop would see one slow operation here, not a quarter of them.
func TestStallCountsAgainstEveryOperationThatWasDue(t *testing.T) {
	var ops strings.Builder
	for ms := range 1500 {
		if ms == 100 {
			ops.WriteString("100000 - pause leader\n100000 - heal -\n")
		}
		fmt.Fprintf(&ops, "%d 0 stat /f\n", ms*1000)
	}
	f := &freezer{memory: newMemory("")}
	o := options(f)
	o.Servers = f
	r := runOn(t, written(t, "/f 1\n", ops.String()), o)
	wantClean(t, r, 1500)
	if r.Read.P99 < 400 || r.LongestStall < 400 || r.Faults[0].What != "pause leader 2" || !slices.Equal(f.log, []string{"pause leader", "heal", "heal"}) {
		t.Fatalf("%+v %v", r, f.log)
	}
}

func runShared(t *testing.T, src trace.Source, m *memory) *report.Report {
	const size = 3
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var mu sync.Mutex
	var reports []*report.Report
	g, ctx := errgroup.WithContext(t.Context())
	for share := range size {
		g.Go(func() (err error) {
			var tm *team.Team
			if share == 0 {
				tm, err = team.Host(ctx, l, size)
			} else {
				tm, err = team.Join(ctx, l.Addr().String(), share, size)
			}
			if err != nil {
				return err
			}
			defer tm.Close()
			plan, err := NewPlan(src, tm, "")
			if err != nil {
				return err
			}
			o := options(m)
			// The clocks begin 100 ms apart, and part by 900 in a million.
			o.since = func(zero time.Time) time.Duration {
				d := time.Since(zero)
				return d + time.Duration(share)*(50*time.Millisecond+d*450/1e6)
			}
			r, err := plan.Run(t.Context(), o)
			mu.Lock()
			defer mu.Unlock()
			reports = append(reports, r)
			return err
		})
	}
	if err := g.Wait(); err != nil {
		t.Fatal(err)
	}
	if a, b := reports[0], reports[size-1]; a.Counts != b.Counts || a.Read != b.Read {
		t.Fatalf("the shares disagree: %+v and %+v", a, b)
	}
	return reports[0]
}

func TestSharesMakeOneReport(t *testing.T) {
	src := loadtest.Races{Lines: 3000, Gap: 20 * time.Microsecond}
	r := runShared(t, src, newMemory(""))
	wantClean(t, r, 3000)
	if n := r.Read.Count + r.Save.Count + r.LargeRead.Count + r.LargeSave.Count; n != 3000 || r.Users != 8 {
		t.Fatalf("%d latencies of %d users", n, r.Users)
	}
	if r := runShared(t, src, newMemory("short read")); r.Wrong == 0 {
		t.Fatal("short reads went unnoticed")
	}
}

// One user saves, and every few milliseconds one in another share reads.
func TestLiesAreCaughtAcrossShares(t *testing.T) {
	var ops strings.Builder
	for i := range 100 {
		fmt.Fprintf(&ops, "%d %d write /f %d\n%d 2 read /f\n", i*10_000, i%2, 100+i, i*10_000+5000)
	}
	for bug, kind := range map[string]string{"stale read": "read " + check.Stale, "false order": "write " + check.Misordered} {
		m := newMemory(bug)
		m.every = 5
		if r := runShared(t, written(t, "/f 10\n", ops.String()), m); r.Kinds[kind] == 0 {
			t.Errorf("%s struck %d times: %v", bug, m.struck, r.Kinds)
		}
	}
}

func TestTreeThatContradictsItself(t *testing.T) {
	for tree, want := range map[string]string{
		"/a 1\n/a/b/c 1\n":  "tree.tsv:2: /a/b/c lies below the file /a",
		"/a/b 1\n#\n/a 1\n": "tree.tsv:3: /a is in the tree already",
	} {
		if _, err := NewPlan(written(t, tree, ""), team.Alone(), ""); err == nil || err.Error() != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestFarUsersAreReportedApart(t *testing.T) {
	src, err := trace.Generate(trace.Recipe{Profile: "even", Users: 100, Files: 100, Scales: []float64{0.5}, Duration: 200 * time.Millisecond, MaxBytes: 1 << 20})
	if err != nil {
		t.Fatal(err)
	}
	o := options(newMemory(""))
	o.FarShare = 0.25
	r := runOn(t, src, o)
	near, far := r.Near.Read.Count, r.Far.Read.Count
	if near+far != r.Read.Count || near < 2*far || near > 4*far {
		t.Errorf("of %d reads, %d were near and %d far", r.Read.Count, near, far)
	}
}
