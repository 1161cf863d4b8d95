package format

import "forkguard.dev/forkguard/internal/codec"

// A Link is a writer's own word on what a protected directory now holds. It
// names its predecessor, so it fits at one place in the chain and no other.
type Link struct {
	Rule      RuleID
	Length    uint32 // of the chain, with this link
	Prev      Hash
	Root      Hash // of the directory's trie
	View      Head // the writer's when it signed: no read that began later is in it
	Device    DeviceID
	Signature Signature
}

func (l *Link) body(c *codec.Coder) {
	codec.Uint(c, &l.Rule)
	codec.Uint(c, &l.Length)
	l.Prev.Code(c)
	l.Root.Code(c)
	l.View.Code(c)
	codec.Uint(c, &l.Device)
}

func (l *Link) Code(c *codec.Coder) {
	l.body(c)
	l.Signature.Code(c)
}

// Claim returns what the writer signs.
func (l *Link) Claim(fs Hash) Claim {
	return Claim{DomainLink, fs, SumOf(DomainLink, codec.Func(l.body))}
}

// A PlacedLink is a link with the epoch that ordered it.
type PlacedLink struct {
	Link
	Epoch uint64
}

func (p *PlacedLink) Code(c *codec.Coder) {
	p.Link.Code(c)
	codec.Uint(c, &p.Epoch)
}

// Hash is what the next link holds as Prev. The first link holds zeros.
func (p *PlacedLink) Hash() Hash { return SumOf(DomainRecord, p) }

// MaxLease is for how many epochs an announcement can hold up readers.
const MaxLease = 4096

// An Announcement asks for the turn to make a protected directory's next link.
// With a Length of 0 it is an administrator's hold, which keeps all links out.
type Announcement struct {
	Rule   RuleID
	Length uint32 // that the link will have
	Lease  uint16 // how many epochs the turn lasts
}

func (a *Announcement) Code(c *codec.Coder) {
	codec.Uint(c, &a.Rule)
	codec.Uint(c, &a.Length)
	codec.Uint(c, &a.Lease)
	if a.Lease > MaxLease {
		c.Fail("too long a lease")
	}
}

// A Turn is an announcement that was granted, and has led to no link yet.
type Turn struct {
	Device DeviceID
	Epoch  uint64 // that granted it
	Until  uint64 // the first epoch in which it has lapsed
}

func (t *Turn) Code(c *codec.Coder) {
	codec.Uint(c, &t.Device)
	codec.Uint(c, &t.Epoch)
	codec.Uint(c, &t.Until)
}

// Held reports whether the turn is a hold. That is dated at its own end, so no
// link is in time for it and no read is late enough to wait for it.
func (t Turn) Held() bool { return t.Epoch == t.Until }

// Open reports whether a link can still come in an epoch. The zero Turn is none.
func (t Turn) Open(epoch uint64) bool { return epoch < t.Until }
