//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Lines that mark a script.
const (
	openBugMark = "# Open bug: expected to fail."
	loneMark    = "# Runs alone: "        // and why
	byNameMark  = "# Runs only by name: " // and why
)

// shownMark comes before what a test of an open bug has seen.
const shownMark = "THE BUG SHOWED: "

const scriptFolder = "internal/lab/scenarios/"

var limited = []string{"timeout", "--kill-after", "30", "420"}

// scenarios returns a short job, after which the scripts and the Go tests of open bugs run.
func (p *plan) scenarios() ([]*job, error) {
	if !p.canMount {
		fmt.Println("*** without root and /dev/fuse, THE SCENARIOS ARE NOT RUN ***")
		return nil, nil
	}
	scripts, err := p.scripts(p.program())
	if err != nil {
		return nil, err
	}
	bugs, err := p.openBugs()
	if err != nil {
		return nil, err
	}
	all := slices.DeleteFunc(append(scripts, bugs...), func(j *job) bool { return !p.only.MatchString(j.name) })
	if len(all) == 0 {
		return nil, nil
	}
	// Some scripts build an old release, and have no network to fetch its modules with.
	script := `for old in ee36c88 2f4f95cf; do git archive $old go.mod go.sum | tar -xC "$0" --one-top-level=$old && go -C "$0/$old" mod download || exit; done`
	return []*job{{stage: "build", name: "old modules", class: build, usual: cost{wall: time.Hour}, args: []string{"sh", "-c", script, p.scratch.work},
		then: func(string) []*job { return all }}}, nil
}

func (p *plan) scripts(program string) (jobs []*job, err error) {
	atTop, _ := filepath.Glob(scriptFolder + "*.sh")
	inFolders, _ := filepath.Glob(scriptFolder + "*/*.sh")
	for _, path := range slices.Concat(atTop, inFolders) {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		lines := strings.Split(string(text), "\n")
		has := func(mark string) bool {
			return slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, mark) })
		}
		if has(byNameMark) && p.only.String() == "" {
			continue
		}
		isOpen := has(openBugMark)
		j := job{stage: "scenarios", name: strings.TrimSuffix(strings.TrimPrefix(path, scriptFolder), ".sh"), files: onDisk, ownMounts: true,
			args:  slices.Concat(limited, []string{"bash", path, program}),
			judge: func(code int, output string) verdict { return judgeScript(code, output, isOpen) }}
		if has(loneMark) || has(byNameMark) {
			j.class = lone
		}
		jobs = append(jobs, p.known(j))
	}
	return jobs, nil
}

// judgeScript takes 0 to mean that the program behaved, 1 that it did not, 77 that this machine
// could not test it, and anything else that the set-up failed. A failed command gives 1 too,
// so an open bug has shown only if the script says so.
func judgeScript(code int, output string, isOpen bool) verdict {
	switch {
	case code == 77:
		return notTested
	case code == 0 && isOpen:
		return bugNotShown
	case code == 0:
		return passed
	case code == 1 && isOpen && strings.Contains(output, shownMark):
		return bugShown
	default:
		return failed
	}
}

var testOrMark = regexp.MustCompile(`(?m)^func (Test\w*)\(|^\topenbug\.Expect\(`)

// openBugs returns a job for each Go test that calls openbug.Expect.
func (p *plan) openBugs() (jobs []*job, err error) {
	for _, pkg := range p.packages {
		files, _ := filepath.Glob(pkg + "/*_test.go")
		for _, file := range files {
			text, err := os.ReadFile(file)
			if err != nil {
				return nil, err
			}
			var name string
			for _, match := range testOrMark.FindAllStringSubmatch(string(text), -1) {
				if match[1] != "" {
					name = match[1]
					continue
				}
				jobs = append(jobs, p.known(job{stage: "scenarios", name: name, files: onDisk, ownMounts: true, env: []string{"FORKGUARD_OPEN_BUGS=1", p.programVariable()}, judge: judgeOpenBug,
					args: slices.Concat(limited, []string{"go", "test", "-tags=slow", "-vet=off", "-count=1", "-v", "-run", "^" + name + "$", pkg})}))
			}
		}
	}
	return jobs, nil
}

func judgeOpenBug(code int, output string) verdict {
	switch {
	case strings.Contains(output, shownMark):
		return bugShown
	case code == 0 && strings.Contains(output, "\n--- PASS: "):
		return bugNotShown
	default:
		return failed
	}
}
