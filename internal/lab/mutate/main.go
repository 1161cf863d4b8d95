// Mutate shows that a test fails when any one of a client's checks is removed.
// It takes away each clause of each condition in the code that a client's
// safety rests on, one at a time, and lists those that no test misses. It
// changes no file. Run it from the root of the repository:
//
//	go run ./internal/lab/mutate [part of a mutant's name]
package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

// targets are files, and what the names of their functions start with.
var targets = [][2]string{
	{"internal/verify/*.go"}, {"internal/state/*.go"}, {"internal/proof/*.go"}, {"internal/codec/*.go"},
	{"internal/tree/witness.go", "Parser."},
	{"internal/tree/walk.go", "Walk.openAnew"}, {"internal/tree/walk.go", "Walk.Value"}, {"internal/tree/walk.go", "Walk.set"}, {"internal/tree/walk.go", "Walk.Alike"},
	{"internal/content/*.go"}, {"internal/secret/*.go"}, {"internal/format/redact.go"},
	{"internal/format/history.go"}, {"internal/format/vector.go"},
}

// lastResort is the package whose tests get a mutant that its own let through.
const lastResort = "internal/verify"

// harmless names the mutants that change no outcome, each with the reason.
//
//go:embed harmless.txt
var harmless string

func main() {
	work, err := os.MkdirTemp("", "mutate")
	if err == nil {
		err = run(work, strings.Join(os.Args[1:], " "))
		os.RemoveAll(work)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(work, filter string) error {
	mutants, err := build(work)
	if err != nil {
		return err
	}
	var (
		running sync.WaitGroup
		slots   = make(chan struct{}, runtime.GOMAXPROCS(0))
		alive   = make([]bool, len(mutants))
		tried   int
	)
	for i, m := range mutants {
		if strings.Contains(m.name(), filter) {
			tried++
			slots <- struct{}{}
			running.Go(func() {
				alive[i] = passes(work, path.Dir(m.file), i+1) && (path.Dir(m.file) == lastResort || passes(work, lastResort, i+1))
				<-slots
			})
		}
	}
	running.Wait()
	excused, survivors := 0, 0
	excuses := strings.Split(harmless, "\n")
	for i, m := range mutants {
		if j := slices.Index(excuses, m.name()); alive[i] && j >= 0 {
			excused, excuses = excused+1, slices.Delete(excuses, j, j+1)
		} else if alive[i] {
			survivors++
			fmt.Printf("%s  (line %d, made %v)\n", m.name(), m.line, m.value)
		}
	}
	fmt.Printf("%d mutants: %d caught, %d harmless, %d survive\n", tried, tried-excused-survivors, excused, survivors)
	if survivors > 0 {
		return fmt.Errorf("no test fails for %d mutants", survivors)
	}
	return nil
}

// build makes a test program for each package, with every mutant in it.
func build(work string) (all []mutant, err error) {
	byFile, sources := map[string][]mutant{}, map[string][]byte{}
	var files []string
	for _, target := range targets {
		matches, _ := filepath.Glob(target[0])
		for _, file := range slices.DeleteFunc(matches, func(f string) bool { return strings.HasSuffix(f, "_test.go") }) {
			var found []mutant
			if sources[file], found, err = find(file, target[1]); err != nil {
				return nil, err
			}
			files, byFile[file] = append(files, file), append(byFile[file], found...)
		}
	}
	overlay := map[string][]byte{}
	var packages []string
	for _, file := range slices.Compact(files) {
		dir := path.Dir(file)
		overlay[file] = instrument(sources[file], byFile[file], len(all)+1)
		overlay[dir+"/mutant.go"] = fmt.Appendf(nil, switchFile, path.Base(dir))
		all, packages = append(all, byFile[file]...), append(packages, "./"+dir)
	}
	packages = slices.Compact(packages)
	if err := compile(work, overlay, packages); err != nil {
		return nil, err
	}
	for _, p := range packages {
		if !passes(work, p, 0) {
			return nil, fmt.Errorf("the tests of %s fail with no mutant at all", p)
		}
	}
	return all, nil
}

func compile(work string, overlay map[string][]byte, packages []string) error {
	replace := map[string]string{}
	for file, source := range overlay {
		replace[file] = filepath.Join(work, strings.ReplaceAll(file, "/", "_"))
		if err := os.WriteFile(replace[file], source, 0o600); err != nil {
			return err
		}
	}
	list := filepath.Join(work, "overlay.json")
	data, _ := json.Marshal(map[string]any{"Replace": replace})
	if err := os.WriteFile(list, data, 0o600); err != nil {
		return err
	}
	cmd := exec.Command("go", append([]string{"test", "-c", "-vet=off", "-overlay", list, "-o", work + "/"}, packages...)...)
	cmd.Stderr = os.Stderr
	return cmd.Run()
}

// passes runs a package's tests with one mutant. One that hangs is caught.
func passes(work, dir string, number int) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, filepath.Join(work, path.Base(dir)+".test"), "-test.short", "-test.failfast")
	cmd.Dir = dir
	cmd.Env = append(os.Environ(), fmt.Sprint("MUTANT=", number), "GOMAXPROCS=2",
		"RAPID_SEED=1", "RAPID_CHECKS=25", "RAPID_SHRINKTIME=1ms", "RAPID_NOFAILFILE=true")
	return cmd.Run() == nil
}
