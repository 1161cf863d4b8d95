package format

import (
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A hold is a lease on a subtree, or a lock on a file. It belongs to one
// incarnation of a device, and lasts as long as that keeps renewing it.
const (
	// LeaseTerm is how long a holder relies on a renewal, from when it signed it.
	LeaseTerm = 2 * time.Second
	// AgedAfter is how long a device must have held a head before it may say so
	// in Structure.Aged. The margin allows for clock rates that differ by a tenth.
	AgedAfter = LeaseTerm + LeaseTerm/10
)

// Limits of holds.
const (
	MaxHolds      = 256 // of one incarnation
	MaxLapsing    = 16  // of one incarnation; with more, a device's record could outgrow a leaf
	MaxRanges     = 64  // of one lock
	MaxFences     = 256 // of one update, which may be under every hold of its incarnation
	MaxLeaseDepth = 32  // names from the root to a leased directory
)

// An Incarnation names one run of one process. It is random and never stored.
// Zero stands for a process that has never asked for a hold.
type Incarnation uint64

// A HoldID names a hold. An incarnation never uses a serial number twice.
type HoldID struct {
	Device      DeviceID
	Incarnation Incarnation
	Serial      uint32
}

func (id *HoldID) Code(c *codec.Coder) {
	codec.Uint(c, &id.Device)
	codec.Uint(c, &id.Incarnation)
	codec.Uint(c, &id.Serial)
}

// A HoldKind says what a hold is.
type HoldKind uint8

const (
	SharedLease    HoldKind = iota // others' updates must recall it
	ExclusiveLease                 // the same, and no other incarnation's lease may overlap it
	RangeLock                      // as with fcntl
	FileLock                       // as with flock: it never conflicts with a RangeLock
	holdKinds
)

// IsLock reports whether k is either kind of lock.
func (k HoldKind) IsLock() bool { return k >= RangeLock }

func (k *HoldKind) Code(c *codec.Coder) {
	codec.Uint(c, k)
	if *k >= holdKinds {
		c.Fail("unknown kind of hold")
	}
}

// A Range is the bytes of a file from Start up to, and without, End.
type Range struct {
	Start, End uint64
	Exclusive  bool
}

func (r *Range) Code(c *codec.Coder) {
	codec.Uint(c, &r.Start)
	codec.Uint(c, &r.End)
	c.Bool(&r.Exclusive)
	if r.Start >= r.End {
		c.Fail("an empty range")
	}
}

// Conflicts reports whether two owners cannot hold r and other at once.
func (r Range) Conflicts(other Range) bool {
	return r.Start < other.End && other.Start < r.End && (r.Exclusive || other.Exclusive)
}

// Acquire asks for a new hold, or for other ranges in a lock that is kept.
type Acquire struct {
	Serial uint32
	Kind   HoldKind
	Path   Path
	File   Stamp   // of a lock: the ID of the entry at Path, or 0 for the root
	Ranges []Range // of a lock: all that it is to hold
	// Cutoff, if positive, makes a shared lease partial. It is compared with entries' Ctime.
	Cutoff int64
}

// partialLease takes the place of the kind in the encoding of an Acquire that has a Cutoff.
const partialLease = holdKinds

func (t *Acquire) Code(c *codec.Coder) {
	codec.Uint(c, &t.Serial)
	kind := t.Kind
	if t.Cutoff != 0 {
		kind = partialLease
	}
	codec.Uint(c, &kind)
	if kind == partialLease {
		cutoff := uint64(t.Cutoff)
		codec.Uint(c, &cutoff)
		if c.Reading() {
			t.Cutoff = int64(cutoff)
		}
		if t.Cutoff <= 0 {
			c.Fail("a partial lease without a cutoff")
		}
		kind = SharedLease
	}
	if kind >= holdKinds {
		c.Fail("unknown kind of hold")
	}
	if c.Reading() {
		t.Kind = kind
	}
	t.Path.Code(c)
	if t.Kind.IsLock() {
		codec.Uint(c, &t.File)
		codec.List(c, &t.Ranges, MaxRanges)
	}
}

// A Renewal travels in a seal. It names the holds that its incarnation keeps,
// and so releases all others.
type Renewal struct {
	Keep []uint32
	// Lapsing are those of Keep that get no new term. They are recalled leases, on which the
	// holder no longer relies, but under which it is still saving what it had deferred.
	Lapsing []uint32
	Acquire *Acquire
}

func (r *Renewal) Code(c *codec.Coder) {
	codec.Each(c, &r.Keep, MaxHolds, codec.Uint)
	takes := r.Acquire != nil
	lapses := len(r.Lapsing) > 0
	c.Flags(&takes, &lapses)
	if lapses {
		codec.Each(c, &r.Lapsing, MaxLapsing, codec.Uint)
		if len(r.Lapsing) == 0 {
			c.Fail("an empty list of lapsing holds")
		}
	}
	if takes {
		if c.Reading() {
			r.Acquire = new(Acquire)
		}
		r.Acquire.Code(c)
	}
}

// Renews reports whether a renewal with this status starts a new term for the
// holds that it keeps. Its Take was granted only if the status is OK.
func (s Status) Renews() bool { return s != Void && s != Lost }

// A Lock is one owner's ranges of one file.
type Lock struct {
	HoldID
	Ranges []Range
}

func (l *Lock) Code(c *codec.Coder) {
	l.HoldID.Code(c)
	codec.List(c, &l.Ranges, MaxRanges)
}

// Conflict returns a range of l that conflicts with one of those given.
func (l *Lock) Conflict(ranges ...Range) (Range, bool) {
	for _, held := range l.Ranges {
		for _, wanted := range ranges {
			if held.Conflicts(wanted) {
				return held, true
			}
		}
	}
	return Range{}, false
}
