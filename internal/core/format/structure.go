package format

import (
	"encoding/binary"

	"forkguard.dev/forkguard/internal/core/codec"
)

// Limits of a read.
const (
	MaxQueries = 256
	MaxPage    = 4096
	MaxUsages  = 1024
	MaxKnown   = 512
)

// QueryKind is what a query wants to know.
type QueryKind uint8

const (
	Stat       QueryKind = iota // the entry at Path
	List                        // that, and a page of its children in the order of their tags
	DryRun                      // what Update would make of the protected directory at Path
	ChainLinks                  // the links of the protected directory at Path, from Since
	Locks                       // the locks of one kind on the entry whose ID is Stamp
	Tokens                      // those of User, but for the first Since
	TokenKeys                   // those that User's Token has been given since it was made
	Usages                      // the counters of Quotas
	Subtree                     // the entries on the way to Path, and up to Limit below it, but not those in Known directories
	Ping                        // nothing: the read is made for its receipt, which brings the policy
	queryKinds
)

// A Query is one question about the tree.
type Query struct {
	Kind   QueryKind
	Path   Path
	After  *Tag      // List: start after this tag
	Limit  uint16    // List and Links: at most this many, up to MaxPage
	Since  uint32    // Links: the length of chain that the asker knows
	Update Update    // Rehearse
	Stamp  Stamp     // Rehearse: that of the update's first change
	Lock   HoldKind  // Locks
	User   UserID    // Tokens and TokenKeys
	Token  TokenID   // TokenKeys
	Quotas []QuotaID // Usages
	Known  []uint64  // Subtree: the HashStart of each directory's trie that the asker has
	// Shallow is for Stat and List. It lets the answer have old values of what sums up all that is below a
	// directory: its trie's hash, its Height and its Linked. So it need not wait for changes further down.
	Shallow bool
}

// HashStart returns enough of a hash to tell honest ones apart.
func HashStart(h Hash) uint64 { return binary.LittleEndian.Uint64(h[:]) }

func (q *Query) Code(c *codec.Coder) {
	codec.Uint(c, &q.Kind)
	q.Path.Code(c)
	switch q.Kind {
	case Stat:
		c.Bool(&q.Shallow)
	case List:
		c.Bool(&q.Shallow)
		codec.Option(c, &q.After)
		codec.Uint(c, &q.Limit)
	case ChainLinks:
		codec.Uint(c, &q.Since)
		codec.Uint(c, &q.Limit)
	case Locks:
		q.Lock.Code(c)
		codec.Uint(c, &q.Stamp)
	case Tokens:
		codec.Uint(c, &q.User)
		codec.Uint(c, &q.Since)
		codec.Uint(c, &q.Limit)
	case TokenKeys:
		codec.Uint(c, &q.User)
		q.Token.Code(c)
	case Usages:
		codec.Each(c, &q.Quotas, MaxUsages, codec.Uint)
	case Subtree:
		codec.Uint(c, &q.Limit)
		codec.Each(c, &q.Known, MaxKnown, codec.Uint)
	case DryRun:
		q.Update.Code(c)
		codec.Uint(c, &q.Stamp)
	}
	if q.Kind >= queryKinds || q.Limit > MaxPage {
		c.Fail("unknown query")
	}
}

// An Op is what a version structure asks for.
type Op uint8

const (
	OpRead Op = iota
	OpSeal    // change nothing, but put the view into the history
	OpUpdate
	OpAmend
	ops
)

// A Structure is a version structure: one operation, signed by a device
// together with what that device had seen.
type Structure struct {
	Job    *Job // of a counted structure in a job's slot
	Device DeviceID
	Nonce  [16]byte
	View   Head
	Op     Op

	// Reads are not counted. Everything else takes the device's next counter.
	Counter uint32
	Prev    Hash   // of the device's previous counted structure, or zeros
	Settled uint32 // the last counter whose result the device knew
	// Unvouched counts the last epochs of the view that the device had only been
	// shown, with its receipt, and had not accepted.
	Unvouched uint64
	// Aged is the size of a head that the device had held for AgedAfter.
	Aged uint64
	// Incarnation is the run of the device whose holds the structure may use.
	Incarnation Incarnation
	// Declares has the structure's hash put in the table of copies: see copies.go.
	Declares bool

	Queries   []Query    // OpRead
	SealedAt  int64      // OpSeal: by the device's clock, in Unix nanoseconds
	Renewal   *Renewal   // OpSeal
	Update    Update     // OpUpdate; OpAmend may have its Fences
	Amendment *Amendment // OpAmend

	// Redacted says that Digest stands in for an update's changes: see Redact.
	Redacted bool
	Digest   Hash

	Signature Signature
}

