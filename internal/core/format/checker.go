package format

import (
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	// A client hears from one node and a few vouchers at a time.
	cachedKeys = 8
	// A table takes 40 KB, and as long to make as it saves in about this many checks.
	checksBeforeTable = 4
)

// A CachingVerifier gives the same answers as PublicKey.Signed, and is faster for keys that
// it meets often. The zero value is ready. It is not safe for concurrent use.
type CachingVerifier struct {
	keys [cachedKeys]*cachedKey // the most recently used first
}

type cachedKey struct {
	key    PublicKey
	checks int
	table  *curve.EdwardsBasepointTable // multiples of the key, or nil
}

// Signed reports whether sig is k's signature of the claim.
// A signature that the table does not confirm is left to the plain check.
func (r *CachingVerifier) Signed(k PublicKey, c Claim, sig Signature) bool {
	if known := r.use(k); known.table != nil && known.solves(c, &sig) {
		signaturesChecked.Add(1)
		return true
	}
	return k.Signed(c, sig)
}

// use counts one more check with a key, and makes its table when that is due.
func (r *CachingVerifier) use(k PublicKey) *cachedKey {
	i := slices.IndexFunc(r.keys[:], func(known *cachedKey) bool { return known != nil && known.key == k })
	if i < 0 {
		i = cachedKeys - 1
		r.keys[i] = &cachedKey{key: k}
	}
	known := r.keys[i]
	copy(r.keys[1:], r.keys[:i])
	r.keys[0] = known
	known.checks++
	if known.checks == checksBeforeTable {
		known.makeTable()
	}
	return known
}

// makeTable does nothing for a key that is no point on the curve.
func (a *cachedKey) makeTable() {
	var point curve.EdwardsPoint
	if point.UnmarshalBinary(a.key[:]) == nil {
		a.table = curve.NewEdwardsBasepointTable(&point)
	}
}

// solves reports whether R is the encoding of [S]B - [k]A, as in RFC 8032, section 5.1.7.
// ZIP 215 accepts all such signatures, and some others, which honest signers never make.
func (a *cachedKey) solves(c Claim, sig *Signature) bool {
	var s, k scalar.Scalar
	if _, err := s.SetCanonicalBytes(sig[32:]); err != nil {
		return false
	}
	hashed := append(make([]byte, 0, 64+claimBytes), sig[:32]...)
	hashed = append(hashed, a.key[:]...)
	digest := sha512.Sum512(append(hashed, c.bytes()...))
	if _, err := k.SetBytesModOrderWide(digest[:]); err != nil {
		return false
	}
	var sum, product curve.EdwardsPoint
	sum.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &s)
	product.MulBasepoint(a.table, &k)
	sum.Sub(&sum, &product)
	var r curve.CompressedEdwardsY
	r.SetEdwardsPoint(&sum)
	return r == curve.CompressedEdwardsY(sig[:32])
}
