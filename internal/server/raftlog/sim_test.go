package raftlog

import (
	"cmp"
	cryptorand "crypto/rand"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// The simulation runs whole clusters of real Logs on a host (host.go) whose
// scheduler, clock, network, disks and random numbers all follow from one seed.
// internal/lab/README.md says how to run it.

var (
	simFirst    = flag.Uint64("sim-first", 0, "the first seed of TestSimulation")
	simCount    = flag.Uint64("sim-count", 200, "how many seeds it runs")
	simScenario = flag.String("sim-scenario", "", "the scenario of every schedule, or none, or mixed")
	simStory    = flag.Bool("sim-story", false, "print the faults and the nodes' logs")
	simVerbose  = flag.Bool("sim-messages", false, "print the messages as well")
)

// What schedules count, to show that they reach the rules under test.
const (
	countSeconds = iota
	countStarts
	countBadDisks
	countElections
	countSurveys
	countExcuses
	countVoterChanges
	countSnapshots
	countRelays
	countEntries
	countByFollowers
	countRebuilds
)

var countNames = [...]string{
	"simulated seconds", "starts", "bad disks", "elections", "surveys", "farewells used", "changes of voters",
	"snapshots", "relays", "entries", "entries that a follower committed first", "rebuilds",
}

// Raft draws each election timeout as one byte from crypto/rand.Reader, and has no
// setting for that. electionRand answers such reads from the running schedule.
var electionRand seededReader

type seededReader struct {
	system io.Reader
	source atomic.Pointer[rand.Rand]
}

func (r *seededReader) install() {
	r.system = cryptorand.Reader
	cryptorand.Reader = r
}

func (r *seededReader) Read(b []byte) (int, error) {
	source := r.source.Load()
	if source == nil || len(b) != 1 {
		return r.system.Read(b)
	}
	b[0] = byte(source.Uint32())
	return 1, nil
}

// simulate runs one schedule. Its callers must not be parallel tests.
func simulate(scenario string, seed uint64) outcome {
	return simulateScript(seed, func(s *simulation) { s.strikeAll(cmp.Or(*simScenario, scenario)) })
}

// skipIfShort is for the tests of the simulation. It runs one goroutine at a time, so the race
// detector, which is run with -short, could find nothing in it, and would take many minutes.
func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates many schedules")
	}
}

func simulateScript(seed uint64, script func(*simulation)) outcome {
	s := newSimulation(seed)
	if *simStory || *simVerbose {
		s.output = os.Stdout
		s.verbose = *simVerbose
	}
	return s.play(script)
}

func TestSimulation(t *testing.T) {
	skip.Slow(t)
	skipIfShort(t)
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var total outcome
	failed := 0
	for i := range *simCount {
		o := simulate("mixed", *simFirst+i)
		if o.kind != "" {
			failed++
			t.Errorf("seed %d: %s", *simFirst+i, o.failure)
		}
		total.hash = scramble(total.hash, o.hash)
		for c, count := range o.counts {
			total.counts[c] += count
		}
	}
	var counts []string
	for c, count := range total.counts {
		counts = append(counts, fmt.Sprint(count, " ", countNames[c]))
		if count == 0 && *simCount >= 200 && *simScenario == "" {
			t.Errorf("there were no %s", countNames[c])
		}
	}
	t.Logf("%d schedules, %d failed, hash %016x: %s", *simCount, failed, total.hash, strings.Join(counts, ", "))
}

func TestALearnerSavesQuicklyJustAfterItHasRestoredASnapshot(t *testing.T) {
	for _, seed := range []uint64{177919, 682623} {
		if o := simulate("mixed", seed); o.kind != "" {
			t.Errorf("seed %d: %s", seed, o.failure)
		}
	}
}

func TestASeedReplaysItsSchedule(t *testing.T) {
	skipIfShort(t)
	seeds := map[uint64]uint64{}
	for i := range *simCount / 10 {
		seed := *simFirst + i
		first := simulate("mixed", seed)
		if again := simulate("mixed", seed); again != first {
			t.Errorf("seed %d gave %+v, and then %+v", seed, first, again)
		}
		if other, ok := seeds[first.hash]; ok {
			t.Errorf("seeds %d and %d have one hash", other, seed)
		}
		seeds[first.hash] = seed
	}
}

// A change to the log or to the simulation changes what a seed means. So each bug
// that a seed has shown is kept as a scenario, and as an entry of oldBugs.
func TestScenarios(t *testing.T) {
	skip.Slow(t)
	skipIfShort(t)
	for _, scenario := range slices.Sorted(maps.Keys(simScenarios)) {
		for i := range *simCount / 20 {
			o := simulate(scenario, *simFirst+i)
			if o.kind != "" {
				t.Errorf("%s, seed %d: %s", scenario, *simFirst+i, o.failure)
			}
		}
	}
}