func (s *Structure) body(c *codec.Coder) {
	s.codeJob(c)
	codec.Uint(c, &s.Device)
	c.Fixed(s.Nonce[:])
	s.View.Code(c)
	isFenced := s.codeOp(c)
	if s.Job != nil && (!s.Device.IsJob() || s.Op == OpRead) {
		c.Fail("a job's credential is out of place")
	}
	if s.Op == OpRead {
		changes := 0
		codec.Each(c, &s.Queries, MaxQueries, func(c *codec.Coder, q *Query) {
			q.Code(c)
			if changes += len(q.Update.Changes); changes > MaxChanges {
				c.Fail("too many changes")
			}
		})
		return
	}
	codec.Uint(c, &s.Counter)
	s.Prev.Code(c)
	codec.Uint(c, &s.Settled)
	codec.Uint(c, &s.Unvouched)
	codec.Uint(c, &s.Aged)
	codec.Uint(c, &s.Incarnation)
	c.Bool(&s.Declares)
	switch s.Op {
	case OpSeal:
		codec.Int(c, &s.SealedAt)
		codec.Option(c, &s.Renewal)
	case OpUpdate:
		s.Update.Code(c)
		s.codeRedaction(c)
	case OpAmend:
		if c.Reading() {
			s.Amendment = new(Amendment)
		}
		s.Amendment.codeSigned(c)
	}
	if isFenced {
		codec.Each(c, &s.Update.Fences, MaxFences, codec.Uint)
		if len(s.Update.Fences) == 0 {
			c.Fail("a fenced amendment has no fence")
		}
	}
	if s.Op >= ops {
		c.Fail("unknown operation")
	}
}

// opFencedAmend is how OpAmend is written if fences follow the amendment.
const opFencedAmend Op = 4

// codeOp reports whether the structure is an amendment with fences.
func (s *Structure) codeOp(c *codec.Coder) (isFenced bool) {
	op := s.Op
	if op == OpAmend && len(s.Update.Fences) > 0 {
		op = opFencedAmend
	}
	codec.Uint(c, &op)
	isFenced = op == opFencedAmend
	if isFenced {
		op = OpAmend
	}
	if c.Reading() {
		s.Op = op
	}
	return isFenced
}

func (s *Structure) Code(c *codec.Coder) {
	s.body(c)
	s.Signature.Code(c)
}

// Hash names the structure.
func (s *Structure) Hash() Hash {
	if s.Op == OpRead {
		release := s.Release()
		return release.Hash()
	}
	if s.Op == OpUpdate && !s.Redacted {
		redacted := s.Redact()
		return sumCoded(DomainStructure, redacted.body)
	}
	return sumCoded(DomainStructure, s.body)
}

// Items counts its queries and changes. Each can take 3 bytes in a message and
// over 200 in memory.
func (s *Structure) Items() int {
	n := len(s.Queries) + len(s.Update.Changes)
	for i := range s.Queries {
		n += len(s.Queries[i].Update.Changes)
	}
	return n
}

// AcceptedSize returns how much of its view the device had reason to believe.
func (s *Structure) AcceptedSize() uint64 { return s.View.Size - min(s.Unvouched, s.View.Size) }

// IsLight reports whether a structure is a seal that asks for nothing new, and so
// cannot make much work.
func (s *Structure) IsLight() bool {
	return s.Op == OpSeal && (s.Renewal == nil || s.Renewal.Acquire == nil)
}

// IsPlainSeal reports whether a structure only puts its view into the history, and so has no result to give out.
func (s *Structure) IsPlainSeal() bool { return s.Op == OpSeal && s.Renewal == nil }

// AgedSize returns Aged, as far as the view bears it out.
func (s *Structure) AgedSize() uint64 { return min(s.Aged, s.View.Size) }

// Time returns when a seal or an update was signed, by its device's clock, and
// false for any other structure.
func (s *Structure) Time() (int64, bool) {
	if s.Op == OpSeal {
		return s.SealedAt, true
	}
	return s.Update.Time, s.Op == OpUpdate
}

// QueryRange is one of several reads that share a structure: a range of its queries.
// The zero Part is all of them.
type QueryRange struct{ SkipFirst, SkipLast uint8 }

func (p *QueryRange) Code(c *codec.Coder) {
	codec.Uint(c, &p.SkipFirst)
	codec.Uint(c, &p.SkipLast)
}

// Of returns the part's queries, which are none if it is out of range.
func (p QueryRange) Of(s *Structure) []Query {
	end := max(len(s.Queries)-int(p.SkipLast), 0)
	return s.Queries[min(int(p.SkipFirst), end):end]
}

// StructureClaim returns what a device signs for the structure with hash h.
func StructureClaim(fs, h Hash) Claim { return Claim{DomainStructure, fs, h} }

// A Counted is a structure as an epoch holds it.
type Counted struct {
	Structure Structure
	Result    Result
}

func (n *Counted) Code(c *codec.Coder) {
	n.Structure.Code(c)
	n.Result.Code(c)
	// Or a server could hide what an update did, or make a true epoch look false.
	if n.Structure.Redacted && n.Result.Status != Void {
		c.Fail("a redacted update that is not void")
	}
}

// CountedLeaf returns the element of an epoch's list for the structure with
// hash h. It covers the signature, so a node answers for a bad one.
func CountedLeaf(h Hash, sig Signature, r Result) Hash {
	return sumCoded(DomainListLeaf, func(c *codec.Coder) {
		h.Code(c)
		sig.Code(c)
		r.Code(c)
	})
}

// A DeviceRecord is what the state remembers of a device beside its counter.
type DeviceRecord struct {
	Last Hash   // of its latest counted structure
	Void uint32 // the counter of its latest void one
}

func (d *DeviceRecord) Code(c *codec.Coder) {
	d.Last.Code(c)
	codec.Uint(c, &d.Void)
}
