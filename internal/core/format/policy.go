package format

import (
	"bytes"

	"forkguard.dev/forkguard/internal/core/codec"
)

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

	FailureZone FailureZone
}

func (n *Node) Code(c *codec.Coder) {
	codec.Uint(c, &n.ID)
	n.Key.Code(c)
	c.String(&n.Addr, 300)
	n.codeStateAndZone(c)
}

// MaxNote is the length of the longest text that is taken for a note.
const MaxNote = 16 << 20

// Limits of the policy.
const (
	MaxNodes     = 1024
	MaxDevices   = 1 << 20
	MaxProtected = 128
	MaxVouchers  = 64

	// MaxProtectedSet is how many users and groups a protected directory's writers, or its readers, can list.
	// An amendment repeats every such rule whose anchor it changes, so all of them must fit in one.
	MaxProtectedSet = 1024

	maxLabel      = 255
	maxWrappedKey = 256
)

// A User is a person or a build account.
type User struct {
	ID    UserID
	Name  string
	Admin bool
	// NoVouch says that this user's vouches do not count. Client.SetVouching says when to set it.
	NoVouch bool
	Groups  []GroupID
}

func (u *User) Code(c *codec.Coder) {
	codec.Uint(c, &u.ID)
	c.String(&u.Name, maxLabel)
	c.Bool(&u.Admin)
	c.Bool(&u.NoVouch)
	codec.Each(c, &u.Groups, 1024, codec.Uint)
}

// A Device is one key with one counter.
type Device struct {
	ID      DeviceID
	User    UserID
	Name    string
	Key     PublicKey
	WrapKey [32]byte // X25519: content keys are wrapped to it
	Revoked bool
}

func (d *Device) Code(c *codec.Coder) {
	codec.Uint(c, &d.ID)
	codec.Uint(c, &d.User)
	c.String(&d.Name, maxLabel)
	d.Key.Code(c)
	c.Fixed(d.WrapKey[:])
	c.Bool(&d.Revoked)
}

// A Group names a set of users. Each user lists its own groups, so that one
// more member is a small amendment.
type Group struct {
	ID   GroupID
	Name string
}

func (g *Group) Code(c *codec.Coder) {
	codec.Uint(c, &g.ID)
	c.String(&g.Name, maxLabel)
}

// UserSet is some of the users.
type UserSet struct {
	Everyone bool
	Users    []UserID
	Groups   []GroupID
}

func (s *UserSet) Code(c *codec.Coder) {
	c.Bool(&s.Everyone)
	codec.Each(c, &s.Users, MaxDevices, codec.Uint)
	codec.Each(c, &s.Groups, MaxDevices, codec.Uint)
}

// A Rule governs everything inside a directory, down to the next rule. Rule 0
// is the root's. A ruled directory and its ancestors cannot move.
type Rule struct {
	ID      RuleID
	Path    Path
	Writers UserSet
	// Readers, if set, makes the directory a zone: it has keys of its own.
	Readers *UserSet
	// Chain, from 1, marks a protected directory and is its place in the vector.
	Chain uint32
	// Anchor is a link of the chain that an administrator accepted. It stands
	// in for the signature of someone who is no longer a writer.
	Anchor  Hash
	Removed bool
	// Scratch means that the contents of files are not kept once they have been replaced
	// or removed. It is never cleared, so the rules show whether any file may be scratch.
	Scratch bool
	Break   *KeyBreak // nil if each key of the zone leads to all before it
}

// The flags of a Rule.
const (
	ruleRemoved = 1 << iota
	ruleScratch
	ruleHasBreak
)

func (r *Rule) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	r.Path.Code(c)
	r.Writers.Code(c)
	codec.Option(c, &r.Readers)
	codec.Uint(c, &r.Chain)
	r.Anchor.Code(c)
	var flags uint8
	if r.Removed {
		flags |= ruleRemoved
	}
	if r.Scratch {
		flags |= ruleScratch
	}
	if r.Break != nil {
		flags |= ruleHasBreak
	}
	codec.Uint(c, &flags)
	if flags > ruleRemoved|ruleScratch|ruleHasBreak {
		c.Fail("bad flags of a rule")
	}
	if c.Reading() {
		r.Removed = flags&ruleRemoved != 0
		r.Scratch = flags&ruleScratch != 0
		r.Break = nil
	}
	if flags&ruleHasBreak != 0 {
		if c.Reading() {
			r.Break = new(KeyBreak)
		}
		r.Break.Code(c)
	}
}

// Protects reports whether the rule is in force, and makes its directory protected.
func (r *Rule) Protects() bool { return r.Chain > 0 && !r.Removed }

// ZoneKey announces a zone's next secret without revealing it.
type ZoneKey struct {
	ID       KeyID
	Zone     RuleID
	Check    Hash   // of the secret, so that a grant needs no signature
	Previous []byte // the zone's previous secret, encrypted with this one
}

func (k *ZoneKey) Code(c *codec.Coder) {
	codec.Uint(c, &k.ID)
	codec.Uint(c, &k.Zone)
	k.Check.Code(c)
	c.Bytes(&k.Previous, maxWrappedKey)
}

