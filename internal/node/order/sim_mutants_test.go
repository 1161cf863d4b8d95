package order

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var (
	simMutants = flag.Uint64("sim-mutants", 1000, "how many seeds the simulation has to find each old bug")
	isMutated  = flag.Bool("sim-mutated", false, "TestSimulationFindsOldBugs sets this for the program that it builds")
)

// An edit replaces the one occurrence of some text. In the new text, BUG is true
// while the bug is switched on, and OLD is the old text.
type edit struct{ file, old, new string }

// oldBugs are the mistakes and the rejected rules that the journal records.
var oldBugs = []struct {
	name     string
	scenario string // in which it is found soonest
	edits    []edit
}{
	{"a restarted node votes at once", "none", []edit{
		{"order.go", "l.startRaft()\n", "OLD; l.rejoin.trusted = BUG\n"}}},
	{"a survey of any majority will do", "bare-majority", []edit{
		{"rejoin.go", "len(t.unheard)+max(1, t.doubtful) >= quorum", "OLD && !(BUG && len(t.voters.ids)-len(t.unheard) >= quorum)"}}},
	{"a survey sets no floor", "bare-majority", []edit{
		{"rejoin.go", "l.enterTerm(term)\n", "OLD; if BUG { l.rejoin.floor = position{} }\n"}}},
	{"a vote ignores the floor", "bare-majority", []edit{
		{"raft.go", ".before(l.rejoin.floor)", "OLD && !BUG"}}},
	{"a node below its floor counts as a bad disk", "bare-majority", []edit{
		{"rejoin.go", "(!j.trusted || last.before(j.floor))", "OLD || BUG && l.belowFloor()"}}},
	{"a survey that leaves out a voter has one round", "forgotten-ack", []edit{
		{"rejoin.go", "(j.moveTo == 0 || t.least < j.moveTo)", "OLD && !BUG"}}},
	{"a farewell goes to both others", "farewell", []edit{
		{"farewell.go", "\tctx, cancel :=", "if BUG { l.tellFollower(last) }\nOLD"},
		{"farewell.go", "l.ledThisTerm() && last", "BUG && last.term == l.hard.term || OLD"}}},
	{"a farewell goes to any one voter", "farewell", []edit{
		{"farewell.go", "\tctx, cancel :=", "if BUG { l.tellFollower(last); return }\nOLD"},
		{"farewell.go", "l.ledThisTerm() && last", "BUG && last.term == l.hard.term || OLD"}}},
	{"a farewell excuses any later process", "farewell", []edit{
		{"farewell.go", "f.boot == 0", "OLD || BUG"}}},
	{"a drain leaves a sole voter", "two-voters", []edit{
		{"members.go", "!l.awaitsSuccessor(id)", "(OLD || BUG)"}}},
	{"a sole voter's disk is believed at once", "one-voter", []edit{
		{"rejoin.go", "len(t.voters.ids) == 1", "OLD && !BUG"}}},
	{"a node without a vote keeps its entries to itself", "voter-leaves", []edit{
		{"rejoin.go", "l.addLacking(r, *from)", "if !BUG { OLD }"}}},
	{"a node without a vote offers no snapshot", "voter-leaves", []edit{
		{"rejoin.go", "r.base = new(l.entries.base)", "if !BUG { OLD }"}}},
	{"the giver of entries is taken for a leader", "voter-leaves", []edit{
		{"rejoin.go", "l.raft.ForgetLeader()", "if !BUG { OLD }"}}},
	{"followers count the word of any quorum", "dead-leader", []edit{
		{"link.go", "p.synced = position{}", "if !BUG { OLD }"},
		{"commit.go", "l.syncedBy(l.leader.id) == 0", "OLD && !BUG"},
		{"commit.go", "\t// An entry of this term", "if BUG { index = min(reached[len(reached)-l.voters.quorum()], l.entries.last().index) }\nOLD"}}},
	{"an overtaken connection is adopted", "dead-leader", []edit{
		{"link.go", "number < k.number", "OLD && !BUG"}}},
	{"an entry follows an uncommitted change of voters", "voter-joins", []edit{
		{"propose.go", "l.changePending()", "OLD && !BUG"}}},
	{"a voter counts as working on its word in an earlier term", "late-drain", []edit{
		{"raft.go", "m.GetTerm() == l.hard.term && slices.Contains(followerMessages, m.GetType())", "OLD || BUG"},
		{"raft.go", "p.heard = 0", "if !BUG { OLD }"}}},
	{"a learner's disk stays empty", "new-voter", []edit{
		{"disk.go", "d.reach == 0", "OLD && !BUG"}}},
	{"a leaving voter counts for a new leader's first entry", "mixed", []edit{
		{"raft.go", "!l.discounts(p.id, m)", "OLD || BUG"}}},
	{"the tail of a node that has lost its vote sets the floor", "mixed", []edit{
		{"rejoin.go", "!formerVoter", "(OLD || BUG)"}}},
	{"a leader whose Machine is stuck keeps leading", "stuck-machine", []edit{
		{"members.go", "l.stuck()", "OLD && !BUG"}}},
}

