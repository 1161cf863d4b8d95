// Package model checks the Promela models in this directory with Spin.
package model

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// -deep checks the rules on longer histories: one such search covered 102 million states. It is off because of its
// time and memory. Give it after a change to a model or to the rules that it describes. See
// journal/modelling-the-protocol.md.
var deep = flag.Bool("deep", false, "also search the larger bounds, which takes minutes and over 10 GB")

// A search is one model, with some of its rules or bounds changed.
type search struct {
	name     string
	file     string
	settings string // such as "PLACED=0 EPOCHS=3"

	// violation is part of what the model prints when it fails. If it is empty,
	// the search must cover every state and find none.
	violation string
	// unreached lists the witnesses that such a search must miss. A witness is a
	// situation that a model has to reach if it is to mean anything.
	unreached []string
}

const (
	fooledDevice   = "a device that had the revocation accepts a false state"
	fooledNewcomer = "a newcomer works on a false state"
	missedFooled   = "notes miss a fooled device"
	missedFork     = "notes miss a fork"
	thiefSurvives  = "a revoked administrator's power survives"
	falseResume    = "a new generation starts on a false state"
)

func TestTheRulesHold(t *testing.T) {
	skip.Slow(t)
	runAll(t, []search{
		{name: "one amendment", file: "vouch.pml", settings: "EPOCHS=5 AMENDMENTS=1"},
		{name: "two amendments", file: "vouch.pml", settings: "EPOCHS=3 AMENDMENTS=2"},
		{name: "notes", file: "notes.pml"},
		{name: "resume", file: "resume.pml"},
	})
}

func TestTheRulesHoldWithinLargerBounds(t *testing.T) {
	if !*deep {
		t.Skip("run with -deep")
	}
	runAll(t, []search{
		{name: "one amendment", file: "vouch.pml", settings: "EPOCHS=6 AMENDMENTS=1"},
		{name: "two amendments", file: "vouch.pml", settings: "EPOCHS=4 AMENDMENTS=2"},
		{name: "three amendments", file: "vouch.pml", settings: "EPOCHS=3 AMENDMENTS=3"},
		{name: "notes", file: "notes.pml", settings: "EPOCHS=5"},
	})
}

// These are sets of rules that the protocol once had, or that were proposed for it.
func TestEarlierRulesFail(t *testing.T) {
	skip.Slow(t)
	const (
		unplaced     = "PLACED=0 NEWCOMERS=0 "
		vouchesAlone = unplaced + "HORIZONS=0 "
	)
	runAll(t, []search{
		{name: "a vouch names no policy", file: "vouch.pml", settings: vouchesAlone + "VOUCH_POLICY=0", violation: fooledDevice},
		{name: "amendments are ordered again", file: "vouch.pml", settings: vouchesAlone + "VOUCH_BASE=1", violation: fooledDevice},
		{name: "muted vouchers", file: "vouch.pml", settings: unplaced + "VOUCH_BASE=1 MUTE=1 MARK_POLICY=0", violation: fooledDevice},
		{name: "resume only revokes again", file: "resume.pml", settings: "RESUME_UNDOES=0 RECOVER_REFUSES=0 WHOLE_AUDIT=0 REVOKE_FIRST=0 FORGERY=0", violation: thiefSurvives},
	})
}

func TestEachRuleIsNeeded(t *testing.T) {
	skip.Slow(t)
	runAll(t, []search{
		{name: "places", file: "vouch.pml", settings: "PLACED=0 NEWCOMERS=0", violation: fooledDevice},
		{name: "the header before, for newcomers", file: "vouch.pml", settings: "AFTER=0", violation: fooledNewcomer},
		{name: "a vouch's policy", file: "vouch.pml", settings: "VOUCH_POLICY=0 NEWCOMERS=0", violation: fooledDevice},
		{name: "a mark's policy", file: "vouch.pml", settings: "MARK_POLICY=0 NEWCOMERS=0", violation: fooledDevice},
		{name: "invitations", file: "vouch.pml", settings: "INVITATION=0", violation: fooledNewcomer},
		{name: "the header before, for notes", file: "notes.pml", settings: "AFTER=0", violation: missedFooled},
		{name: "a note's policy", file: "notes.pml", settings: "NOTE_POLICY=0", violation: missedFooled},
		{name: "seals", file: "notes.pml", settings: "SEALS=0 FORGERY=0", violation: missedFork},
		{name: "views", file: "notes.pml", settings: "VIEWS=0 FORGERY=0", violation: missedFork},
		{name: "resume undoes enrolments", file: "resume.pml", settings: "RESUME_UNDOES=0 FORGERY=0", violation: thiefSurvives},
		{name: "resume refuses a horizon", file: "resume.pml", settings: "WHOLE_AUDIT=0", violation: falseResume},
		{name: "resume revokes first", file: "resume.pml", settings: "REVOKE_FIRST=0", violation: falseResume},
		{name: "recover refuses enrolments", file: "resume.pml", settings: "RECOVER_REFUSES=0", violation: thiefSurvives},
		{name: "recover refuses revived keys", file: "resume.pml", settings: "REVIVED=0", violation: thiefSurvives},
	})
}

