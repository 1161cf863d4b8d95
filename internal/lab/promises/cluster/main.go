//go:build linux

// Command cluster records what real clients send to a real Forkguard cluster and get back,
// while its nodes fail, and holds that record against the project's promises.
// See ../README.md.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"
)

type options struct {
	program  string
	seed     uint64
	profile  profile
	playsAll bool // each scenario at least once, however long that takes
	verbose  bool
}

// A setupError ends the run with exit code 2: nothing can be said of the promises.
type setupError struct{ error }

func check(err error) {
	if err != nil {
		panic(setupError{err})
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func main() {
	if len(os.Args) == 3 && os.Args[1] == "worker" {
		runWorker(os.Args[2])
		return
	}
	var o options
	flag.StringVar(&o.program, "program", "", "the forkguard `program`; the run script sets this")
	flag.Uint64Var(&o.seed, "seed", 1, "what picks the faults and the work")
	flag.BoolVar(&o.verbose, "v", false, "print each fault as it strikes")
	length := flag.Duration("time", 2*time.Minute, "for how long new faults begin")
	name := flag.String("profile", "five", "one of: "+strings.Join(slices.Sorted(maps.Keys(profiles)), ", "))
	only := flag.String("only", "", "use just these `scenarios`, each at least once, or attacks, separated by commas")
	warm := flag.Duration("warm", 0, "have history become cold after this long, whatever the profile says")
	keep := flag.Bool("keep", false, "keep the run's folder even if all is well")
	again := flag.String("judge", "", "run nothing, and judge the record in this `folder` again")
	flag.Parse()

	var known bool
	if o.profile, known = profiles[*name]; !known || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	if *warm > 0 {
		o.profile.warmHistory = *warm
	}
	if *only != "" {
		o.profile.scenarios, o.playsAll = strings.Split(*only, ","), true
	}
	if *again != "" {
		os.Exit(conclude(judge(o.profile, *again), *again, true, true))
	}
	// A slow machine does less in the same time. It gets more time, so that it proves as much.
	for lengthenings := 0; ; lengthenings++ {
		dir := must(os.MkdirTemp("", fmt.Sprintf("promises-%s-%d.", *name, o.seed)))
		fmt.Printf("profile %s, seed %d, %v\n", *name, o.seed, *length)
		complete := makeRecord(o, dir, *length)
		fmt.Printf("%s on %d cores\n", machineLoad(), runtime.NumCPU())
		report := judge(o.profile, dir)
		if report.broken() || !complete || !report.short() || lengthenings == 2 {
			os.Exit(conclude(report, dir, complete, *keep))
		}
		fmt.Print(report.text(0))
		check(os.RemoveAll(dir))
		*length = 2**length + 10*time.Second
	}
}

// conclude prints the verdict, and returns the exit code.
func conclude(report *report, dir string, complete, keep bool) int {
	check(os.WriteFile(filepath.Join(dir, "report.txt"), []byte(report.text(1000)), 0o644))
	fmt.Print(report.text(3))
	switch {
	case report.broken():
		fmt.Printf("BROKEN. The record, the logs and the disks are in %s\n", dir)
		return 1
	case !complete || report.short():
		fmt.Printf("INCOMPLETE. The record, the logs and the disks are in %s\n", dir)
		return 2
	case keep:
		fmt.Printf("HELD. The record is in %s\n", dir)
	default:
		check(os.RemoveAll(dir))
		fmt.Println("HELD.")
	}
	return 0
}

// makeRecord reports whether the run could be made to its end.
func makeRecord(o options, dir string, length time.Duration) (complete bool) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case setupError:
			fmt.Println("the run could not go on:", failure.error)
		default:
			panic(failure)
		}
	}()
	requireOwnNamespace()
	if o.profile.hostile {
		recordHostile(o, dir, length)
		return true
	}
	if o.profile.recovery {
		recordRecovery(o, dir, length)
		return true
	}
	for _, name := range o.profile.scenarios {
		if scenarios[name] == nil {
			check(fmt.Errorf("%q is none of the scenarios %v", name, slices.Sorted(maps.Keys(scenarios))))
		}
	}
	recordHonest(newRun(o, dir), length)
	return true
}

// judge reads the records in a run's folder. A hostile run has one for each trial,
// and a recovery run one for each round.
func judge(p profile, dir string) *report {
	r := newReport()
	if p.hostile && (p.scenarios == nil || slices.Contains(p.scenarios, "fork")) {
		r.expect(1, ruleNoMerge, ruleNotConsistent, ruleOneExchange)
	}
	if p.recovery {
		r.expect(1, ruleRecovered, ruleSavedAgain, ruleTheirsStays, ruleNoLess)
	}
	if slices.Contains(p.scenarios, "absence") {
		r.expect(1, ruleExpiry)
	}
	trials := must(filepath.Glob(filepath.Join(dir, "trial-*")))
	for _, trial := range trials {
		r.context = filepath.Base(trial) + ": "
		judgeHostile(r, newHistory(readRecord(recordDir(trial))))
	}
	rounds := must(filepath.Glob(filepath.Join(dir, "round-*")))
	for _, round := range rounds {
		r.context = filepath.Base(round) + ": "
		judgeRound(r, newHistory(readRecord(recordDir(round))))
	}
	if len(trials)+len(rounds) == 0 {
		judgeHonest(r, newHistory(readRecord(recordDir(dir))))
	}
	return r
}