// A Grant is a secret wrapped to one device. Grants travel beside an
// amendment, not in it, so each device fetches only its own. The amendment signs their hash.
type Grant struct {
	Device  DeviceID
	Key     KeyID
	Wrapped []byte
}

func (g *Grant) Code(c *codec.Coder) {
	codec.Uint(c, &g.Device)
	codec.Uint(c, &g.Key)
	c.Bytes(&g.Wrapped, maxWrappedKey)
}

// A Delivery is what an amendment signs about its keys, so that no server can lose them
// on the way.
type Delivery struct {
	Grants Hash // see HashGrants
	// Escrow wraps each secret that the amendment announces to each administrator's
	// device. Servers cannot withhold it, and whoever has the secret can check it.
	Escrow []Grant
}

func (d *Delivery) Code(c *codec.Coder) {
	d.Grants.Code(c)
	codec.List(c, &d.Escrow, MaxDevices)
}

// HashGrants covers the grants that travel beside an amendment, in their order.
func HashGrants(grants []Grant) Hash {
	return SumOf(DomainGrants, codec.Func(func(c *codec.Coder) { codec.List(c, &grants, MaxDevices) }))
}

// Versions of the rules of apply. This code follows each of them, as the policy says.
const (
	ApplyFirst         = 1
	ApplyConfinedLinks = 2  // no rename takes a hard link under another rule
	ApplySignedPaths   = 3  // a protected directory's link signs its path
	ApplyCharter       = 4  // nodes, administrators and generations come from a charter
	ApplyZones         = 5  // nodes can have zones, and rules can be scratch
	ApplyTokens        = 6  // users can make tokens, and jobs work under them
	ApplyBars          = 7  // a purge bars its roots first, and a job may do only what its token's maker may
	ApplyLeavers       = 8  // keys can have a break, by which a directory with entries becomes a zone, and new names new tags
	ApplySegments      = 9  // contents can be in segments
	ApplyRecalls       = 10 // an update waits for the exclusive leases on all that it looks at
	ApplyVersion       = ApplyRecalls
)

// Settings are the policy's single values.
type Settings struct {
	Apply    uint32 // the version of apply in force
	Vouchers uint32 // how many distinct users must vouch for a head
	// VoucherGroup, if not 0, is one more than the id of the only group whose
	// members' vouches count.
	// Client.SetVoucherGroup says when to set it.
	VoucherGroup uint32
	// Retention is how many seconds servers must keep a state after it has been
	// replaced. Zero means for ever.
	Retention uint32
	// Generation counts the times that an administrator chose a head to go on
	// from, and Resume is the last such head.
	Generation uint32
	Resume     Head
}

func (s *Settings) Code(c *codec.Coder) {
	codec.Uint(c, &s.Apply)
	codec.Uint(c, &s.Vouchers)
	codec.Uint(c, &s.VoucherGroup)
	codec.Uint(c, &s.Retention)
	codec.Uint(c, &s.Generation)
	s.Resume.Code(c)
}

// MaxSnapshots is how many snapshots there can be at once.
const MaxSnapshots = 4096

// A Snapshot names a state that servers must keep, whatever its age.
type Snapshot struct {
	ID   uint32
	Name string // empty if the place is free
	Size uint64 // of the history that ends in that state
	Tree Hash   // its files root
	Time int64  // by the administrator's clock, in Unix nanoseconds
}

func (s *Snapshot) Code(c *codec.Coder) {
	codec.Uint(c, &s.ID)
	c.String(&s.Name, maxLabel)
	codec.Uint(c, &s.Size)
	s.Tree.Code(c)
	codec.Int(c, &s.Time)
}

// MaxPurged is how many versions of files can ever be purged.
const MaxPurged = 1 << 18

// Edits change the policy. Each element replaces the one with its ID, or is
// added if its ID is the next one.
type Edits struct {
	Settings *Settings
	Nodes    []Node
	Groups   []Group
	Users    []User
	Devices  []Device
	Rules    []Rule
	Keys     []ZoneKey

	Snapshots []Snapshot

	// Delivery is nil in the amendments of versions that did not sign their grants.
	Delivery *Delivery

	// Charter, if not nil, replaces the policy's.
	Charter *Charter

	// Listeners, if not nil, replace the policy's.
	Listeners *Listeners

	Quotas []Quota
	// Purged are root blocks that servers must erase. They are added to the policy's.
	Purged []Hash
	// Barred are root blocks that no save may name until the next amendment, which can then purge them.
	Barred []Hash
	// Retags are added to the policy's.
	Retags Retags
}

// IsOnlyAboutPeople reports whether the edits change nothing but users and devices.
func (e *Edits) IsOnlyAboutPeople() bool {
	rest := *e
	rest.Users = nil
	rest.Devices = nil
	rest.Delivery = nil
	var isEmpty bool
	codec.Borrow(nil, &rest, func(b []byte) { isEmpty = len(bytes.TrimLeft(b, "\x00")) == 0 })
	return isEmpty
}

