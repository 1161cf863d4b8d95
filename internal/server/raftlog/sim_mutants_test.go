package raftlog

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

	"forkguard.dev/forkguard/internal/lab/skip"
)

var (
	simMutants = flag.Uint64("sim-mutants", 1000, "how many seeds the simulation has to find each old bug")
	isMutated  = flag.Bool("sim-mutated", false, "TestSimulationFindsOldBugs sets this for the program that it builds")
)

// An edit replaces the one occurrence of some text. In the new text, BUG is true
// while the bug is switched on, and OLD is the old text.
type edit struct{ file, old, new string }

// noTransferIfSlow takes out a second rule, which also ends the term of a leader that hangs.
var noTransferIfSlow = edit{"delay.go", "l.transferIfSlow(now)", "if !BUG && !keepsSlowLeader { OLD }"}

// keepsSlowLeader takes that rule out with no bug planted. Only the edit reads it.
var keepsSlowLeader bool

// oldBugs are the mistakes and the rejected rules that the journal records.
var oldBugs = []struct {
	name     string
	scenario string // in which it is found soonest
	edits    []edit
}{
	{"a restarted node votes at once", "none", []edit{
		{"log.go", "l.startRaft()\n", "OLD; l.rejoin.trusted = BUG\n"}}},
	{"a survey of any majority will do", "bare-majority", []edit{
		{"rejoin.go", "unheard+bad >= quorum", "OLD && !(BUG && len(voters.ids)-unheard >= quorum)"}}},
	{"a survey sets no floor", "bare-majority", []edit{
		{"rejoin.go", "l.enterTerm(term)\n", "OLD; if BUG { l.rejoin.voteFloor = position{} }\n"}}},
	{"a vote ignores the floor", "bare-majority", []edit{
		{"raft.go", ".before(l.rejoin.voteFloor)", "OLD && !BUG"}}},
	{"a node below its floor counts as a bad disk", "bare-majority", []edit{
		{"rejoin.go", "(!j.trusted || last.before(j.voteFloor))", "OLD || BUG && l.belowVoteFloor()"}}},
	{"a survey that leaves out a voter has one round", "forgotten-ack", []edit{
		{"rejoin.go", "(j.moveToTerm == 0 || t.lowestTerm < j.moveToTerm)", "OLD && !BUG"}}},
	{"a farewell goes to both others", "farewell", []edit{
		{"shutdown.go", "\tctx, cancel :=", "if BUG { l.tellFollower(last) }\nOLD"},
		{"shutdown.go", "l.ledThisTerm() && last", "BUG && last.term == l.hard.term || OLD"}}},
	{"a farewell goes to any one voter", "farewell", []edit{
		{"rejoin.go", "j.trusted || l.knownToVoters()", "OLD || BUG"}, // or that voter hears of the next process
		{"feed.go", "l.askSilentVoters()", "if !BUG { OLD }"},
		{"shutdown.go", "\tctx, cancel :=", "if BUG { l.tellFollower(last); return }\nOLD"},
		{"shutdown.go", "l.ledThisTerm() && last", "BUG && last.term == l.hard.term || OLD"}}},
	{"a farewell excuses any later process", "farewell", []edit{
		{"shutdown.go", "f.bootID == 0", "OLD || BUG"}}},
	{"a drain leaves a sole voter", "two-voters", []edit{
		{"members.go", "!l.awaitsSuccessor(id)", "(OLD || BUG)"}}},
	{"a sole voter's disk is believed at once", "one-voter", []edit{
		{"rejoin.go", "l.othersActive()", "OLD && !BUG"}}},
	{"a node without a vote keeps its entries to itself", "learner-holds", []edit{
		{"rejoin.go", "l.addLacking(r, *from)", "if !BUG { OLD }"}}},
	{"a node without a vote does not say what it has compacted", "leaver-tells", []edit{
		{"rejoin.go", "r.base = new(l.entries.base)", "if !BUG { OLD }"}}},
	{"a rebuild keeps only what is known to be committed", "rebuild", []edit{
		{"seed.go", "t.Fits && len(itemsOf(e)) > 0", "OLD && !(BUG && e.GetIndex() > l.hard.commit)"}}},
	{"a node without its state keeps its log to itself", "lost-state", []edit{
		{"raft.go", "l.mustPassLogOn()", "OLD && !BUG"}}},
	{"the giver of entries is taken for a leader", "learner-holds", []edit{
		{"rejoin.go", "l.raft.ForgetLeader()", "if !BUG { OLD }"}}},
	{"followers count the word of any quorum", "dead-leader", []edit{
		{"link.go", "p.synced = position{}", "if !BUG { OLD }"},
		{"commit.go", "!l.followersCount()", "OLD && !BUG"},
		{"commit.go", "\t// An entry of this term", "if BUG { index = min(reached[len(reached)-l.voters.quorum()], l.entries.last().index) }\nOLD"}}},
	{"an overtaken connection is adopted", "dead-leader", []edit{
		{"link.go", "number < k.number", "OLD && !BUG"}}},
	{"an entry follows an uncommitted change of voters", "voter-joins", []edit{
		{"propose.go", "l.changePending()", "OLD && !BUG"}}},
	{"a voter counts as working on its word in an earlier term", "late-drain", []edit{
		{"raft.go", "m.GetTerm() == l.hard.term && slices.Contains(followerMessages, m.GetType())", "OLD || BUG"},
		{"raft.go", "p.heard = 0", "if !BUG { OLD }"}}},
	{"a learner's disk stays empty", "new-voter", []edit{
		{"disk.go", "l.saveTermStart(list)", "if !BUG { OLD }"}}},
	{"a leaving voter leads with the old voters alone", "leaver-leads", []edit{
		{"joint.go", "change == nil", "OLD || BUG"}}},
	{"three voters commit without a fourth that is joining", "fourth-voter", []edit{
		{"joint.go", "change == nil", "OLD || BUG"}}},
	{"a survey asks only the voters that it knows to be committed", "unknown-voter", []edit{
		{"rejoin.go", "t.next.since <= t.voters.since", "OLD || BUG"}}},
	{"a node that holds the base's entry waits for a snapshot", "lost-state", []edit{
		{"raft.go", "l.stalled()", "OLD && !BUG"}, // or a new election ends the wait
		{"raft.go", "l.holdsOfficeInVain()", "OLD && !BUG"},
		{"machine.go", "!l.entries.has(b.position)", "(OLD || BUG)"}}},
	{"a voter counts as working however long ago it answered", "dead-follower", []edit{
		{"members.go", "l.ticks-p.heard < electionTicks/2", "(OLD || BUG)"}}},
	{"the tail of a node that has lost its vote sets the floor", "leaver-jammed", []edit{
		{"rejoin.go", "!formerVoter", "(OLD || BUG)"}}},
	{"a survey forgets the voters that it has heard of", "stale-answers", []edit{
		{"rejoin.go", "t.voters = newer(l.voters, l.rejoin.voters)",
			"OLD; if BUG { t.voters = l.voters; l.rejoin.next = l.voters; for _, r := range t.reports { t.voters = newer(t.voters, r.voters) } }"}}},
	{"a sole voter forgets the change that it has heard of", "second-voter", []edit{
		{"rejoin.go", "t.next = newer(t.next, l.rejoin.next)", "if !BUG { OLD }"}}},
	{"a survey doubts the disks of nodes that have passed a fence", "joiner-restart", []edit{
		{"rejoin.go", "!j.trusted || l.belowVoteFloor()", "OLD || BUG"}}},
	{"a report reaches only the feed that was opened last", "overtaken-feed", []edit{
		{"feed.go", "f.learner = learner", "if BUG { for old := range l.feeds { if old.learner == learner { old.learner = new(peer) } } }; OLD"}}},
	{"voters wait for the vote of a node that knows it has none", "leaver-tells", []edit{
		{"rejoin.go", "l.jointOutdated()", "OLD && !BUG"}}},
	{"voters wait to elect a node that has heard it has no vote", "leaver-heard", []edit{
		{"rejoin.go", "t.countsOn(l.cfg.Self)", "OLD && !BUG"}}},
	{"voters wait for the vote of a node that has heard it has none", "leaver-needed", []edit{
		{"rejoin.go", "t.countsOn(l.cfg.Self)", "OLD && !BUG"}}},
	{"the last voter waits for one that has heard it has no vote", "two-to-one", []edit{
		{"rejoin.go", "t.countsOn(l.cfg.Self)", "OLD && !BUG"}}},
	{"an overwritten change of voters stays in force", "undone-change", []edit{
		{"raft.go", "l.undoJoint(m.Entries[0].GetIndex())", "if !BUG { OLD }"}}},
	{"a survey misses items that were saved by the new voters", "unaware-voter", []edit{
		{"rejoin.go", "t.next.since <= t.voters.since", "OLD || BUG"}}},
	{"a wiped node will not ask a removed node that has a vote", "removed-voter", []edit{
		{"members.go", "slices.Contains(l.cfg.LastVoters, n.ID)", "OLD && !BUG"},
		{"members.go", "heardOf.has(n.ID) || pending.has(n.ID)", "(OLD) && !BUG"}}},
	{"a leader that replays the log keeps leading", "slow-replay", []edit{
		{"members.go", "l.lagging()", "OLD && !BUG"}, noTransferIfSlow}},
	{"a node is ready at its fence, however far behind", "long-replay", []edit{
		{"log.go", "l.rejoin.level.isReached", "(OLD || BUG)"}}},
	{"a sole voter's old disk is believed if the others are silent", "lone-founder", []edit{
		{"rejoin.go", "len(silent) > 0", "OLD && !BUG"}}},
	{"a leader whose disk hangs keeps leading", "hung-leader", []edit{
		{"raft.go", "l.watchDisk()", "if !BUG { OLD }"}, noTransferIfSlow}},
	{"a follower whose disk hangs keeps the leader in office", "hung-follower", []edit{
		{"raft.go", "l.watchDisk()", "if !BUG { OLD }"}}},
	{"a leader that commits nothing keeps leading", "mute-leader", []edit{
		{"raft.go", "l.stalled()", "OLD && !BUG"}}},
	{"elections time out however slow the disks are", "slow-election", []edit{
		{"raft.go", "l.elections++", "if !BUG { OLD }"}}},
	{"a leader that stops does not wait for slow disks", "slow-farewell", []edit{
		{"disk.go", "d.syncTicks = max(l.ticks-began, d.syncTicks-1)", "if !BUG { OLD }"}}},
	{"a farewell lapses with the next commit", "late-return", []edit{
		{"shutdown.go", "&& sameVoters", "OLD && !(BUG && l.hard.commit > f.last.index)"}}},
	{"a dead voter stays beside the node that was added", "dead-voter", []edit{
		{"members.go", "len(l.voters.ids) == 4", "OLD && !BUG"}}},
	{"a leader whose Machine is stuck keeps leading", "stuck-machine", []edit{
		{"members.go", "l.stuck()", "OLD && !BUG"}, noTransferIfSlow}},
}

