package format

import (
	"fmt"
	"regexp"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A FailureZone names nodes that may be lost together, such as those of one rack or data centre.
// It has nothing to do with the zones of encryption. The empty one stands for none.
type FailureZone string

// MinFailureZones is how many a cluster needs so that it can lose any one: a majority of the voters must be left.
const MinFailureZones = 3

const maxFailureZone = 63

var failureZoneName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]*$`)

// Check returns an error unless z is a good name. Capitals are refused, so that one place cannot pass for two.
func (z FailureZone) Check() error {
	if len(z) > maxFailureZone || !failureZoneName.MatchString(string(z)) {
		return fmt.Errorf("%.80q is not a zone's name, which has 1 to %d small letters, digits, dots, hyphens and underscores, and begins with a letter or a digit", z, maxFailureZone)
	}
	return nil
}

// SharesZone reports whether two nodes have a failure zone, and the same one.
func (n *Node) SharesZone(other *Node) bool {
	return n.FailureZone != "" && n.FailureZone == other.FailureZone
}

// FailureZoneSizes counts the active nodes of each failure zone.
func FailureZoneSizes(nodes []Node) map[FailureZone]int {
	sizes := map[FailureZone]int{}
	for _, n := range nodes {
		if n.State == NodeActive && n.FailureZone != "" {
			sizes[n.FailureZone]++
		}
	}
	return sizes
}

// SavesSpanFailureZones reports whether a save is confirmed only once two zones have it.
func SavesSpanFailureZones(nodes []Node) bool { return countFailureZones(nodes) >= 2 }

// InTwoFailureZones reports whether the active nodes are in exactly two zones. Saves then stop without either.
func InTwoFailureZones(nodes []Node) bool { return countFailureZones(nodes) == 2 }

// countFailureZones counts those of the active nodes, up to MinFailureZones.
func countFailureZones(nodes []Node) int {
	seen := make([]FailureZone, 0, MinFailureZones)
	for i := 0; i < len(nodes) && len(seen) < MinFailureZones; i++ {
		if n := &nodes[i]; n.State == NodeActive && n.FailureZone != "" && !slices.Contains(seen, n.FailureZone) {
			seen = append(seen, n.FailureZone)
		}
	}
	return len(seen)
}

// hasFailureZone is a bit beside a node's state. No NodeState has it, so nodes without a zone keep their bytes.
const hasFailureZone = 1 << 8

func (n *Node) codeStateAndZone(c *codec.Coder) {
	bits := uint16(n.State)
	if n.FailureZone != "" {
		bits |= hasFailureZone
	}
	codec.Uint(c, &bits)
	var zone string
	if bits&hasFailureZone != 0 {
		zone = string(n.FailureZone)
		c.String(&zone, maxFailureZone)
	}
	if bits >= 2*hasFailureZone || bits >= hasFailureZone && zone == "" {
		c.Fail("bad state of a node")
	}
	if c.Reading() {
		n.State = NodeState(bits)
		n.FailureZone = FailureZone(zone)
	}
}