// rareSeeds are tried first, as a search would take minutes to come to them. If a
// change makes them miss, find others with a higher -sim-mutants.
var rareSeeds = []uint64{162661, 214803, 283996}

// plantedBug is the index of the bug that is switched on. Only edits read it.
var plantedBug = -1

// tellFollower is what the edits of farewell.go call.
const tellFollower = `
func (l *Log) tellFollower(last position) {
	ctx, cancel := l.host.withTimeout(context.Background(), farewellTimeout)
	defer cancel()
	for _, id := range l.voters.ids {
		if id == l.cfg.Self || id == l.leader.id || l.peers[id] == nil {
			continue
		}
		if conn, err := l.host.dial(ctx, l.peers[id].node.Load(), serviceControl); err == nil {
			conn.Send(kindData, &messages{{farewell: &last}})
		}
	}
}`

// mutatedSources returns the files that hold all the bugs, each behind its switch.
func mutatedSources(t *testing.T) map[string]string {
	sources := map[string]string{}
	for i, bug := range oldBugs {
		for _, e := range bug.edits {
			if sources[e.file] == "" {
				source, err := os.ReadFile(e.file)
				if err != nil {
					t.Fatal(err)
				}
				sources[e.file] = string(source)
			}
			if count := strings.Count(sources[e.file], e.old); count != 1 {
				t.Fatalf("%s: %q occurs %d times in %s", bug.name, e.old, count, e.file)
			}
			text := strings.NewReplacer("OLD", e.old, "BUG", "(plantedBug == "+strconv.Itoa(i)+")").Replace(e.new)
			sources[e.file] = strings.Replace(sources[e.file], e.old, text, 1)
		}
	}
	sources["farewell.go"] += tellFollower
	return sources
}

// The test builds itself again from mutated sources, and runs there.
func TestSimulationFindsOldBugs(t *testing.T) {
	if *isMutated {
		findOldBugs(t)
		return
	}
	if testing.Short() {
		t.Skip("it builds the package again")
	}
	dir := t.TempDir()
	write := func(name string, content []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	replace := map[string]string{}
	for name, source := range mutatedSources(t) {
		replace[name] = write(name, []byte(source))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	args := []string{"test", "-overlay", write("overlay.json", overlay), "-vet=off", "-v", "-run", t.Name(), ".", "-sim-mutated"}
	flag.Visit(func(f *flag.Flag) {
		if strings.HasPrefix(f.Name, "sim-") || f.Name == "test.run" {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	output, err := exec.Command("go", args...).CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Error(err)
	}
}

// A seed counts only if it passes without the bug.
func findOldBugs(t *testing.T) {
	for i, bug := range oldBugs {
		t.Run(bug.name, func(t *testing.T) {
			var seeds []uint64
			if bug.scenario == "mixed" {
				seeds = slices.Clone(rareSeeds)
			}
			for i := range *simMutants {
				seeds = append(seeds, *simFirst+i)
			}
			for _, seed := range seeds {
				plantedBug = i
				mutated := simulate(bug.scenario, seed)
				plantedBug = -1
				if mutated.kind != "" && simulate(bug.scenario, seed).kind == "" {
					t.Logf("seed %d: %.150s", seed, mutated.failure)
					return
				}
			}
			t.Errorf("%d seeds did not find it", *simMutants)
		})
	}
}
