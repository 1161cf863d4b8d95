package format

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
)

// ChainLink is a writer's own word on what a protected directory now holds. It
// names its predecessor, so it fits at one place in the chain and no other.
type ChainLink struct {
	Rule      RuleID
	Length    uint32 // of the chain, with this link
	Prev      Hash
	Root      Hash // of the directory's trie
	View      Head // the writer's when it signed: no read that began later is in it
	Device    DeviceID
	Signature Signature
}

func (l *ChainLink) body(c *codec.Coder) {
	codec.Uint(c, &l.Rule)
	codec.Uint(c, &l.Length)
	l.Prev.Code(c)
	l.Root.Code(c)
	l.View.Code(c)
	codec.Uint(c, &l.Device)
}

func (l *ChainLink) Code(c *codec.Coder) {
	l.body(c)
	l.Signature.Code(c)
}

// ClaimAt returns what the writer signs for the directory at a path. The rule's number
// does not name that directory, since another branch may give the number to another.
func (l *ChainLink) ClaimAt(fs Hash, path Path) Claim {
	return Claim{DomainLink, fs, SumOf(DomainLink, codec.Func(func(c *codec.Coder) {
		l.body(c)
		path.Code(c)
	}))}
}

// Claim returns what the writer signed before ApplySignedPaths.
func (l *ChainLink) Claim(fs Hash) Claim {
	return Claim{DomainLink, fs, SumOf(DomainLink, codec.Func(l.body))}
}

// A PlacedLink is a link with the epoch that ordered it.
type PlacedLink struct {
	ChainLink
	Epoch uint64
}

func (p *PlacedLink) Code(c *codec.Coder) {
	p.ChainLink.Code(c)
	codec.Uint(c, &p.Epoch)
}

// Hash is what the next link holds as Prev. The first link holds zeros.
func (p *PlacedLink) Hash() Hash { return SumOf(DomainRecord, p) }

// MaxReservationEpochs is for how many epochs an announcement can hold up readers.
const MaxReservationEpochs = 4096

// ReservationRequest asks for the turn to make a protected directory's next link.
// With a Length of 0 it is an administrator's hold, which keeps all links out.
type ReservationRequest struct {
	Rule   RuleID
	Length uint32 // that the link will have
	Epochs uint16 // how many epochs the turn lasts
	// Move, if set, makes it one about the queue for the turn, and not a request for the turn.
	Move QueueMove
}

// A QueueMove is coded in place of a lease, by values that no lease has.
type QueueMove uint16

const (
	JoinQueue QueueMove = 1<<15 + iota // or renew a place in it
	LeaveQueue
)

func (a *ReservationRequest) Code(c *codec.Coder) {
	codec.Uint(c, &a.Rule)
	codec.Uint(c, &a.Length)
	lease := cmp.Or(uint16(a.Move), a.Epochs)
	codec.Uint(c, &lease)
	move := QueueMove(lease)
	isMove := move == JoinQueue || move == LeaveQueue
	switch {
	case lease > MaxReservationEpochs && !isMove:
		c.Fail("too long a lease")
	case !c.Reading():
	case isMove:
		a.Move = move
	default:
		a.Epochs = lease
	}
}

// A Queue is the devices that wait for a protected directory's turn, in their order.
type Queue []Waiter

// MaxQueue is how many can wait.
const MaxQueue = 1024

func (q *Queue) Code(c *codec.Coder) { codec.List(c, (*[]Waiter)(q), MaxQueue) }

// In returns those whose places have not lapsed by an epoch.
func (q Queue) In(epoch uint64) Queue {
	return slices.DeleteFunc(slices.Clone(q), func(w Waiter) bool { return w.Until <= epoch })
}

// Place returns how many are ahead of a device, or -1 if it is not waiting.
func (q Queue) Place(d DeviceID) int {
	return slices.IndexFunc(q, func(w Waiter) bool { return w.Device == d })
}

// A Waiter is a device's place in a Queue.
type Waiter struct {
	Device DeviceID
	Until  uint64 // the first epoch in which it has lapsed
}

func (w *Waiter) Code(c *codec.Coder) {
	codec.Uint(c, &w.Device)
	codec.Uint(c, &w.Until)
}

// Reservation is an announcement that was granted, and has led to no link yet.
type Reservation struct {
	Device DeviceID
	Epoch  uint64 // that granted it
	Until  uint64 // the first epoch in which it has lapsed
}

func (t *Reservation) Code(c *codec.Coder) {
	codec.Uint(c, &t.Device)
	codec.Uint(c, &t.Epoch)
	codec.Uint(c, &t.Until)
}

// IsBlockade reports whether the turn is a hold. That is dated at its own end, so no
// link is in time for it and no read is late enough to wait for it.
func (t Reservation) IsBlockade() bool { return t.Epoch == t.Until }

// Open reports whether a link can still come in an epoch. The zero Turn is none.
func (t Reservation) Open(epoch uint64) bool { return epoch < t.Until }
