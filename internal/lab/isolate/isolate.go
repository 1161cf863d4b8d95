// Package isolate runs each of a package's tests in a process of its own.
//
// Between its fork and its exec, a child has a copy of every descriptor of its parent. On a mount, closing
// that copy saves the file, and until then the file stays open and keeps its locks. So two tests that use a
// mount must never run at once in one process.
package isolate

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

// Run takes the place of m.Run. It runs as many tests at a time as -parallel says, or else as processes does.
// Subtests run one at a time, and t.Parallel changes nothing but the order.
func Run(m *testing.M, processes int) (code int) {
	flag.Set("test.parallel", strconv.Itoa(processes))
	flag.Parse()
	if option[int]("parallel") == 1 || needsOneProcess() {
		flag.Set("test.parallel", "1")
		return m.Run()
	}
	names, err := again("-test.list=(?:" + option[string]("run") + ")").CombinedOutput()
	if err != nil {
		fmt.Printf("%slisting the tests: %v\n", names, err)
		return 2
	}
	tests := slices.DeleteFunc(strings.Fields(string(names)), func(name string) bool { return strings.HasPrefix(name, "Benchmark") })
	if len(tests) == 0 {
		return m.Run() // which says so
	}
	if !runEach(slices.Repeat(tests, int(option[uint]("count")))) {
		fmt.Println("FAIL")
		return 1
	}
	fmt.Println("PASS")
	return 0
}

// option returns the value of one of go test's flags.
func option[T any](name string) T {
	return flag.Lookup("test." + name).Value.(flag.Getter).Get().(T)
}

// needsOneProcess reports whether the flags ask for anything but whole tests, or for one report on them all.
func needsOneProcess() bool {
	isSet := func(name string) bool { return option[string](name) != "" }
	whole := []string{"list", "bench", "fuzz", "cpuprofile", "memprofile", "blockprofile", "mutexprofile", "trace"}
	return slices.ContainsFunc(whole, isSet) || testing.CoverMode() != "" || strings.Contains(option[string]("run"), "/")
}

// again returns a command that runs this program with its flags, and then some.
func again(flags ...string) *exec.Cmd {
	cmd := exec.Command(os.Args[0], slices.Concat(os.Args[1:], []string{"-test.parallel=1", "-test.count=1", "-test.testlogfile="}, flags)...)
	cmd.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	return cmd
}

// runEach prints each test's output once it has ended, and reports whether all have passed.
func runEach(tests []string) bool {
	var (
		running errgroup.Group
		mu      sync.Mutex
		failed  bool
	)
	running.SetLimit(option[int]("parallel"))
	for _, name := range tests {
		running.Go(func() error {
			mu.Lock()
			givenUp := failed && option[bool]("failfast")
			mu.Unlock()
			if givenUp {
				return nil
			}
			output, err := again("-test.run=^" + name + "$").CombinedOutput()
			mu.Lock()
			defer mu.Unlock()
			for line := range bytes.Lines(output) {
				if verdict := string(bytes.Trim(line, "\x16\n")); verdict != "PASS" && verdict != "FAIL" { // \x16 comes with -json.
					os.Stdout.Write(line)
				}
			}
			if err != nil {
				fmt.Printf("%s: %v\n", name, err)
				failed = true
			}
			return err
		})
	}
	return running.Wait() == nil
}
