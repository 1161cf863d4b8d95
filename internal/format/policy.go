package format

import "forkguard.dev/forkguard/internal/codec"

// Each kind of thing in the policy is numbered from 0 in the order in which it
// was added. Numbers are never reused.
type (
	NodeID   uint32
	UserID   uint32
	DeviceID uint32
	GroupID  uint32
	RuleID   uint32
	KeyID    uint32
)

// A NodeState says what part a node plays.
type NodeState uint8

const (
	NodeActive   NodeState = iota
	NodeDraining           // still answers, but hands its blocks and its vote to others
	NodeRemoved            // kept so that the heads it once signed can be checked
)

// A Node is a server.
type Node struct {
	ID    NodeID
	Key   PublicKey
	Addr  string // host:port
	State NodeState
}

func (n *Node) Code(c *codec.Coder) {
	codec.Uint(c, &n.ID)
	n.Key.Code(c)
	c.String(&n.Addr, 300)
	codec.Uint(c, &n.State)
}
