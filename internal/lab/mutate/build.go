package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
)

// build makes a test program for each package, with every mutant in it.
func build(work string) ([]mutant, error) {
	var all []mutant
	overlay := map[string][]byte{}
	for _, dir := range mutated {
		overlay[dir+"/mutant.go"] = fmt.Appendf(nil, switchFile, path.Base(dir))
		files, _ := filepath.Glob(dir + "/*.go")
		for _, file := range files {
			// The second kind of file is not built on Linux.
			if strings.HasSuffix(file, "_test.go") || strings.HasSuffix(file, "_other.go") {
				continue
			}
			source, err := os.ReadFile(file)
			if err != nil {
				return nil, err
			}
			found, err := find(file, source, len(all)+1)
			if err != nil {
				return nil, err
			}
			overlay[file] = instrument(source, found)
			all = append(all, found...)
		}
	}
	if err := writeOverlay(work, overlay); err != nil {
		return nil, err
	}
	args := []string{"test", "-c", "-tags=slow", "-vet=off", "-o", work + "/"}
	for _, dir := range tested {
		args = append(args, "./"+dir)
	}
	if err := goCommand(work, args...); err != nil {
		return nil, err
	}
	// Some tests run the program, and should find it built.
	return all, goCommand(work, "tool", "-n", "forkguard.dev/forkguard/cmd/forkguard")
}

func writeOverlay(work string, overlay map[string][]byte) error {
	root, err := os.Getwd()
	if err != nil {
		return err
	}
	replace := map[string]string{}
	for file, source := range overlay {
		changed := filepath.Join(work, strings.ReplaceAll(file, "/", "_"))
		if err := os.WriteFile(changed, source, 0o600); err != nil {
			return err
		}
		replace[filepath.Join(root, file)] = changed
	}
	data, _ := json.Marshal(map[string]any{"Replace": replace})
	return os.WriteFile(filepath.Join(work, "overlay.json"), data, 0o600)
}

// environment has every go command build with the mutants, even one that a test runs.
func environment(work string) []string {
	return append(os.Environ(), "GOFLAGS=-buildvcs=false -overlay="+filepath.Join(work, "overlay.json"))
}

func goCommand(work string, args ...string) error {
	cmd := exec.Command("go", args...)
	cmd.Env = environment(work)
	cmd.Stderr = os.Stderr
	return cmd.Run()
}

// switchFile is added to each package. It switches on the mutant that the
// environment names, and logs each mutant that would have changed the value of
// its clause. It ends a process in which a mutant eats all memory, and one
// that outlives its test, as the nodes of a test that was cut short would.
const switchFile = `package %s

import (
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

var (
	mutantOn, _   = strconv.Atoi(os.Getenv("MUTANT"))
	mutantLog, _  = os.OpenFile(os.Getenv("MUTANT_LOG"), os.O_WRONLY|os.O_APPEND, 0)
	mutantsLogged [1 << 14]atomic.Bool
)

func mutateClause(number int, constant, actual bool) bool {
	if actual != constant && !mutantsLogged[number].Load() {
		mutantLog.WriteString(strconv.Itoa(number) + "\n")
		mutantsLogged[number].Store(true)
	}
	if number == mutantOn {
		return constant
	}
	return actual
}

func init() {
	if mutantLog == nil {
		return
	}
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			if _, err := os.Stat(mutantLog.Name()); os.IsNotExist(err) {
				os.Exit(1)
			}
			var mapped, resident int64
			pages, _ := os.ReadFile("/proc/self/statm")
			fmt.Sscan(string(pages), &mapped, &resident)
			if resident*int64(os.Getpagesize()) > 2<<30 {
				panic("the test uses over 2 GB")
			}
		}
	}()
}
`
