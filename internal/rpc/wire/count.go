package wire

import (
	"encoding/binary"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// CallCount has a node count the copies of every live block: CountRequest -> CountAnswer.
// It is a call of the archive, for administrators.
const CallCount Kind = 18

// MaxLost is how many lost blocks, and how many versions of files, a count can tell apart.
const MaxLost = 1 << 19

// A CountRequest starts a count, or asks after one.
type CountRequest struct {
	Ticket uint64 // from the last answer, or 0 to start
	// Fence first voids the updates that are under way and may rely on a draining node's copies.
	// It is for a node that is down, and so cannot hand those over.
	Fence bool
}

func (r *CountRequest) Code(c *codec.Coder) {
	codec.Uint(c, &r.Ticket)
	c.Bool(&r.Fence)
}

// A CountAnswer comes when the count is over, and otherwise after a second.
type CountAnswer struct {
	Ticket  uint64
	Counted uint64 // blocks so far
	Count   *BlockCount
	// LostVersions are the versions of files that the lost blocks belong to.
	LostVersions []ShortHash
}

func (a *CountAnswer) Code(c *codec.Coder) {
	codec.Uint(c, &a.Ticket)
	codec.Uint(c, &a.Counted)
	codec.Option(c, &a.Count)
	codec.Each(c, &a.LostVersions, MaxLost, codec.Uint[ShortHash])
}

// A ShortHash is the start of a block's name. That of its root block stands for a version of a file.
type ShortHash uint64

// Shorten returns the start of h.
func Shorten(h format.Hash) ShortHash { return ShortHash(binary.BigEndian.Uint64(h[:])) }

// A BlockCount is about the blocks of every state that clients may ask for. Nothing verifies it.
type BlockCount struct {
	// Short blocks can be read, but have too few copies on the active nodes that answered.
	// Lost ones are on no node that answered, nor in the object store.
	Short, Lost uint64
	Leaving     []format.NodeID // were draining, so their copies counted for nothing
	Absent      []format.NodeID // did not answer
	Age         uint32          // seconds since the count ended
	Zones       *ZoneVerdict    // nil if the nodes have no failure zones
}

func (b *BlockCount) Code(c *codec.Coder) {
	codec.Uint(c, &b.Short)
	codec.Uint(c, &b.Lost)
	codec.Each(c, &b.Leaving, format.MaxNodes, codec.Uint[format.NodeID])
	codec.Each(c, &b.Absent, format.MaxNodes, codec.Uint[format.NodeID])
	codec.Uint(c, &b.Age)
	codec.Option(c, &b.Zones)
}

// A ZoneVerdict says whether the cluster could lose any one failure zone, and neither lose data nor stop.
type ZoneVerdict struct {
	InOneZone uint64 // short blocks whose copies are all in one zone
	Risk      string // why it could not, or nothing
}

func (v *ZoneVerdict) Code(c *codec.Coder) {
	codec.Uint(c, &v.InOneZone)
	c.String(&v.Risk, 1024)
}
