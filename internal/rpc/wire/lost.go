package wire

import "errors"

// ErrLost refuses a call that needs a part of the history which no node has. Nothing can prove that.
const ErrLost = Refusal("no node has that part of the history")

// CallReplayStart asks for the first state from which the history can be replayed, at or after Range.From,
// with proof against Range.To: Range -> proof.Horizon, with no attestations.
const CallReplayStart Kind = 20

// IsLostHistory reports whether a node has ended a session since it would need such a part.
func IsLostHistory(err error) bool {
	refusal, ok := errors.AsType[*SessionRefusal](err)
	return ok && refusal.Reason == LostHistory
}
