package pins

import (
	"flag"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// -deep checks the claims with more devices, operations and epochs. It is off because it takes minutes and some GB.
// Give it after a change to the model or to the rules that it describes. See journal/modelling-pins.md.
var deep = flag.Bool("deep", false, "also search the larger bounds")

type ops = []uint8

const (
	caught = caughtByRoot | caughtByAbsence
	agree  = agreeByRoot | agreeBySeen
)

// A scope is some bounds within which all claims hold, and the rules without which they do not.
type scope struct {
	name string
	config
	witnesses witnesses
	needs     map[rule]violation
	walks     int // if it is not 0, so many random paths take the place of a search
}

var hostileScopes = []scope{
	{
		name:      "power cuts",
		config:    config{hostile: true, epochs: 3, ops: ops{1, 1}, releases: true, crashes: true},
		witnesses: caught,
		needs: map[rule]violation{
			absenceCounts: hiddenFork, trueRoots: falseAgreement, releaseSigned: hiddenFork, releaseView: hiddenFork,
			viewOnDisk: hiddenFork, receiptOnDisk: hiddenFork, oldSizesCount: hiddenFork,
		},
	}, {
		name:      "made-up epochs",
		config:    config{hostile: true, epochs: 3, ops: ops{1, 1}, savers: 1},
		witnesses: caught | staleReadCaught,
		needs: map[rule]violation{
			tallyVouched: hiddenFork, lists: hiddenStaleRead, everyList: hiddenStaleRead, listsReplayed: hiddenStaleRead, stateVouched: hiddenStaleRead,
		},
	}, {
		name:      "locks",
		config:    config{hostile: true, epochs: 3, ops: ops{1, 1}, savers: 2, locks: true},
		witnesses: caught | holdersCaught,
		needs:     map[rule]violation{grantPinned: hiddenHolders, refusalPinned: hiddenFork},
	}, {
		name:      "a protected directory and false vouches",
		config:    config{hostile: true, colluding: true, epochs: 4, ops: ops{1, 2}, savers: 1, chain: true},
		witnesses: lateLinkCaught | linkAfterMiss,
	}, {
		name:      "a revocation",
		config:    config{hostile: true, epochs: 3, ops: ops{1, 1}, releases: true, amendment: revocation},
		witnesses: caught,
		needs:     map[rule]violation{revokedStaySeen: hiddenFork, releaseEnrolled: hiddenFork},
	}, {
		name:      "a job and its countersigner",
		config:    config{hostile: true, epochs: 3, ops: ops{1, 1, 0}, releases: true, jobs: 0b001, passive: 0b010},
		witnesses: caughtBySeen | unprovenFork,
		needs:     map[rule]violation{seenNeverFalls: hiddenJobFork},
	}, {
		name:      "a job and power cuts",
		config:    config{hostile: true, epochs: 3, ops: ops{1, 1}, releases: true, crashes: true, jobs: 0b01},
		witnesses: unprovenFork,
		needs: map[rule]violation{
			jobsHaveNoSeen: hiddenJobFork, signsReceipt: hiddenJobFork, viewOnDisk: hiddenJobFork, releaseView: hiddenJobFork,
		},
	}, {
		name:      "a job and made-up epochs",
		config:    config{hostile: true, epochs: 3, ops: ops{1, 1}, savers: 1, jobs: 0b10},
		witnesses: unprovenFork,
		needs:     map[rule]violation{signerVouched: hiddenJobFork},
	}, {
		name:      "a job that seals",
		config:    config{hostile: true, epochs: 3, ops: ops{1, 1}, sealers: 1, jobs: 0b01},
		witnesses: unprovenFork,
		needs:     map[rule]violation{jobsWait: hiddenJobFork},
	}, {
		name:      "a job whose countersigner is copied",
		config:    config{hostile: true, epochs: 3, ops: ops{0, 1, 1}, releases: true, copies: true, jobs: 0b010},
		witnesses: caughtBySeen | unprovenFork,
		needs:     map[rule]violation{seenIsNoProof: falseAgreement},
	}, {
		name:      "a copied home",
		config:    config{hostile: true, epochs: 2, ops: ops{1, 1, 1}, releases: true, copies: true},
		witnesses: caught | unprovenFork,
	}, {
		name:      "a resume",
		config:    config{hostile: true, epochs: 3, ops: ops{1, 1}, amendment: resume},
		witnesses: caught | caughtAcrossResume,
		needs:     map[rule]violation{acrossResume: hiddenFork},
	}, {
		name:      "the upgrade",
		config:    config{hostile: true, epochs: 3, ops: ops{1, 1}, sealers: 1, amendment: upgrade},
		witnesses: caught | caughtAcrossUpgrade,
		needs:     map[rule]violation{vectorAtUpgrade: hiddenFork, pinsNeverStop: hiddenFork},
	}, {
		name:      "a device that seals",
		config:    config{hostile: true, epochs: 3, ops: ops{1, 1}, sealers: 1},
		witnesses: caught,
		needs:     map[rule]violation{sealNeedsReceipt: hiddenFork},
	},
}

var honestScopes = []scope{
	{
		name:      "reads and a revocation",
		config:    config{epochs: 4, ops: ops{3, 0}, pipelined: true, releases: true, amendment: revocation},
		witnesses: agree,
		needs: map[rule]violation{
			pinsInLog: falseAlarm, everyLeaf: falseAlarm, noteNamesReceipt: falseAlarm, noSuperseding: falseAlarm,
			noExpiry: falseAlarm, revokedStayPins: falseAlarm, receiptNeeded: framedByNote, everyTicketPins: framedByNote,
			seenNotCounters: framedByProof, ticketNamesOwner: framedByProof, tallyIsLater: framedByProof, revokedKeepAll: falseAlarm,
		},
	}, {
		name:      "saves",
		config:    config{epochs: 3, ops: ops{2, 1}, pipelined: true, savers: 1, releases: true},
		witnesses: agree,
		needs:     map[rule]violation{everyList: staleRead, endsByView: falseAlarm},
	}, {
		name:   "locks",
		config: config{epochs: 3, ops: ops{2, 2}, savers: 2, locks: true},
		needs:  map[rule]violation{everyList: staleRead},
	}, {
		name:      "a protected directory",
		config:    config{epochs: 4, ops: ops{1, 2}, savers: 1, chain: true},
		witnesses: linkAfterMiss,
		needs:     map[rule]violation{chainPastTicket: falseAlarm, chainShownTicket: lateLink},
	}, {
		name:      "the cap",
		config:    config{epochs: 4, ops: ops{2, 0}, savers: 1, releases: true, cap: 2},
		witnesses: agree | capReached,
		needs:     map[rule]violation{capRefuses: framedByNote, capOnSaves: overTheCap, capReplies: stuckAtTheCap},
	}, {
		name:      "a restore",
		config:    config{epochs: 3, ops: ops{1, 0}, releases: true, amendment: resume},
		witnesses: agree | staleReceiptIgnored,
		needs: map[rule]violation{
			pinsInBackups: falseAlarm, recoverForgets: falseAlarm, staleReceipts: framedByNote, oneGeneration: framedByProof,
		},
	}, {
		name:      "a job",
		config:    config{epochs: 3, ops: ops{2, 1}, savers: 1, releases: true, jobs: 0b01},
		witnesses: agree,
		needs: map[rule]violation{
			jobsPinNothing: leftByJob, jobsHaveNoSeen: leftByJob, jobsNeverAbsent: falseAlarm, jobsNeverConvict: framedByProof,
		},
	}, {
		name:      "a job and a restore",
		config:    config{epochs: 2, ops: ops{1, 0}, releases: true, jobs: 0b01, amendment: resume},
		witnesses: staleReceiptIgnored,
		needs:     map[rule]violation{seenOfGeneration: falseAlarm},
	},
	{name: "the upgrade", config: config{epochs: 3, ops: ops{1, 1}, sealers: 1, releases: true, amendment: upgrade}, witnesses: agree},
}

var twoJobs = config{hostile: true, epochs: 3, ops: ops{1, 1}, sealers: 2, jobs: 0b11}

var largerScopes = []scope{
	{name: "hostile, saves and releases", config: config{hostile: true, epochs: 3, ops: ops{1, 1}, savers: 1, releases: true}, witnesses: caught | staleReadCaught},
	{name: "hostile, two in flight", config: config{hostile: true, epochs: 3, ops: ops{2, 1}, pipelined: true, releases: true}, witnesses: caught},
	{name: "hostile, three devices", config: config{hostile: true, epochs: 3, ops: ops{1, 1, 1}, releases: true}, witnesses: caught},
	{name: "hostile, a copied home", config: config{hostile: true, epochs: 3, ops: ops{1, 1, 1}, releases: true, copies: true}, witnesses: caught | unprovenFork},
	{name: "hostile, locks", config: config{hostile: true, epochs: 3, ops: ops{2, 1}, savers: 2, locks: true}, witnesses: caught | holdersCaught},
	{name: "hostile, a resume", config: config{hostile: true, epochs: 3, ops: ops{2, 1}, releases: true, amendment: resume}, witnesses: caught | caughtAcrossResume},
	{name: "hostile, the upgrade", config: config{hostile: true, epochs: 4, ops: ops{1, 1}, sealers: 1, amendment: upgrade}, witnesses: caught | caughtAcrossUpgrade},
	{name: "hostile, two sealed homes", config: config{hostile: true, epochs: 3, ops: ops{1, 1}, sealers: 2, amendment: upgrade}, witnesses: caught | caughtAcrossUpgrade},
	{name: "hostile, a job, saves and releases", config: config{hostile: true, epochs: 3, ops: ops{1, 1}, savers: 1, releases: true, jobs: 0b10}, witnesses: unprovenFork},
	{name: "hostile, two jobs and a countersigner", config: config{hostile: true, epochs: 3, ops: ops{1, 1, 1}, releases: true, jobs: 0b011}, witnesses: caughtBySeen},
	{name: "hostile, two jobs that seal", config: twoJobs, witnesses: unprovenFork},
	{name: "hostile, a job and two countersigners", config: config{hostile: true, epochs: 3, ops: ops{1, 1, 0}, releases: true, jobs: 0b001}, witnesses: caughtBySeen},
	{name: "honest, a job and a restore", config: config{epochs: 3, ops: ops{1, 1}, releases: true, jobs: 0b01, amendment: resume}, witnesses: agree | staleReceiptIgnored},
	{name: "honest, a restore", config: config{epochs: 3, ops: ops{1, 1}, releases: true, amendment: resume}, witnesses: agree | staleReceiptIgnored},
	{name: "honest, a protected directory", config: config{epochs: 5, ops: ops{1, 2}, savers: 1, chain: true}, witnesses: linkAfterMiss},
	{name: "honest, saves", config: config{epochs: 4, ops: ops{2, 1}, pipelined: true, savers: 1, releases: true}, witnesses: agree},
	{name: "honest, power cuts", config: config{epochs: 4, ops: ops{2, 2}, pipelined: true, releases: true, crashes: true, amendment: revocation}, witnesses: agree},
	{name: "honest, three devices", config: config{epochs: 4, ops: ops{1, 1, 1}, releases: true, amendment: revocation}, witnesses: agree},
	{name: "honest, a copied home", config: config{epochs: 4, ops: ops{1, 1, 1}, releases: true, copies: true}, witnesses: agree},
}

// longWalks returns scopes with all eight epochs, and four operations for each of three devices.
func longWalks(walks int) (scopes []scope) {
	for name, c := range map[string]config{
		"locks and a revocation": {savers: 3, locks: true, amendment: revocation},
		"a protected directory":  {savers: 1, chain: true},
		"a job":                  {savers: 3, locks: true, jobs: 0b010, amendment: revocation},
		"a resume":               {amendment: resume},
		"the upgrade":            {sealers: 3, amendment: upgrade},
	} {
		c.epochs = maxEpochs
		c.ops = ops{4, 4, 4}
		c.pipelined, c.releases, c.crashes = true, true, true
		scopes = append(scopes, scope{name: "honest, " + name, config: c, witnesses: agree, walks: walks})
		c.hostile = true
		scopes = append(scopes, scope{name: "hostile, " + name, config: c, witnesses: caught, walks: walks})
	}
	return scopes
}

func TestHostileServersHideNothingAndEachRuleIsNeeded(t *testing.T) {
	skip.Slow(t)
	runAll(t, hostileScopes)
}

func TestHonestServersAreNeverBlamedAndEachRuleIsNeeded(t *testing.T) {
	skip.Slow(t)
	runAll(t, honestScopes)
}

func TestTheRulesHoldOnLongWalks(t *testing.T) {
	skip.Slow(t)
	runAll(t, longWalks(2000))
}

func TestTheRulesHoldWithinLargerBounds(t *testing.T) {
	if !*deep {
		t.Skip("run with -deep")
	}
	runAll(t, append(longWalks(300_000), largerScopes...))
}

// This takes four epochs, and a search of those takes minutes.
func TestAnUpgradedHomeMustKeepTheVectorOfItsLastSeal(t *testing.T) {
	story := []string{
		"device 0 begins a read",
		"device 1 begins a read",
		"the servers copy the history at size 0",
		"branch 0, size 1: tickets 000101",
		"device 0 takes size 1 of branch 0",
		"device 0 signs a seal",
		"branch 0, size 2: the seal of device 0",
		"device 0 takes size 2 of branch 0",
		"device 0 takes the vector of its head",
		"device 0 gives out saves 000 from size 1 of branch 0, with a receipt of size 0",
		"branch 0, size 3: the amendment",
		"device 0 takes size 3 of branch 0",
		"device 0 takes the vector of its head",
		"branch 1, size 1: the amendment",
		"device 1 takes size 1 of branch 1",
		"device 1 takes the vector of its head",
		"branch 1, size 2: tickets 000100",
		"branch 1, size 3: tickets 000100",
		"branch 1, size 4: tickets 000100",
		"device 1 gives out saves 000 from size 1 of branch 1, with a receipt of size 4",
	}
	mustNeed(t, config{hostile: true, epochs: 4, ops: ops{1, 1}, sealers: 1, amendment: upgrade}, story, oldVectorKept, hiddenFork)
}

// No vector holds a job's seal, so no vector can lack it. A search of these bounds takes two million states.
func TestTheSealsOfTwoJobsDoNotMakeTheirNotesConsistent(t *testing.T) {
	mustNeed(t, twoJobs, []string{
		"device 0 begins a read",
		"device 1 begins a read",
		"the servers copy the history at size 0",
		"branch 0, size 1: tickets 000101",
		"device 0 gives out saves 000 from size 0 of branch 0, with a receipt of size 1",
		"device 0 signs a seal",
		"branch 0, size 2: the seal of device 0",
		"device 0 takes size 2 of branch 0",
		"device 0 takes the vector of its head",
		"branch 1, size 1: tickets 000100",
		"device 1 gives out saves 000 from size 0 of branch 1, with a receipt of size 1",
		"device 1 signs a seal",
		"branch 1, size 2: the seal of device 1",
		"branch 1, size 3: tickets 000000",
		"device 1 takes size 3 of branch 1",
		"device 1 takes the vector of its head",
	}, jobsNeverSealed, falseAgreement)
}

// mustNeed follows a story, which must end in the violation without the rule, and in none with it.
func mustNeed(t *testing.T, c config, story []string, r rule, v violation) {
	for without, want := range map[rule]violation{"": "", r: v} {
		c.without = without
		var s state
		for _, step := range story {
			if c.follow(&s, func(_ *state, words string) bool { return words == step }) == "" {
				t.Fatalf("the model has no step %q there", step)
			}
		}
		if got := (&checker{config: &c}).check(&s); got != want {
			t.Errorf("without %q the violation is %q, want %q", without, got, want)
		}
	}
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("the searches take half a minute of CPU")
	}
	t.Parallel()
}

func runAll(t *testing.T, scopes []scope) {
	skipIfShort(t)
	for _, s := range scopes {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			s.mustHold(t)
		})
		for rule, violation := range s.needs {
			t.Run(s.name+", unless "+string(rule), func(t *testing.T) {
				t.Parallel()
				c := s.config
				c.without = rule
				mustFind(t, c, violation)
			})
		}
	}
}

func (s scope) mustHold(t *testing.T) {
	c := checker{config: &s.config}
	var o outcome
	if s.walks > 0 {
		o = c.walk(s.walks)
	} else {
		o = c.search()
	}
	t.Logf("%d states", o.states)
	if o.violation != "" {
		t.Fatalf("%s:\n%s", o.violation, strings.Join(o.story, "\n"))
	}
	if missed := s.witnesses &^ c.reached; missed != 0 {
		t.Errorf("the witnesses %b were never reached", missed)
	}
}

func mustFind(t *testing.T, c config, wanted violation) {
	o := (&checker{config: &c, wanted: wanted}).search()
	if o.violation != wanted {
		t.Fatalf("in %d states, the search does not find that %s", o.states, wanted)
	}
	t.Logf("after %d states, %s:\n%s", o.states, wanted, strings.Join(o.story, "\n"))
}