func (e *Edits) codeOptions(c *codec.Coder) {
	hasSettings := e.Settings != nil
	hasDelivery := e.Delivery != nil
	hasCharter := e.Charter != nil
	hasListeners := e.Listeners != nil
	hasSpace := len(e.Quotas) > 0 || len(e.Purged) > 0
	hasBars := len(e.Barred) > 0
	hasRetags := len(e.Retags) > 0
	c.Flags(&hasSettings, &hasDelivery, &hasCharter, &hasListeners, &hasSpace, &hasBars, &hasRetags)
	if hasSettings {
		if c.Reading() {
			e.Settings = new(Settings)
		}
		e.Settings.Code(c)
	}
	if hasDelivery {
		if c.Reading() {
			e.Delivery = new(Delivery)
		}
		e.Delivery.Code(c)
	}
	if hasCharter {
		if c.Reading() {
			e.Charter = new(Charter)
		}
		e.Charter.Code(c)
	}
	if hasListeners {
		if c.Reading() {
			e.Listeners = new(Listeners)
		}
		e.Listeners.Code(c)
	}
	if hasSpace {
		e.codeSpace(c)
	}
	if hasBars {
		if codec.List(c, &e.Barred, MaxPurged); len(e.Barred) == 0 {
			c.Fail("an empty part of an amendment")
		}
	}
	if hasRetags {
		if e.Retags.Code(c); len(e.Retags) == 0 {
			c.Fail("an empty part of an amendment")
		}
	}
}

func (e *Edits) codeSpace(c *codec.Coder) {
	codec.List(c, &e.Quotas, MaxQuotas)
	codec.List(c, &e.Purged, MaxPurged)
	if len(e.Quotas) == 0 && len(e.Purged) == 0 {
		c.Fail("an empty part of an amendment")
	}
}

func (e *Edits) Code(c *codec.Coder) {
	e.codeOptions(c)
	codec.List(c, &e.Nodes, MaxNodes)
	codec.List(c, &e.Groups, MaxDevices)
	codec.List(c, &e.Users, MaxDevices)
	codec.List(c, &e.Devices, MaxDevices)
	codec.List(c, &e.Rules, 1<<16)
	codec.List(c, &e.Keys, 1<<16)
	codec.List(c, &e.Snapshots, MaxSnapshots)
}

// An Amendment is one step in the policy's chain, signed by an administrator.
// The hash of amendment 0 is the file system's id.
type Amendment struct {
	Number uint64
	Prev   Hash // random in amendment 0
	Signer DeviceID
	Edits
	Signature Signature
	// Position is not signed, for apply sets it. The next amendment's Prev covers it.
	Position Position
}

// Position is where an amendment applied. The policy's hash covers it, so the
// same amendment on top of any other state gives another policy. That of
// amendment 0 is zeros.
type Position struct {
	Epoch uint64
	After Hash // covers the history before that epoch, and the structures before it in the epoch
}

func (p *Position) Code(c *codec.Coder) {
	codec.Uint(c, &p.Epoch)
	p.After.Code(c)
}

// At returns a copy of a that has a place.
func (a *Amendment) At(place Position) Amendment {
	placed := *a
	placed.Position = place
	return placed
}

func (a *Amendment) body(c *codec.Coder) {
	codec.Uint(c, &a.Number)
	a.Prev.Code(c)
	codec.Uint(c, &a.Signer)
	a.Edits.Code(c)
}

// codeSigned codes a as a structure holds it, before it has a place.
func (a *Amendment) codeSigned(c *codec.Coder) {
	a.body(c)
	a.Signature.Code(c)
}

func (a *Amendment) Code(c *codec.Coder) {
	a.codeSigned(c)
	if a.Number > 0 {
		a.Position.Code(c)
	}
}

func (a *Amendment) digest() Hash {
	if a.Number > 0 || a.Charter == nil {
		return SumOf(DomainAmendment, codec.Func(a.body))
	}
	// The first charter's signatures name the file system, so its id cannot cover them.
	unsigned, charter := *a, *a.Charter
	charter.Signatures = nil
	unsigned.Charter = &charter
	return SumOf(DomainAmendment, codec.Func(unsigned.body))
}

// Hash names the policy as it stands after a.
func (a *Amendment) Hash() Hash {
	digest := a.digest()
	if a.Number == 0 {
		return digest
	}
	return SumOf(DomainPolicy, codec.Func(func(c *codec.Coder) {
		digest.Code(c)
		a.Position.Code(c)
	}))
}

// Claim returns what the administrator signs.
func (a *Amendment) Claim(fs Hash) Claim { return Claim{DomainAmendment, fs, a.digest()} }

// A Genesis is what the first nodes start from. It holds no secret.
type Genesis struct {
	Amendment Amendment
	Grants    []Grant
}

func (g *Genesis) Code(c *codec.Coder) {
	g.Amendment.Code(c)
	codec.List(c, &g.Grants, MaxDevices)
}
