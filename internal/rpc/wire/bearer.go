package wire

import "forkguard.dev/forkguard/internal/core/codec"

// The archive's calls for a device that a charter names, and that the history lacks. After the
// first it may make the second, and CallPolicy.
const (
	CallShowCharter Kind = 15 // format.Charter -> nothing
	CallEnrol       Kind = 16 // Request, with an amendment that enrols its bearer -> Enrolment
)

// MaxCharter is more than the size of any charter.
const MaxCharter = 1 << 20

// An Enrolment is a node's own, unverified, word on a bearer's amendment.
type Enrolment struct {
	Refusal string // empty if the device is now enrolled
}

func (e *Enrolment) Code(c *codec.Coder) { c.String(&e.Refusal, 1024) }