// plantedBug is the index of the bug that is switched on. Only edits read it.
var plantedBug = -1

// tellFollower is what the edits of farewell.go call.
const tellFollower = `
func (l *Log) tellFollower(last position) {
	ctx, cancel := l.host.withTimeout(context.Background(), shutdownNoticeTimeout)
	defer cancel()
	for _, id := range l.voters.ids {
		if id == l.cfg.Self || id == l.leader.id || l.peers[id] == nil {
			continue
		}
		if conn, err := l.host.dial(ctx, l.peers[id].node.Load(), serviceControl); err == nil {
			conn.Send(kindData, &messages{{shutdownNotice: &last}})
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
	sources["shutdown.go"] += tellFollower
	return sources
}

// The test builds itself again from mutated sources, and runs there.
func TestSimulationFindsOldBugs(t *testing.T) {
	skip.Slow(t)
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
	args := []string{"test", "-tags=slow", "-overlay", write("overlay.json", overlay), "-vet=off", "-v", "-run", t.Name(), ".", "-sim-mutated"}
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

// A seed that fails with the bug must pass without it.
func findOldBugs(t *testing.T) {
	for i, bug := range oldBugs {
		t.Run(bug.name, func(t *testing.T) {
			if slices.Contains(bug.edits, noTransferIfSlow) {
				checkFirstRuleIsEnough(t, bug.scenario)
			}
			for seed := *simFirst; seed < *simFirst+*simMutants; seed++ {
				plantedBug = i
				mutated := simulate(bug.scenario, seed)
				plantedBug = -1
				if mutated.kind == "" {
					continue
				}
				t.Logf("seed %d: %.150s", seed, mutated.failure)
				if plain := simulate(bug.scenario, seed); plain.kind != "" {
					t.Errorf("it fails without the bug too: %s", plain.failure)
				}
				return
			}
			t.Errorf("%d seeds did not find it", *simMutants)
		})
	}
}

// The second rule would hide a real fault in the first, as it hides the planted one.
func checkFirstRuleIsEnough(t *testing.T, scenario string) {
	keepsSlowLeader = true
	defer func() { keepsSlowLeader = false }()
	for seed := *simFirst; seed < *simFirst+3; seed++ {
		if result := simulate(scenario, seed); result.kind != "" {
			t.Errorf("seed %d fails without the bug, if no slow leader hands over: %s", seed, result.failure)
		}
	}
}
