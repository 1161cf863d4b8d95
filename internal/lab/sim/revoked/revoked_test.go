package revoked

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

const defaultSchedules = 600

var (
	schedules = flag.Uint64("schedules", defaultSchedules, "how many schedules to run")
	first     = flag.Uint64("first", 0, "the first seed")
	only      = flag.String("only", "", "fail only on a violation whose message has this")
	// -mutants shows that the schedules notice a missing rule: each that was tried showed within the first 600
	// seeds. It is off because it builds the code again for each rule. Give it after a change to the schedules or
	// those rules. See journal/modelling-the-protocol.md.
	mutants = flag.Bool("mutants", false, "take each rule out of the real code, and expect a violation")
)

// Without these, the schedules would pass for no good reason.
var neededEvents = []string{
	"amendment ordered again", "forged read by a device that is behind", "true read by a newcomer", "refused jump",
	"jump on vouches, after the revocation", "jump to a horizon, after the revocation",
	"notes catch a fooled device", "notes agree across an amendment",
}

func TestSchedules(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	n := *schedules
	if testing.Short() {
		n = min(n, 20)
	}
	total := Counts{}
	for seed := *first; seed < *first+n; seed++ {
		s := Schedule{Seed: seed}
		if n == 1 {
			s.Log = t.Logf
		}
		counts, err := s.Run()
		if err != nil && strings.Contains(err.Error(), *only) {
			t.Fatalf("%v\nreplay it: go test -tags slow ./internal/lab/sim/revoked -run Schedules -first %d -schedules 1", err, seed)
		}
		for event, count := range counts {
			total[event] += count
		}
	}
	for _, event := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%10d %s", total[event], event)
	}
	for _, event := range neededEvents {
		if total[event] == 0 && n >= defaultSchedules {
			t.Errorf("no schedule had a %q", event)
		}
	}
}

func TestOneSeedIsOneRun(t *testing.T) {
	t.Parallel()
	transcript := func(seed uint64) string {
		var b strings.Builder
		Schedule{Seed: seed, Log: func(format string, args ...any) { fmt.Fprintf(&b, format, args...) }}.Run()
		return b.String()
	}
	for seed := range uint64(5) {
		if once := transcript(seed); transcript(seed) != once {
			t.Errorf("seed %d has two transcripts", seed)
		}
	}
}

func TestTwoColludersForgeARead(t *testing.T) {
	t.Parallel()
	for seed := range uint64(defaultSchedules) {
		if _, err := (Schedule{Seed: seed, KeepOscar: true}).Run(); errors.Is(err, ErrForgedRead) {
			return
		}
	}
	t.Error("two colluders never got a forged file read")
}

// A mutant is the real code without one rule.
type mutant struct {
	rule     string
	file     string // under internal
	old, new string
	want     string // in the violation
}

const (
	byColleague = "which is a newcomer: false"
	byNewcomer  = "which is a newcomer: true"
)

var withoutRules = []mutant{
	{"a policy's hash covers the place", "core/format/policy.go", "digest.Code(c)\n\t\ta.Position.Code(c)", "digest.Code(c)", byColleague},
	{"a place holds the history before, for newcomers", "core/state/version.go", "e.history().Root", "format.Hash{}", byNewcomer},
	{"a place holds the history before, for notes", "core/state/version.go", "e.history().Root", "format.Hash{}", ErrMissedFork.Error()},
	{"a vouch signs the policy", "core/format/history.go", "Claim{DomainVouch, policy,", "Claim{DomainVouch, Hash{},", byColleague},
	{"a mark shows the policy", "core/verify/past.go", " || step.Header.Policy != policy.Hash", "", byColleague},
	{"an invitation names the policy", "core/verify/invitation.go", "if !k.Policy.HasVersion(", "if false && !k.Policy.HasVersion(", byNewcomer},
	{"a note's policy is checked", "core/verify/note.go", "other.Header.Number > 0 && rulesOut(", "false && rulesOut(", ErrMissedFork.Error()},
	{"only those who may vouch count", "core/verify/reply.go", " || !k.Policy.MayVouch(device.User)", "", byColleague},
}

func TestEachRuleIsNeeded(t *testing.T) {
	if !*mutants {
		t.Skip("run with -mutants")
	}
	for _, m := range withoutRules {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			test := exec.CommandContext(t.Context(), "go", "test", "-tags=slow", "-vet=off", "-overlay", m.overlay(t), ".", "-run", "Schedules", "-only", m.want)
			out, _ := test.CombinedOutput()
			if !strings.Contains(string(out), m.want) {
				t.Errorf("the usual schedules do not miss the rule:\n%s", out)
			}
			t.Logf("%s", out)
		})
	}
}

// overlay returns a file that has the go command build the mutant.
func (m mutant) overlay(t *testing.T) string {
	original, err := filepath.Abs(filepath.Join("../../..", m.file))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(original)
	if err != nil || strings.Count(string(source), m.old) != 1 {
		t.Fatalf("%s must hold %q once: %v", m.file, m.old, err)
	}
	changed := filepath.Join(t.TempDir(), "mutant.go")
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	replace, err := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	err = errors.Join(err,
		os.WriteFile(changed, []byte(strings.Replace(string(source), m.old, m.new, 1)), 0o600),
		os.WriteFile(overlay, replace, 0o600))
	if err != nil {
		t.Fatal(err)
	}
	return overlay
}
