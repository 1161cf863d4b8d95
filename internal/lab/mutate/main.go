// Mutate shows which of a client's checks could be removed with no test failing.
// It takes away each clause of each condition in the code that a client's
// safety rests on, one at a time, and lists those that no test misses. It
// changes no file. Run it from the root of the repository:
//
//	go run ./internal/lab/mutate [flags] [pattern for the mutants' names]
package main

import (
	_ "embed"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"
)

// mutated lists the packages whose conditions are taken away.
var mutated = []string{
	"internal/core/codec", "internal/core/format", "internal/core/merkle", "internal/core/state", "internal/core/proof", "internal/core/verify",
	"internal/core/delivery",
	"internal/device/content", "internal/device/secret", "internal/device/plain", "internal/device/fault", "internal/device/tagwalk", "internal/device", "client",
	"internal/task", "internal/task/purge", "internal/task/resave", "internal/task/restore",
}

// tested lists the packages whose short tests may catch a mutant.
var tested = slices.Concat(mutated, []string{
	"internal/server/triestore", "internal/server/ledger", "internal/server/ledger/apply", "internal/server/ledger/layers",
	"internal/server/ledger/prune", "internal/server/ledger/store", "internal/server/ledger/tip",
	"internal/server/gc", "internal/lab/sim", "internal/lab/abuse",
	"internal/lab/hostile", "internal/lab/hostile/branch", "internal/access/transfer", "cmd/forkguard",
})

// harmless names the mutants that change no outcome, each with the reason.
//
//go:embed harmless.txt
var harmless string

var (
	share   = flag.String("share", "1/1", "try only share `I/N` of the mutants, so that N machines can divide them")
	tests   = flag.String("tests", "", "use only tests whose package and name match this `pattern`, as in 'device TestSeal'")
	jobs    = flag.Int("jobs", runtime.GOMAXPROCS(0), "tests to run at once")
	budget  = flag.Duration("budget", 2*time.Minute, "time for other packages' tests, for each mutant")
	verbose = flag.Bool("v", false, "list every mutant, and the test that caught it")
)

func main() {
	flag.Parse()
	work, err := os.MkdirTemp("", "mutate")
	if err != nil {
		log.Fatal(err)
	}
	err = run(work)
	os.RemoveAll(work)
	if err != nil {
		log.Fatal(err)
	}
}

func run(work string) error {
	all, err := build(work)
	if err != nil {
		return err
	}
	mutants, err := choose(all, strings.Join(flag.Args(), " "), *share)
	if err != nil {
		return err
	}
	r := &runner{work: work, slots: make(chan struct{}, *jobs)}
	suite, err := r.list(*tests)
	if err != nil {
		return err
	}
	log.Printf("running %d tests with no mutant", len(suite))
	suite = r.profile(suite)
	log.Printf("trying %d mutants with %d tests", len(mutants), len(suite))
	counts := make(chan map[string]*tally)
	verdicts := make(chan verdict)
	go func() { counts <- report(verdicts) }()
	inParallel(mutants, *jobs, func(m mutant) { verdicts <- judge(m, suite, r.run) })
	close(verdicts)
	return summarize(<-counts)
}

// choose returns one share of the mutants whose names match a pattern.
func choose(all []mutant, pattern, share string) ([]mutant, error) {
	names, err := regexp.Compile(pattern)
	if err != nil {
		return nil, err
	}
	var part, parts int
	if _, err := fmt.Sscanf(share, "%d/%d", &part, &parts); err != nil || part < 1 || part > parts {
		return nil, fmt.Errorf("-share %s: want I/N, with I from 1 to N", share)
	}
	var chosen []mutant
	for i, m := range all {
		if i%parts == part-1 && names.MatchString(m.name) {
			chosen = append(chosen, m)
		}
	}
	if len(chosen) == 0 {
		return nil, fmt.Errorf("no mutant matches %q", pattern)
	}
	return chosen, nil
}

// A tally counts what became of one package's mutants.
type tally struct{ caught, harmless, surviving int }

// report prints each survivor as soon as it is known, and counts by package.
func report(verdicts <-chan verdict) map[string]*tally {
	excuses := strings.Split(harmless, "\n")
	counts := map[string]*tally{}
	for v := range verdicts {
		dir := path.Dir(v.file)
		if counts[dir] == nil {
			counts[dir] = new(tally)
		}
		outcome := "survives"
		switch {
		case v.caughtBy != nil:
			counts[dir].caught++
			outcome = "caught by " + v.caughtBy.String()
		case slices.Contains(excuses, v.name):
			counts[dir].harmless++
			outcome = "harmless"
		default:
			counts[dir].surviving++
		}
		if *verbose || outcome == "survives" {
			fmt.Printf("%s\tline %d, made %v, changes %d tests\t%s\n", v.name, v.line, v.value, v.reachedBy, outcome)
		}
	}
	return counts
}

// summarize prints the counts, and fails if any mutant survives.
func summarize(counts map[string]*tally) error {
	survivors := 0
	for _, dir := range slices.Sorted(maps.Keys(counts)) {
		n := counts[dir]
		fmt.Printf("%s has %d mutants: %d caught, %d harmless, %d survive\n",
			dir, n.caught+n.harmless+n.surviving, n.caught, n.harmless, n.surviving)
		survivors += n.surviving
	}
	if survivors > 0 {
		return fmt.Errorf("no test fails for %d mutants", survivors)
	}
	return nil
}
