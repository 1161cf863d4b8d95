package format

import (
	"encoding/binary"
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
)

// MaxKeptNames is how many names one Retag can list. Every device downloads about five bytes for each.
const MaxKeptNames = 1 << 17

// A Retag gives a zone's new names tags that its former readers cannot work out. The names that it has keep theirs,
// so no entry moves. Retags are numbered from 1, in the policy's order.
type Retag struct {
	Key     KeyID  // the new key of the tags comes from its secret; its zone is the one in question
	Check   Hash   // of that key of the tags
	Follows uint32 // the number of the Retag whose key it replaces, or 0 for the zone's first
	Earlier []byte // the key that it replaces, encrypted with the new one
	// Kept has the marks of those tags under the replaced key that stay in use, in rising order.
	Kept []uint32
	Tree Hash // of the zone's directory when its names were listed. It must be the same when the Retag applies.
}

func (r *Retag) Code(c *codec.Coder) {
	codec.Uint(c, &r.Key)
	r.Check.Code(c)
	codec.Uint(c, &r.Follows)
	c.Bytes(&r.Earlier, maxWrappedKey)
	codec.Each(c, &r.Kept, MaxKeptNames, codec.Uint)
	r.Tree.Code(c)
	if c.Reading() && !slices.IsSorted(r.Kept) {
		c.Fail("marks out of order")
	}
}

// Mark is short for a tag. A new name whose mark happens to be kept merely gets its tag from the older key.
func (t Tag) Mark() uint32 { return binary.BigEndian.Uint32(t[len(t)-4:]) }

// Retags are those of a policy, or of an amendment.
type Retags []Retag

func (all *Retags) Code(c *codec.Coder) { codec.List(c, (*[]Retag)(all), math.MaxInt) }
