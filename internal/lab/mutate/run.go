package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A test is one test function, and what it does with no mutant.
type test struct {
	dir, name string
	baseline  result
}

func (t *test) String() string { return t.dir + " " + t.name }

// limit is how long a test may take before it is thought to hang.
func (t *test) limit() time.Duration {
	if !t.baseline.passed {
		return 2 * time.Minute
	}
	return 10*time.Second + 4*t.baseline.took
}

// A result is what became of one run of one test.
type result struct {
	passed  bool
	took    time.Duration
	reached map[int]bool // the mutants whose clause had the other value at least once
	output  []byte
}

// A runner runs tests, each in a process of its own.
type runner struct {
	work  string
	slots chan struct{}
}

func (r *runner) program(dir string) string { return filepath.Join(r.work, path.Base(dir)+".test") }

// list returns the tests that match a pattern. It leaves out those that
// would leave a mount behind when they are killed, and the one that forbids the
// imports of switchFile.
func (r *runner) list(pattern string) ([]*test, error) {
	wanted, err := regexp.Compile(pattern)
	if err != nil {
		return nil, err
	}
	var suite []*test
	for _, dir := range tested {
		if files, _ := filepath.Glob(dir + "/*_test.go"); len(files) == 0 {
			continue
		}
		names, err := exec.Command(r.program(dir), "-test.list", "^(Test|Fuzz|Example)").Output()
		if err != nil {
			return nil, fmt.Errorf("listing the tests of %s: %w", dir, err)
		}
		for name := range strings.FieldsSeq(string(names)) {
			t := &test{dir: dir, name: name}
			if wanted.MatchString(t.String()) && !strings.Contains(name, "Mount") && name != "TestImportsPointDown" {
				suite = append(suite, t)
			}
		}
	}
	return suite, nil
}

// profile runs each test with no mutant, and returns those that pass.
func (r *runner) profile(suite []*test) []*test {
	inParallel(suite, cap(r.slots), func(t *test) { t.baseline = r.run(context.Background(), t, 0) })
	return slices.DeleteFunc(suite, func(t *test) bool {
		if !t.baseline.passed {
			log.Printf("%v fails with no mutant, and is left out:\n%.2000s", t, t.baseline.output)
		}
		return !t.baseline.passed
	})
}

// run runs a test with the mutant of a number, or with none for zero.
func (r *runner) run(ctx context.Context, t *test, number int) result {
	r.slots <- struct{}{}
	defer func() { <-r.slots }()
	scratch, err := os.MkdirTemp(r.work, "")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(scratch)
	logFile := filepath.Join(scratch, "reached")
	if err := os.WriteFile(logFile, nil, 0o600); err != nil {
		log.Fatal(err)
	}

	ctx, cancel := context.WithTimeout(ctx, t.limit())
	defer cancel()
	cmd := exec.CommandContext(ctx, r.program(t.dir), "-test.short", "-test.failfast", "-test.run", "^"+t.name+"$")
	cmd.Dir = t.dir
	cmd.Env = append(environment(r.work), fmt.Sprint("MUTANT=", number), "MUTANT_LOG="+logFile, "TMPDIR="+scratch,
		"GOMAXPROCS=2", "RAPID_SEED=1", "RAPID_CHECKS=25", "RAPID_SHRINKTIME=1ms", "RAPID_NOFAILFILE=true")
	cmd.WaitDelay = time.Second
	began := time.Now()
	output, err := cmd.CombinedOutput()
	return result{passed: err == nil, took: time.Since(began), reached: readNumbers(logFile), output: output}
}

func readNumbers(file string) map[int]bool {
	data, _ := os.ReadFile(file)
	numbers := map[int]bool{}
	for field := range strings.FieldsSeq(string(data)) {
		number, _ := strconv.Atoi(field)
		numbers[number] = true
	}
	return numbers
}

// inParallel calls do for each item, with at most limit calls at once.
func inParallel[T any](items []T, limit int, do func(T)) {
	var running sync.WaitGroup
	slots := make(chan struct{}, limit)
	for _, item := range items {
		slots <- struct{}{}
		running.Go(func() {
			do(item)
			<-slots
		})
	}
	running.Wait()
}
