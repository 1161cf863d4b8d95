package verify

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// SpotCheck replays an excerpt that starts at size from of a signed history. The
// policy is the one that x.Base names. The error is an *Alarm or wraps ErrProof.
//
// It takes the state at x.Base as it is. If that is false, so is an earlier epoch,
// which is for another check to find.
func SpotCheck(x *proof.Excerpt, from uint64, policy *state.Policy, signed *format.Checkpoint) error {
	vector, err := format.Vector{}.Plus(x.Vector)
	if err != nil || !x.Base.HasVector(vector) || !x.Base.HasTally(x.Tally) || policy.Hash != x.Base.Policy {
		return badProof("an excerpt's vector, tally or policy does not match its header")
	}
	if x.Before.Size+1 != from || x.Base.Number+1 != from {
		return badProof("an excerpt does not start where it was asked to")
	}
	start := Replayer{Before: x.Before, Header: x.Base, Policy: policy, Vector: vector, Tally: x.Tally}
	rest := &proof.Consistency{Frontier: start.history(), After: x.After}
	for i := range x.Epochs {
		rest.Append(&x.Epochs[i].Header)
	}
	return start.Audit(x.Epochs, rest, signed)
}
