package sim

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
)

var (
	schedules = flag.Uint64("schedules", 600, "how many schedules to run")
	first     = flag.Uint64("first", 0, "the first seed")
)

// A third of the seeds have honest servers.
func schedule(seed uint64) Schedule { return Schedule{Seed: seed, Hostile: seed%3 > 0} }

func TestSchedules(t *testing.T) {
	skip.Slow(t)
	n := *schedules
	if testing.Short() {
		n = min(n, 45)
	}
	var (
		next    atomic.Uint64
		running sync.WaitGroup
		mu      sync.Mutex
		total   = Counts{}
	)
	for range runtime.GOMAXPROCS(0) {
		running.Go(func() {
			for i := next.Add(1); i <= n && !t.Failed(); i = next.Add(1) {
				s := schedule(*first + i - 1)
				if n == 1 {
					s.Log = t.Logf
				}
				counts, err := s.Run()
				if err != nil {
					t.Errorf("%v\nreplay it: go test -tags slow ./internal/lab/sim -run Schedules -first %d -schedules 1", err, s.Seed)
				}
				mu.Lock()
				total[map[bool]string{false: "schedules, honest", true: "schedules, hostile"}[s.Hostile]]++
				for event, count := range counts {
					total[event] += count
				}
				mu.Unlock()
			}
		})
	}
	running.Wait()
	for _, event := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%10d %s", total[event], event)
	}
	for _, event := range []string{
		"verified read", "verified read, from before its ticket", "made-up receipt", "verified result", "verified void", "jump on vouches", "restored home noticed", "copied home", "crash", "server restart",
		"fork", "rollback", "merge", "forgery", "rejected", "alarm", "fork caught by a floor",
		"ordered release", "forged release", "foreign release", "dropped pin", "attempt to frame", "old note: forked", "fork caught with no seal",
		"verdict: consistent", "verdict: forked", "verdict: unproven",
	} {
		if total[event] == 0 && n >= 600 {
			t.Errorf("no schedule had a %q", event)
		}
	}
}

func TestOneSeedIsOneRun(t *testing.T) {
	transcript := func(s Schedule) string {
		var b strings.Builder
		s.Log = func(format string, args ...any) { fmt.Fprintf(&b, format, args...) }
		s.Run()
		return b.String()
	}
	for seed := range seeded.Seeds(t, 10) {
		if once := transcript(schedule(seed)); transcript(schedule(seed)) != once {
			t.Errorf("seed %d has two transcripts", seed)
		}
	}
}

func TestOracleCatchesTwoColluders(t *testing.T) {
	for seed := range seeded.Seeds(t, 500) {
		if _, err := (Schedule{Seed: seed, Hostile: true, Oscar: true}).Run(); err != nil {
			if !strings.Contains(err.Error(), "forged or merged") {
				t.Fatal(err)
			}
			return
		}
	}
	t.Error("two colluders never got a false history accepted")
}
