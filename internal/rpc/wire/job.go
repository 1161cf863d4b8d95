package wire

import (
	"errors"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// ErrOutsideToken refuses a job's request about what its token does not cover.
const ErrOutsideToken = Refusal("the token does not cover that")

// WrongSlot is the detail of a node's refusal of a job's structure that no true offer can have led to.
const WrongSlot = "the structure does not follow its slot's last"

// IsWrongSlot reports whether err is that refusal.
func IsWrongSlot(err error) bool {
	refuse, ok := errors.AsType[*SessionRefusal](err)
	return ok && refuse.Detail == WrongSlot
}

// ErrClocksDisagree takes the place of state.ErrTokenExpired while some node's clock is well short of the token's end.
var ErrClocksDisagree = errors.New("the nodes' clocks disagree on whether the token has expired: have their operator set them right, and start any node that is down")

// tokenEnds are the reasons that a node gives for not admitting a job.
var tokenEnds = []error{state.ErrMakerRevoked, state.ErrTokenRevoked, state.ErrTokenExpired, ErrClocksDisagree, state.ErrTokenOutdated, state.ErrTokenTooLong, state.ErrUncertified}

// WhyNotAdmitted reports whether err is a node's refusal of a device or a job. For a
// job it also returns the node's reason, if it is a known one.
func WhyNotAdmitted(err error) (refused bool, reason error) {
	text, _ := errors.AsType[Refusal](err)
	refused = text == ErrNotEnrolled
	if refuse, ok := errors.AsType[*SessionRefusal](err); ok && refuse.Reason == NotEnrolled {
		text = Refusal(refuse.Detail)
		refused = true
	}
	for _, end := range tokenEnds {
		if string(text) == end.Error() {
			return true, end
		}
	}
	return refused, nil
}

// Job returns the credential that the peer has shown, and whether it is well formed
// and for the peer's key. The caller checks its signatures.
func (c *Conn) Job() (*format.Job, bool) {
	job := new(format.Job)
	return job, codec.Decode(c.Credential, job) == nil && job.Key == c.Peer
}

// An Offer names a slot that a job may take, and where its counter stands.
type Offer struct {
	Slot    format.DeviceID
	Counter uint32
	Last    format.Hash
}

func (o *Offer) Code(c *codec.Coder) {
	codec.Uint(c, &o.Slot)
	codec.Uint(c, &o.Counter)
	o.Last.Code(c)
	if !o.Slot.IsJob() {
		c.Fail("an offer of something that is no job's slot")
	}
}

// IsOutsideToken reports whether a node has ended a session because of a read that the token does not cover.
func IsOutsideToken(err error) bool {
	refusal, ok := errors.AsType[*SessionRefusal](err)
	return ok && refusal.Detail == string(ErrOutsideToken)
}
