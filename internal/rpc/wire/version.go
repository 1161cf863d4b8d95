package wire

import (
	"fmt"

	"forkguard.dev/forkguard/internal/core/codec"
)

// Protocol returns the number in the names of the services that clients use.
func Protocol() uint32 {
	var number uint32
	fmt.Sscanf(string(Session), "forkguard%d/", &number)
	return number
}

// Versions is the service by which programs that share no protocol learn which is the
// older. So its name and its messages must never change. It is open to any key.
const Versions Service = "forkguard/version"

// CallVersion is its one call: nothing -> Version.
const CallVersion Kind = 0

// A Version is a node's own, unverified, account of its program.
type Version struct {
	Release  string
	Protocol uint32
}

func (v *Version) Code(c *codec.Coder) {
	c.String(&v.Release, 128)
	codec.Uint(c, &v.Protocol)
}
