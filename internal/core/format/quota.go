package format

import (
	"math"
	"math/bits"

	"forkguard.dev/forkguard/internal/core/codec"
)

// MaxQuotas is how many quotas there can be at once.
const MaxQuotas = 1 << 16

// An Amount is a signed number of 128 bits. Writers choose the sizes of
// their files, and no sum of those overflows it.
type Amount struct {
	high int64
	low  uint64
}

// AmountOf returns n as an Amount.
func AmountOf(n uint64) Amount { return Amount{low: n} }

func (a *Amount) Code(c *codec.Coder) {
	codec.Int(c, &a.high)
	codec.Uint(c, &a.low)
}

// Plus returns a + b.
func (a Amount) Plus(b Amount) Amount {
	low, carry := bits.Add64(a.low, b.low, 0)
	return Amount{a.high + b.high + int64(carry), low}
}

// Minus returns a - b.
func (a Amount) Minus(b Amount) Amount {
	low, borrow := bits.Sub64(a.low, b.low, 0)
	return Amount{a.high - b.high - int64(borrow), low}
}

// Exceeds reports whether a > n.
func (a Amount) Exceeds(n uint64) bool { return a.high > 0 || a.high == 0 && a.low > n }

// Clamped returns the nearest number from 0 to math.MaxInt64.
func (a Amount) Clamped() int64 {
	switch {
	case a.high < 0:
		return 0
	case a.Exceeds(math.MaxInt64):
		return math.MaxInt64
	}
	return int64(a.low)
}

// Usage is an amount of storage, or a change in one. Files counts names, of entries of every kind.
type Usage struct{ Bytes, Files Amount }

func (u *Usage) Code(c *codec.Coder) {
	u.Bytes.Code(c)
	u.Files.Code(c)
}

// Plus returns u + v.
func (u Usage) Plus(v Usage) Usage { return Usage{u.Bytes.Plus(v.Bytes), u.Files.Plus(v.Files)} }

// Minus returns u - v.
func (u Usage) Minus(v Usage) Usage { return Usage{u.Bytes.Minus(v.Bytes), u.Files.Minus(v.Files)} }

// A QuotaID is a quota's place in the policy. Unlike other IDs, it is used again.
type QuotaID uint32

// A Quota limits what is inside a directory, or the entries that one user created.
type Quota struct {
	ID QuotaID
	// Since is the number of the amendment that made it, or 0 if its place is free.
	Since uint64
	// OfUser says that the quota is User's. Otherwise it is that of the directory at Path.
	OfUser bool
	User   UserID
	Path   Path
	// MaxBytes and MaxFiles are 0 for what is not limited.
	MaxBytes, MaxFiles uint64
	// Base and the quota's counter in the registry add up to what is in use. An administrator
	// counts it once the quota is made. Until then it is nil, and nothing is limited.
	Base *Usage
}

func (q *Quota) Code(c *codec.Coder) {
	codec.Uint(c, &q.ID)
	codec.Uint(c, &q.Since)
	c.Bool(&q.OfUser)
	if q.OfUser {
		codec.Uint(c, &q.User)
	} else {
		q.Path.Code(c)
	}
	codec.Uint(c, &q.MaxBytes)
	codec.Uint(c, &q.MaxFiles)
	codec.Option(c, &q.Base)
}

// InForce is false of a free place.
func (q *Quota) InForce() bool { return q.Since > 0 }
