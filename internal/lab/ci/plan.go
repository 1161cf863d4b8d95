//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

var allStages = []string{"lint", "release", "ceph", "minio", "readme", "scenarios", "tests", "race"}

// A plan makes the jobs of each stage.
type plan struct {
	only, inPackage *regexp.Regexp
	times           map[string]cost
	packages        []string // the folders that have tests, such as ./client
	scratch         *scratch
	canMount        bool
}

func newPlan(only, inPackage *regexp.Regexp) (*plan, error) {
	p := &plan{only: only, inPackage: inPackage, canMount: os.Geteuid() == 0 && unix.Access("/dev/fuse", unix.W_OK) == nil}
	times, err := os.ReadFile(".ci/times")
	if err != nil {
		return nil, err
	}
	if p.times, err = parseTimes(string(times)); err != nil {
		return nil, err
	}
	list := exec.Command("go", "list", "-tags", "slow", "-f", "{{if or .TestGoFiles .XTestGoFiles}}.{{slice .ImportPath (len .Module.Path)}}{{end}}", "./...")
	list.Stderr = os.Stderr
	packages, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("listing the packages: %w", err)
	}
	p.packages = strings.Fields(string(packages))
	p.scratch, err = newScratch(p.canMount)
	return p, err
}

// parseTimes reads lines of wall seconds, CPU seconds and a job's name.
func parseTimes(text string) (map[string]cost, error) {
	times := map[string]cost{}
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var wall, cpu time.Duration
		if _, err := fmt.Sscan(line, &wall, &cpu); err != nil || wall <= 0 {
			return nil, fmt.Errorf(".ci/times has the line %q", line)
		}
		times[strings.Join(strings.Fields(line)[2:], " ")] = cost{wall * time.Second, cpu * time.Second}
	}
	return times, nil
}

// known gives a job its usual cost.
func (p *plan) known(j job) *job {
	j.usual = p.times[j.String()]
	return &j
}

// jobs returns the first jobs of the stages. The others follow from those.
func (p *plan) jobs(stages []string) ([]*job, error) {
	if len(stages) == 0 {
		stages = allStages
	}
	var first, later []*job
	for _, stage := range stages {
		switch stage {
		case "release":
			first = append(first, p.known(job{stage: stage, class: filler, args: []string{".ci/release"}}))
		case "race":
			// By default the race detector maps its memory anew for every large allocation. On a virtual
			// machine with a busy host that is many times slower than clearing it, which checks the same.
			env := []string{"GORACE=clear_shadow_mmap_threshold=1073741824 atexit_sleep_ms=0"}
			later = append(later, p.links(suite{stage: stage, race: true, env: env, files: onDisk})...)
		case "lint":
			later = append(later, p.known(job{stage: stage, class: filler, args: []string{".ci/lint"}}))
		case "ceph", "minio":
			later = append(later, p.known(job{stage: stage, class: wide, env: []string{p.programVariable()}, ownMounts: p.canMount, args: []string{".ci/" + stage, ".ci/s3"}}))
		case "readme":
			env := []string{"GOMAXPROCS=4", "GOFLAGS=" + os.Getenv("GOFLAGS") + " -p=6 -count=1"}
			later = append(later, p.known(job{stage: stage, class: wide, env: env, files: onDisk, ownMounts: p.canMount, args: []string{"go", "test", "./..."}}))
		case "scenarios":
			jobs, err := p.scenarios()
			if err != nil {
				return nil, err
			}
			later = append(later, jobs...)
		case "tests":
			later = append(later, p.links(suite{stage: stage, files: onDisk})...)
		default:
			return nil, fmt.Errorf("there is no stage %q, only %s", stage, strings.Join(allStages, ", "))
		}
	}
	if len(later) > 0 {
		first = append(first, p.compile(slices.Contains(stages, "race"), later))
	}
	return first, nil
}

// compile builds the program, and fills the build cache so that the later jobs do not each compile the same packages.
func (p *plan) compile(forRace bool, later []*job) *job {
	const script = `compile() { go list -tags=slow "$@" -export ./... >/dev/null; }
		if $1; then compile -race & else true & fi
		compile && go build -o "$0" ./cmd/forkguard && wait $!`
	args := []string{"sh", "-c", script, p.program(), fmt.Sprint(forRace)}
	return &job{stage: "build", name: "all", class: build, args: args, then: func(string) []*job { return later }}
}

func (p *plan) program() string { return filepath.Join(p.scratch.work, "program", "forkguard") }

func (p *plan) programVariable() string { return "FORKGUARD_TEST_PROGRAM=" + p.program() }

// A suite is one run of both tiers of the Go tests, in real time.
type suite struct {
	stage string
	race  bool
	files place
	env   []string
}

func (p *plan) links(s suite) (jobs []*job) {
	for _, pkg := range p.packages {
		if p.inPackage.MatchString(pkg) {
			jobs = append(jobs, p.link(s, pkg))
		}
	}
	return jobs
}

// link builds a package's tests and lists them.
func (p *plan) link(s suite, pkg string) *job {
	program := filepath.Join(p.scratch.work, s.stage, pkg, filepath.Base(pkg)+".test")
	script := `"$@" && cd ` + pkg + ` && exec "$0" -test.list '^(Test|Example|Fuzz)'`
	args := []string{"sh", "-c", script, program, "go", "test", "-c", "-tags=slow", fmt.Sprint("-race=", s.race), "-vet=off", "-ldflags=-s -w", "-o", program, pkg}
	whole, isLong := p.times[s.stage+" "+pkg]
	return &job{stage: "build", name: s.stage + " " + pkg, class: build, usual: cost{wall: whole.wall}, args: args, then: func(output string) (jobs []*job) {
		// A short package is one job. Each test of a long one is, so that no job keeps the run waiting.
		if !isLong && p.only.String() == "" {
			return []*job{p.test(s, pkg, program, "")}
		}
		for _, name := range testName.FindAllString(output, -1) {
			if p.only.MatchString(name) {
				jobs = append(jobs, p.test(s, pkg, program, name))
			}
		}
		return jobs
	}}
}

var testName = regexp.MustCompile(`(?m)^(Test|Example|Fuzz)\S*$`)

// test runs one test of a package, or all if name is empty.
func (p *plan) test(s suite, pkg, program, name string) *job {
	args := []string{program, "-test.v", "-test.paniconexit0", "-test.timeout=15m", "-test.parallel=8", fmt.Sprint("-test.short=", s.race)}
	if name != "" {
		args = append(args, "-test.run=^"+name+"$")
	}
	env := append(slices.Clone(s.env), fmt.Sprint("GOMAXPROCS=", min(runtime.NumCPU(), 8)), p.programVariable())
	return p.known(job{stage: s.stage, name: strings.TrimSpace(pkg + " " + name), dir: pkg, files: s.files, env: env, args: args, ownMounts: p.canMount, judge: judgeTests})
}

func judgeTests(code int, output string) verdict {
	if code != 0 || !slices.Contains(strings.Split(output, "\n"), "PASS") {
		return failed
	}
	return passed
}
