package blockrpc

import (
	"errors"
	"iter"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Service is the block service.
const Service wire.Service = "forkguard-blocks/6"

// The calls. Only nodes make StoreLocal, HaveLocal, HaveRemote, Rescue, Sizes, Ping, Uploads, Freed, Refill and Store.
const (
	KindPut           wire.Kind = iota + 2 // Blocks: have the cluster store them durably
	KindMissing                            // Names -> Presence: which does the cluster hold durably?
	KindFetch                              // format.Hash -> Block, empty if the node has none
	KindStoreLocal                         // Blocks: store them on this node's disk
	KindHaveLocal                          // Names -> Presence: which are on this node's disk?
	KindPing                               // nothing -> Pong
	KindFetchCaughtUp                      // like Fetch, but the node first catches up with the log, or refuses
	KindUploads                            // Names -> Uploads: how far are they on their way to the object store?
	KindFreed                              // Names -> Presence: which did this node find to be garbage, after their last use?
	KindBackpressure                       // nothing -> Pressure
	KindRefill                             // Refill -> Refilled
	KindCheck                              // like Missing, but a block that has only one copy is read first
	KindStore                              // nothing -> format.Hash: which bucket and prefix does this node use?
	KindHaveRemote                         // Names -> Presence: which are in this node's object store? It is no use of them.
	KindRescue                             // Names: put on this node's disk those that are in its caches
	KindSizes                              // Names -> Sizes: how large are those on this node's disk? It is no use of them.
	KindSeesProbe                          // format.Hash -> Presence: is the caller's probe in this node's object store?
	KindEndpoint                           // -> format.Hash: of the endpoint of this node's object store
	KindFetchExcerpt                       // ExcerptRequest -> format.Excerpt. One with no table is like the answer to Fetch
	KindSameSums                           // Sums -> Presence: in which ranges does this node hold just those blocks, durably?
	KindOffer                              // Offers -> Presence: which of them should the caller not send for now?
	KindFetchSmall                         // Names -> Blocks: the first of them, as far as the node has them at hand. An empty one is no denial
)

const (
	// MaxBatch is the most blocks or names in one call.
	MaxBatch = 4096
	// MaxChecked is the most names in a call of KindCheck.
	MaxChecked = 16
	// batchBytes is where a batch is cut, so that calls take turns.
	batchBytes = 4 << 20
)

var (
	// ErrFull means that too few nodes have room for a block.
	ErrFull = errors.New("the servers' disks are full")
	// ErrBackend means that the nodes cannot use the object store behind them.
	ErrBackend = errors.New("the servers cannot reach their object store")
	// ErrBusy means that a node has all the work it can queue.
	ErrBusy = errors.New("the server is overloaded")
	// ErrCorrupt means that every copy that was sent failed its hash.
	ErrCorrupt = errors.New("the servers sent only altered copies of a block")
	// ErrMissing means that every node has caught up, and denies having a block.
	ErrMissing = errors.New("no server has the block")
)

// Refusals are the errors that keep their identity across the network. A
// handler returns them unwrapped.
var Refusals = []error{ErrFull, ErrBackend, ErrBusy}

// An Age is the number of seconds since a block was last put or asked about.
// Repair passes it along, so that copying garbage does not keep it alive.
type Age uint32

// AgeOf rounds down.
func AgeOf(used time.Time) Age { return Age(max(time.Since(used), 0) / time.Second) }

// Time returns the moment that lies a in the past.
func (a Age) Time() time.Time { return time.Now().Add(-time.Duration(a) * time.Second) }

// A Block travels without its name: the receiver works that out.
type Block struct {
	Data []byte
	Age  Age
}

func (b *Block) Code(c *codec.Coder) {
	codec.Uint(c, &b.Age)
	c.Bytes(&b.Data, format.MaxBlock)
}

// An ExcerptRequest asks for some segments of a block.
type ExcerptRequest struct {
	Hash format.Hash
	Run  format.SegmentRun
}

func (r *ExcerptRequest) Code(c *codec.Coder) {
	r.Hash.Code(c)
	r.Run.Code(c)
}

// Blocks is a batch of blocks.
type Blocks []Block

func (b *Blocks) Code(c *codec.Coder) { codec.List(c, (*[]Block)(b), MaxBatch) }

// Size returns the number of bytes in the blocks.
func (b Blocks) Size() (n int) {
	for i := range b {
		n += len(b[i].Data)
	}
	return n
}

// A Name asks about a block, and counts as a use of it.
type Name struct {
	Hash format.Hash
	Age  Age
}

func (n *Name) Code(c *codec.Coder) {
	n.Hash.Code(c)
	codec.Uint(c, &n.Age)
}

// Names is a batch of names.
type Names []Name

func (n *Names) Code(c *codec.Coder) { codec.List(c, (*[]Name)(n), MaxBatch) }

// Presence answers Names, Sums or Offers, in order.
type Presence struct {
	Members format.Hash // digest of the list of nodes that the answerer goes by
	Held    []bool
}

func (h *Presence) Code(c *codec.Coder) {
	h.Members.Code(c)
	codec.Each(c, &h.Held, MaxBatch, (*codec.Coder).Bool)
}

// A Sum stands for the blocks that a node holds in one range of names.
type Sum struct {
	Range uint32
	Sum   uint64
}

// SumSize is about that of one in a message.
const SumSize = 12

func (s *Sum) Code(c *codec.Coder) {
	codec.Uint(c, &s.Range)
	codec.Uint(c, &s.Sum)
}

// Sums is a batch of sums.
type Sums []Sum

func (s *Sums) Code(c *codec.Coder) { codec.List(c, (*[]Sum)(s), MaxBatch) }

// An Offer is of a block that repair would send.
type Offer struct {
	Hash format.Hash
	Size uint32
}

func (o *Offer) Code(c *codec.Coder) {
	o.Hash.Code(c)
	codec.Uint(c, &o.Size)
}

// Offers is a batch of offers.
type Offers []Offer

func (o *Offers) Code(c *codec.Coder) { codec.List(c, (*[]Offer)(o), MaxBatch) }

// Sizes answers Names, in order, with 0 for a block that the node lacks.
type Sizes []uint32

func (s *Sizes) Code(c *codec.Coder) { codec.Each(c, (*[]uint32)(s), MaxBatch, codec.Uint) }

// An Upload is what a node knows of a block that came through the log.
type Upload struct {
	Waiting bool   // it has a copy, and can reach the object store
	After   uint64 // if not 0, some node uploaded it after this entry of the log was committed
}

func (u *Upload) Code(c *codec.Coder) {
	c.Bool(&u.Waiting)
	codec.Uint(c, &u.After)
}

// Uploads answers Names, in order.
type Uploads []Upload

func (u *Uploads) Code(c *codec.Coder) { codec.List(c, (*[]Upload)(u), MaxBatch) }

// A Pong carries a number that changes whenever the node may have lost blocks.
type Pong struct {
	Generation uint64
	Full       bool   // its disk is down to the reserve
	Free       uint64 // bytes on its disk
	CutOff     bool   // it takes no part in the log
	StartedOld bool   // its disk had gone back when it started, and has not been refilled
	Filled     bool   // it has been sent its share since its disk was last blank
}

func (p *Pong) Code(c *codec.Coder) {
	codec.Uint(c, &p.Generation)
	c.Bool(&p.Full)
	codec.Uint(c, &p.Free)
	c.Bool(&p.CutOff)
	c.Bool(&p.StartedOld)
	c.Bool(&p.Filled)
}

// A Refill asks a node to send the caller all the blocks that the caller owns and lacks.
type Refill struct {
	Node    format.NodeID // the caller
	Token   uint64        // the same for as long as the caller repeats one request
	Members format.Hash   // digest of the list of nodes that the caller goes by
}

func (r *Refill) Code(c *codec.Coder) {
	codec.Uint(c, &r.Node)
	codec.Uint(c, &r.Token)
	r.Members.Code(c)
}

// Refilled says that a round of repair which began after a Refill has fulfilled it.
type Refilled bool

func (r *Refilled) Code(c *codec.Coder) { c.Bool((*bool)(r)) }

// Pressure says how small operations fare at a node, and so how fast a large transfer may go.
type Pressure uint8

const (
	Strained   Pressure = iota // they wait longer than usual, or the node cannot tell
	Idle                       // there are none in the whole cluster
	Calm                       // they wait about as long as usual
	Overloaded                 // they wait several times as long
)

func (p *Pressure) Code(c *codec.Coder) { codec.Uint(c, p) }

// CheckSize rejects a block that is empty or too large.
func CheckSize(block []byte) error {
	if len(block) == 0 || len(block) > format.MaxBlock {
		return errors.New("a block must have between 1 byte and about 4 MB")
	}
	return nil
}

// Batches cuts items into runs that each fit in a call.
func Batches[T any](items []T, size func(T) int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for len(items) > 0 {
			n := 0
			for bytes := 0; n < min(len(items), MaxBatch) && bytes < batchBytes; n++ {
				bytes += size(items[n])
			}
			if !yield(items[:n]) {
				return
			}
			items = items[n:]
		}
	}
}
