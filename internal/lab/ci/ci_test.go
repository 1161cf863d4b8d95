//go:build linux

package main

import (
	"os"
	"strings"
	"testing"
	"time"
)

func shell(name, script string) *job {
	return &job{stage: "tests", name: name, args: []string{"sh", "-c", script}, judge: judgeTests}
}

func TestEveryFailureIsShownAndFailsTheRun(t *testing.T) {
	const pass = "echo chatter; echo '--- PASS: TestGood (0s)'; echo PASS"
	for name, c := range map[string]struct {
		job    *job
		want   string
		passes bool
	}{
		"a pass":               {shell("good", pass), "2 passed, 0 failed, 0 skipped", true},
		"a failed test":        {shell("bad", "echo the reason; exit 1"), "the reason", false},
		"a failed inner test":  {shell("bad", "echo '--- FAIL: TestInner'; seq 9; exit 1"), "--- FAIL: tests bad\n    --- FAIL: TestInner\n", false},
		"a race after the end": {shell("bad", "echo PASS; exit 66"), "exit status 66", false},
		"an early exit":        {shell("bad", "exit 0"), "--- FAIL: tests bad", false},
		"a kill":               {shell("bad", "kill -9 $$"), "killed", false},
		"a missing program":    {&job{stage: "lint", args: []string{"./missing"}}, "no such file", false},
	} {
		var out strings.Builder
		r := newReport(&out)
		first := shell("first", pass)
		first.then = func(string) []*job { return []*job{c.job} }
		q := queue{cores: 2, most: 4, waiting: []*job{first}}
		q.run(t.Context(), &scratch{work: t.TempDir()}, r)
		err := r.finish()
		if got := out.String(); (err == nil) != c.passes || !strings.Contains(got, c.want) || strings.Contains(got, "chatter") {
			t.Errorf("%s: the run ended with %v, and the output:\n%s", name, err, got)
		}
	}
}

func TestAnOpenBugThatDoesNotShowIsReported(t *testing.T) {
	var out strings.Builder
	r := newReport(&out)
	for name, v := range map[string]verdict{
		"script":      judgeScript(0, "", true),
		"TestFixed":   judgeOpenBug(0, "=== RUN   TestFixed\n--- PASS: TestFixed (0s)\n"),
		"stillScript": judgeScript(1, "THE BUG SHOWED: so", true),
		"TestStill":   judgeOpenBug(1, "THE BUG SHOWED: so"),
	} {
		r.add(result{job: &job{stage: "scenarios", name: name}, verdict: v})
	}
	err := r.finish()
	_, listed, _ := strings.Cut(out.String(), "take away its test's mark")
	if err != nil || !strings.Contains(listed, "scenarios script") || !strings.Contains(listed, "TestFixed") || strings.Contains(strings.ToLower(listed), "still") {
		t.Errorf("the run ended with %v, and the output:\n%s", err, &out)
	}
	for _, v := range []verdict{judgeScript(2, "", true), judgeScript(1, "Traceback", true), judgeScript(1, "THE BUG SHOWED: so", false),
		judgeOpenBug(1, "--- FAIL: TestX"), judgeOpenBug(0, "\n--- SKIP: TestX")} {
		if v != failed {
			t.Errorf("a failed set-up, or a new bug, has the verdict %q", v)
		}
	}
}

func TestTheLongestJobsStartWhileThereIsRoom(t *testing.T) {
	usual := func(name string, c class, wall, cpu time.Duration) *job {
		return &job{name: name, class: c, usual: cost{wall * time.Second, cpu * time.Second}}
	}
	q := queue{cores: 4, most: 8, running: map[*job]time.Time{}}
	q.add([]*job{usual("short", timed, 1, 1), usual("lone", lone, 99, 9), usual("long", timed, 9, 9), usual("middling", timed, 5, 5), usual("wide", timed, 3, 6)})
	now := time.Now()
	expect := func(l load, want string) {
		t.Helper()
		now = now.Add(rampTime)
		var started []string
		for j := q.take(now, l); j != nil; j = q.take(now, l) {
			started = append(started, j.name)
		}
		if got := strings.Join(started, " "); got != want {
			t.Fatalf("%q started, want %q", got, want)
		}
	}
	expect(load{shortOfMemory: true}, "long")
	expect(load{busyCores: 4}, "")
	expect(load{stolenCores: 2}, "")
	expect(load{}, "middling")
	expect(load{}, "") // the next usually takes two cores
	clear(q.running)
	expect(load{}, "wide short")
	expect(load{}, "")
	clear(q.running)
	expect(load{}, "lone")
}

func TestALoneJobWaitsForCompanyOnlyIfItsCoresAreTaken(t *testing.T) {
	q := queue{cores: 32, most: 64, running: map[*job]time.Time{}}
	q.add([]*job{{class: lone}, {class: lone}, {class: lone}})
	now := time.Now()
	crowded := load{busyCores: 16, stolenCores: 12}
	if q.take(now, crowded) == nil || q.take(now, crowded) != nil {
		t.Error("on a crowded machine, just one must run at a time")
	}
	if q.take(now, load{busyCores: 8}) == nil {
		t.Error("a second does not start beside the first, with 24 cores idle")
	}
}

func TestStolenTimeIsRememberedAfterABurst(t *testing.T) {
	m := meter{cores: 10}
	at := ticks{idle: 1}
	m.add(at)
	for range 20 {
		at.user, at.stolen = at.user+5, at.stolen+5
		m.add(at)
	}
	for range 20 {
		at.idle += 10
		m.add(at)
	}
	if l := m.load; l.stolenCores < 4 || l.busyCores > 1 {
		t.Errorf("two seconds after half of the cores were stolen, the load is %+v", l)
	}
}

func TestTheUsualTimesCanBeRead(t *testing.T) {
	text, err := os.ReadFile("../../../.ci/times")
	if err != nil {
		t.Fatal(err)
	}
	if times, err := parseTimes(string(text)); err != nil || times["tests ./client"].wall == 0 {
		t.Errorf("got %d times, and %v", len(times), err)
	}
}
