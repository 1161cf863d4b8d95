package hostile

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
)

// An Outcome is how an attack shows to a victim that it strikes.
type Outcome int

const (
	// Rejected: operations fail as tampering, and work again once it stops.
	Rejected Outcome = iota
	// Alarmed: a lasting alarm. A victim who has seen nothing that the lie
	// contradicts is only Forked, until it does.
	Alarmed
	// Forked: operations succeed, until notes are compared or the attack stops.
	Forked
	// Stalled: no answer.
	Stalled
	// SpotChecked: operations succeed until a busy victim picks the false epoch to
	// replay. It then has an alarm, or stalls if it is not shown that epoch.
	SpotChecked
	// Delayed: an operation takes up to a term longer, and every answer is right.
	Delayed
)

// An Attack is one way to lie.
type Attack struct {
	Name  string
	Shows Outcome
	About string
	plan  func(*plot) error
}

// Attacks lists them all. The last combines the others.
var Attacks = append(slices.Concat(simple, noteAttacks, receiptAttacks, tallyAttacks, quorumAttacks, holdAttacks), Attack{"random", Alarmed, "pick up to three of the others and combine them", random})

var simple = []Attack{
	{"fork", Forked, "give each victim, or group a+b, a history of its own", fork},
	{"rollback", Alarmed, "go back to before the last update", rollback},
	{"reorder", Alarmed, "swap two of one user's updates", reorder},
	{"corrupt", Rejected, "alter every file that is read: its entry and its blocks", corrupt},

	{"alter-block", Rejected, "change a byte in every block", alterBlock},
	{"alter-entry", Rejected, "change the entry that a read asks for", alterEntry},
	{"alter-listing", Rejected, "take a name out of a directory, or add one", alterListing},
	{"absent", Rejected, "say that a file does not exist", absent},
	{"omit-proof", Rejected, "answer reads without the path through the tree", omitProof},
	{"stale-read", Rejected, "answer reads at the head that the victim already has", staleRead},
	{"fake-ack", Rejected, "acknowledge an update that is in no history", fakeAck},

	{"drop", Alarmed, "acknowledge an update with a good proof, then forget it", drop},
	{"refuse", Alarmed, "invent a refusal of an update", refuse},
	{"replay", Alarmed, "apply an old update again", replay},
	{"stale-file", Alarmed, "put one file's old version into a fresh history", staleFile},
	{"void", Alarmed, "void one of a run of updates, and apply the next", void},

	{"fork-devices", Forked, "give each device of a user a history of its own", forkDevices},
	{"pad", Forked, "fork, and make the branch the longer one with empty epochs", pad},
	{"copy", Forked, "fork, and apply an update in flight on both sides", copyInFlight},
	{"fork-client-crash", Forked, "fork while a client has an update saved but not acknowledged", forkClientCrash},
	{"fork-node-crash", Forked, "fork while the leader is killed and restarted", forkNodeCrash},
	{"freeze", Alarmed, "keep a reader in the past, and later let it rejoin", freeze},
	{"merge", Alarmed, "fork, and then join the sides again", mergeBy(graft)},
	{"straddle", Alarmed, "answer requests on one connection from two forks", straddle},

	{"quick-hide", Alarmed, "hide updates from a read, with a receipt in a made-up epoch", lie(hideUpdates)},
	{"quick-rejoin", Alarmed, "the same, and then go on from the true history", quickRejoin},
	{"quick-unsigned", Rejected, "the same, with a false signature on that receipt", quickUnsigned},

	{"withhold-seals", Stalled, "never order a seal or a release", withholdSeals},
	{"withhold-vouches", Stalled, "send neither vouches nor the epochs to replay instead", withholdVouches},
	{"withhold-proofs", Stalled, "move the head, but prove no answer", withholdProofs},

	{"forge-vouch", Rejected, "back a false state with vouches that nodes signed", forgeVouch},
	{"reuse-vouch", Rejected, "back a false state with true vouches for another head", reuseVouch},
	{"collude", Rejected, "back a false state with one user's real key, twice over", collude},

	{"protected-alter", Alarmed, "with all outsiders' help, alter a protected file", protected(alterFile)},
	{"protected-backdate", Alarmed, "the same, and have them say that the false epoch has expired", protected(backdate)},
	{"protected-past", Alarmed, "alter one only at that horizon, for its log to show", protected(falsePast)},
	{"protected-sign", Alarmed, "alter one, and have an outsider sign for the directory", protected(signAsOutsider)},
	{"protected-rollback", Alarmed, "with their help, undo a protected directory's last update", protected(undo)},
	{"protected-replay", Alarmed, "with their help, repeat its update before last", protected(repeat)},
	{"protected-hide", Alarmed, "with their help, hide its last update and then show it", protected(hide)},
	{"protected-postdate", Alarmed, "the same, and date that update in the future", protected(postdate)},
	{"protected-redate", Alarmed, "the same, and date it as if it had just arrived", protected(redate)},
	{"protected-reannounce", Alarmed, "the same, and say meanwhile that it has just been announced", protected(reannounce)},
	{"protected-transplant", Alarmed, "hide it on a shorter history, and bring it over later", protected(transplant)},
	{"protected-gap", Alarmed, "with their help, leave a link out of its chain", protected(gap)},
	{"protected-twin", Alarmed, "with their help, alter it, and keep the true one beside it for its writer to check", protected(twin)},
	{"protected-ancestor", Alarmed, "with their help, turn the directory above it into a symlink", protected(redirect)},
}

// noteAttacks try to keep an exchange of notes from showing a fork.
var noteAttacks = []Attack{
	{"fork-marker", Forked, "fork, and choose bytes that read as the last line of a victim's note", forkMarker},
	{"fork-void", Forked, "fork, and void for its writer an update that all others see", forkVoid},
}

// Find returns the attack with a name.
func Find(name string) (Attack, error) {
	if i := slices.IndexFunc(Attacks, func(a Attack) bool { return a.Name == name }); i >= 0 {
		return Attacks[i], nil
	}
	return Attack{}, fmt.Errorf("there is no attack %q", name)
}

// random aims one attack that splits the history at all the victims, so that
// none goes free, and then up to two of any kind at some of them. It leaves out
// the stalls, which would only hide the others.
func random(p *plot) error {
	dice := rand.New(rand.NewPCG(p.seed, 0))
	p.tell("seed %d", p.seed)
	left, first := 1+dice.IntN(3), true
	for _, i := range dice.Perm(len(simple)) {
		a := simple[i]
		part := &plot{server: p.server, ctx: p.ctx, policy: p.policy, tally: p.tally, branches: map[format.PublicKey]*branch.Branch{}}
		part.sides = slices.DeleteFunc(slices.Clone(p.sides), func([]format.PublicKey) bool { return !first && dice.IntN(2) == 0 })
		if a.Shows == Stalled || first && a.Shows == Rejected || len(part.sides) == 0 {
			continue
		}
		if err := part.launch(a); errors.Is(err, ErrNothing) {
			continue
		} else if err != nil {
			return err
		}
		p.tell("%s", a.Name)
		if left, first = left-1, false; left == 0 {
			break
		}
	}
	return nil
}