func TestOtherRulesHoldToo(t *testing.T) {
	skip.Slow(t)
	runAll(t, []search{
		{name: "places are not checked in a jump", file: "vouch.pml", settings: "IN_RANGE=0"},
		{name: "a vouch's base in place of its policy", file: "vouch.pml", settings: "VOUCH_POLICY=0 VOUCH_BASE=1"},
		{name: "muted vouchers, with a mark's policy", file: "vouch.pml", settings: "PLACED=0 NEWCOMERS=0 VOUCH_BASE=1 MUTE=1"},
	})
}

func TestAMissedWitnessIsNoticed(t *testing.T) {
	skip.Slow(t)
	runAll(t, []search{
		{name: "no horizons", file: "vouch.pml", settings: "HORIZONS=0", unreached: []string{"a jump to a horizon after an amendment"}},
	})
}

func runAll(t *testing.T, searches []search) {
	if testing.Short() {
		t.Skip("the searches take two minutes of CPU")
	}
	for _, tool := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(tool); err != nil {
			skip.Loudly(t, "the protocol's model", err)
		}
	}
	t.Parallel()
	for _, s := range searches {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			s.run(t)
		})
	}
}

var (
	statesStored = regexp.MustCompile(`\S+ states, stored`)
	incomplete   = regexp.MustCompile(`Search not completed|depth too small`)
	spinRemark   = regexp.MustCompile(`(?m)^spin: .*\n`)
	witnessLine  = regexp.MustCompile(`witness: (.*?)\\n`)
)

func (s search) run(t *testing.T) {
	dir := t.TempDir()
	s.compile(t, dir)
	limits := []string{"-m4000000", "-w23"}
	if *deep {
		limits = []string{"-m100000000", "-w28"}
	}
	// A model ends a run by blocking, so -E accepts any end state.
	report := command(t, dir, "./pan", append(limits, "-E")...)
	t.Log(statesStored.FindString(report))
	if strings.Contains(report, "assertion violated") {
		s.judgeTrail(t, command(t, dir, "spin", s.spinArgs("-t", "-T")...))
		return
	}
	if s.violation != "" {
		t.Fatalf("the search does not find that %s", s.violation)
	}
	if !strings.Contains(report, "errors: 0") || incomplete.MatchString(report) {
		t.Fatalf("the search did not cover every state:\n%s", report)
	}
	if missed := unreachedWitnesses(report); !slices.Equal(missed, s.unreached) {
		t.Errorf("the witnesses that were never reached are %q, want %q", missed, s.unreached)
	}
}

// compile leaves the verifier, pan, in dir.
func (s search) compile(t *testing.T, dir string) {
	source, err := os.ReadFile(s.file)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, s.file), source, 0o600); err != nil {
		t.Fatal(err)
	}
	for setting := range strings.FieldsSeq(s.settings) {
		name, _, _ := strings.Cut(setting, "=")
		if !strings.Contains(string(source), "#ifndef "+name) {
			t.Fatalf("%s has no setting %s", s.file, name)
		}
	}
	command(t, dir, "spin", s.spinArgs("-a")...)
	// A breadth-first search finds short counter-examples, and soon. A depth-first
	// one is faster at covering every state, and lists what it did not reach.
	mode := "-O2"
	if s.violation != "" {
		mode = "-DBFS"
	}
	command(t, dir, "gcc", mode, "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c")
}

func (s search) spinArgs(flags ...string) []string {
	args := []string{"-o3"} // otherwise a witness is merged into its guard, and never listed
	for setting := range strings.FieldsSeq(s.settings) {
		args = append(args, "-D"+setting)
	}
	return slices.Concat(args, flags, []string{s.file})
}

func (s search) judgeTrail(t *testing.T, trail string) {
	story, _, _ := strings.Cut(trail, "spin: trail ends")
	story = spinRemark.ReplaceAllString(story, "")
	if s.violation == "" || !strings.Contains(story, "violation: "+s.violation) {
		t.Fatalf("an unexpected counter-example:\n%s", story)
	}
	t.Logf("the counter-example:\n%s", story)
}

// unreachedWitnesses picks them out of pan's list of statements that never ran.
func unreachedWitnesses(report string) []string {
	var missed []string
	for _, match := range witnessLine.FindAllStringSubmatch(report, -1) {
		missed = append(missed, match[1])
	}
	return missed
}

func command(t *testing.T, dir, name string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", name, err, out)
	}
	return string(out)
}
