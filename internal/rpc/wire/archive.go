package wire

import (
	"sort"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
)

// Archive is the service for questions that need no place in the order.
const Archive Service = "forkguard11/archive"

// Its calls. Only the first is open to a key that is not enrolled, but see CallShowCharter. 14 is retired.
const (
	CallStatus      Kind = iota // nothing -> NodeStatus
	CallWho                     // nothing -> Who
	CallPolicy                  // Range of amendments -> Amendments
	CallGrants                  // nothing -> Grants
	CallOldState                // Look -> proof.Archived
	CallConsistency             // Range of history -> proof.Prefix
	CallProbe                   // format.Head -> proof.Divergence
	CallEpochs                  // Range of history -> Epochs
	CallTrace                   // Trace -> proof.Trace
	CallCompare                 // Compare -> proof.Comparison
	CallRecords                 // Records -> proof.Records
	CallHorizon                 // the size of the caller's head, as Range.To -> proof.Expiry
	CallVouches                 // nothing -> Vouches
	CallExcerpt                 // Records -> proof.Excerpt
)

// CallWaiveZones has a node answer the saves of the caller, an administrator, that now wait for a second failure zone.
const CallWaiveZones Kind = 21 // nothing -> nothing

// CallCutLog returns once the node's Raft log has nothing that had expired. It is for administrators.
const CallCutLog Kind = 22 // nothing -> nothing

// NodeStatus is a node's own, unverified, account of itself.
type NodeStatus struct {
	ID                   format.NodeID
	Ready, Leader, Voter bool
	Size                 uint64 // of its history
	Vouched              uint64 // how much of that enough users have vouched for
	Sessions             uint32
	Drained              bool   // it is leaving, and others have its blocks and its vote
	CannotDrain          bool   // its disk hangs or fails, and no other node needs its history
	Trouble              string // what an operator should know, if anything
	DiskTotal, DiskFree  uint64 // in bytes, of the disk that holds its data
	Refilled             bool   // since its start, every other node has sent it its share of the blocks
	// MadeUpFor lists draining nodes, once each of this one's blocks has all its copies without them.
	// That says nothing of a block which this node lacks: only a count shows that a node can be removed.
	MadeUpFor []format.NodeID
	// Blocks is the last count of the live blocks, if this node leads and has made one.
	Blocks *BlockCount
	// Horizon is the size of the oldest history that it keeps. It has freed the contents of what was replaced before Swept.
	Horizon, Swept uint64
}

func (s *NodeStatus) Code(c *codec.Coder) {
	codec.Uint(c, &s.ID)
	c.Bool(&s.Ready)
	c.Bool(&s.Leader)
	c.Bool(&s.Voter)
	codec.Uint(c, &s.Size)
	codec.Uint(c, &s.Vouched)
	codec.Uint(c, &s.Sessions)
	c.Bool(&s.Drained)
	c.Bool(&s.CannotDrain)
	c.String(&s.Trouble, 1024)
	codec.Uint(c, &s.DiskTotal)
	codec.Uint(c, &s.DiskFree)
	c.Bool(&s.Refilled)
	codec.Each(c, &s.MadeUpFor, format.MaxNodes, codec.Uint[format.NodeID])
	codec.Option(c, &s.Blocks)
	codec.Uint(c, &s.Horizon)
	codec.Uint(c, &s.Swept)
}

// Who is what a new device needs before its first operation.
type Who struct {
	Genesis format.Amendment
	Device  format.DeviceID
}

func (w *Who) Code(c *codec.Coder) {
	w.Genesis.Code(c)
	codec.Uint(c, &w.Device)
}

// ErrNotEnrolled refuses a call from a key that is not enrolled.
const ErrNotEnrolled = Refusal("this device is not enrolled, or has been revoked")

// A Range includes From and not To. A node may send only the start of a long one.
type Range struct{ From, To uint64 }

func (r *Range) Code(c *codec.Coder) {
	codec.Uint(c, &r.From)
	codec.Uint(c, &r.To)
}

// OldQuery asks queries of the state at one size of the history, with proof
// against a larger size.
type OldQuery struct {
	At, Head uint64
	Queries  []format.Query
}

func (l *OldQuery) Code(c *codec.Coder) {
	codec.Uint(c, &l.At)
	codec.Uint(c, &l.Head)
	codec.List(c, &l.Queries, format.MaxQueries)
}

type (
	// Amendments are consecutive ones.
	Amendments []format.Amendment
	// Grants are those of the device that asks.
	Grants []format.Grant
	// Epochs are consecutive ones.
	Epochs []proof.Epoch
	// Vouches are the last that a node has kept.
	Vouches []format.Vouch
)

func (a *Amendments) Code(c *codec.Coder) { codec.List(c, (*[]format.Amendment)(a), format.MaxDevices) }
func (g *Grants) Code(c *codec.Coder)     { codec.List(c, (*[]format.Grant)(g), format.MaxDevices) }
func (e *Epochs) Code(c *codec.Coder)     { proof.CodeEpochs(c, (*[]proof.Epoch)(e)) }
func (v *Vouches) Code(c *codec.Coder)    { codec.List(c, (*[]format.Vouch)(v), 4*format.MaxVouchers) }

// pageBytes is how many bytes of amendments an answer holds at most.
const pageBytes = MaxFrame - 1<<20

// FirstPage returns as many of the first amendments as fit in one answer, to be read as Amendments. encoded gives the bytes of some of them.
func FirstPage(all []format.Amendment, encoded func([]format.Amendment) []byte) codec.Value {
	page := all[:sort.Search(len(all), func(i int) bool { return len(encoded(all[:i+1])) > pageBytes })]
	data := encoded(page)
	return codec.Func(func(c *codec.Coder) { proof.CodeAmendments(c, &page, data) })
}

// MayBeCut reports whether a page is so large that the next amendment may not have fitted. Each came in a request.
func (a Amendments) MayBeCut() bool { return len(codec.Encode(&a)) > pageBytes-MaxRequest }
