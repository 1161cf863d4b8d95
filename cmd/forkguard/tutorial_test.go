package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

var installed = flag.String("installed", "", "run the tutorial with the `program` at this absolute path, and not with a new release build")

// A tutorialStep is a block of commands in the tutorial, with the output that the page shows for it.
type tutorialStep struct {
	commands string
	output   string
}

var stepBlocks = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)```\n)?")

// TestTutorial runs the commands of docs/tutorial.md in one shell, as a reader would,
// and compares what each block prints with what the page shows.
func TestTutorial(t *testing.T) {
	skip.Slow(t)
	s := newShell(t)
	s.useReleaseBuild()
	steps := readTutorial(t)
	t.Cleanup(func() { exec.Command("umount", "-l", filepath.Join(s.dir, "folder")).Run() })

	script := "trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n"
	for i, step := range steps {
		script += fmt.Sprintf("{\n%s} >said%d 2>&1\n", step.commands, i)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(s.said("said*"))
		}
	})
	s.ok(script)

	for i, step := range steps {
		pattern := strings.ReplaceAll(regexp.QuoteMeta(step.output), `\.\.\.`, ".*")
		said := s.said(fmt.Sprint("said", i))
		if !regexp.MustCompile("(?s)^" + pattern + "$").MatchString(said) {
			t.Errorf("%s\nprinted\n%s\nbut the tutorial shows\n%s", step.commands, said, step.output)
		}
	}
}

// readTutorial returns the steps that this machine can run, with a free port in place of the usual one.
func readTutorial(t *testing.T) []tutorialStep {
	page, err := os.ReadFile("../../docs/tutorial.md")
	if err != nil {
		t.Fatal(err)
	}
	text := strings.ReplaceAll(string(page), "127.0.0.1:7400", freeAddr(t))
	canMount := os.Geteuid() == 0 && syscall.Access("/dev/fuse", syscall.O_RDWR) == nil

	var steps []tutorialStep
	for section := range strings.SplitSeq(text, "\n## ") {
		title, _, _ := strings.Cut(section, "\n")
		if strings.Contains(title, "Mount") && !canMount {
			t.Log("the tutorial's mount is left out: that takes root and /dev/fuse")
			continue
		}
		for _, blocks := range stepBlocks.FindAllStringSubmatch(section, -1) {
			steps = append(steps, tutorialStep{commands: blocks[1], output: blocks[2]})
		}
	}
	if len(steps) < 10 {
		t.Fatalf("found only %d blocks of commands in the tutorial", len(steps))
	}
	return steps
}

// useReleaseBuild makes forkguard a release build, and keeps the development build as forkguard-dev.
func (s shell) useReleaseBuild() {
	program := filepath.Join(s.bin, "forkguard")
	if err := os.Rename(program, program+"-dev"); err != nil {
		s.Fatal(err)
	}
	if *installed != "" {
		if err := os.Symlink(*installed, program); err != nil {
			s.Fatal(err)
		}
		return
	}
	output, err := exec.Command("go", "build", "-buildvcs=false", "-tags", "release", "-o", program, ".").CombinedOutput()
	if err != nil {
		s.Fatalf("building a release: %v\n%s", err, output)
	}
}

// said returns the contents of the files in the shell's folder whose names match pattern.
func (s shell) said(pattern string) string {
	names, _ := filepath.Glob(filepath.Join(s.dir, pattern))
	var text strings.Builder
	for _, name := range names {
		contents, _ := os.ReadFile(name)
		text.Write(contents)
	}
	return text.String()
}
