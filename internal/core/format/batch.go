package format

import (
	"crypto/rand"
	"encoding/binary"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// SignatureBatch checks many signatures faster than one by one, and by the same rules.
type SignatureBatch []signed

type signed struct {
	key   PublicKey
	claim Claim
	sig   Signature
}

// Add queues one signature.
func (b *SignatureBatch) Add(k PublicKey, c Claim, sig Signature) { *b = append(*b, signed{k, c, sig}) }

// weightBytes is the length of the random number by which each signature's equation is multiplied.
// A batch with a bad one passes with a chance of one in 2^128.
const weightBytes = 16

// Valid reports whether every queued signature is good. That is so if [8]([z]R + [zk]A - [zS]B), summed over
// all with a random z for each, is the identity, as in ZIP 215.
//
// The library's own batch decodes and multiplies a key for each signature. A few busy devices sign most
// of any epoch, so here the factors of one key are added up first.
func (b SignatureBatch) Valid() bool {
	if len(b) < 2 {
		return len(b) == 0 || b[0].key.Signed(b[0].claim, b[0].sig)
	}
	signaturesChecked.Add(uint64(len(b)))
	weights := make([]byte, weightBytes*len(b))
	rand.Read(weights)
	sum := make(products, 1, 1+2*len(b))
	sum[0].point.Neg(curve.ED25519_BASEPOINT_POINT)
	places := make(map[PublicKey]int, len(b))
	for i := range b {
		key, sig := b[i].key, &b[i].sig
		if places[key] == 0 {
			if places[key] = len(sum); !sum.addKey(key) {
				return false
			}
		}
		s, k, ok := scalarsOf(key, b[i].claim, sig)
		if !ok || !sum.add(sig[:32]) {
			return false
		}
		var weight [scalar.ScalarSize]byte
		copy(weight[:weightBytes], weights[i*weightBytes:])
		z, ofKey, ofBase := &sum[len(sum)-1].factor, &sum[places[key]].factor, &sum[0].factor
		z.SetBits(weight[:]) // it fails only for another length
		ofKey.Add(ofKey, k.Mul(&k, z))
		ofBase.Add(ofBase, s.Mul(&s, z))
	}
	return sum.isOfSmallOrder()
}

// products is a sum of multiples of points.
type products []product

type product struct {
	factor scalar.Scalar
	point  curve.EdwardsPoint
}

// add appends a point with the factor 0, and reports whether it is on the curve.
func (p *products) add(encoded []byte) bool {
	*p = append(*p, product{})
	_, err := (*p)[len(*p)-1].point.SetCompressedY((*curve.CompressedEdwardsY)(encoded))
	return err == nil
}

// To decode a key takes a sixth as long as to check a signature, and a voucher meets the same ones all the time. Each
// has one place here, which it takes from any other. The places are enough for most of a large team, and hold at most 7 MB.
var decodedKeys [1 << 15]atomic.Pointer[decodedKey]

type decodedKey struct {
	key   PublicKey
	point curve.EdwardsPoint
}

// addKey is add for a public key.
func (p *products) addKey(key PublicKey) bool {
	place := &decodedKeys[int(binary.LittleEndian.Uint16(key[:]))%len(decodedKeys)]
	if known := place.Load(); known != nil && known.key == key {
		*p = append(*p, product{point: known.point})
		return true
	}
	if !p.add(key[:]) {
		return false
	}
	place.Store(&decodedKey{key, (*p)[len(*p)-1].point})
	return true
}

func (p products) isOfSmallOrder() bool {
	factors, points := make([]*scalar.Scalar, len(p)), make([]*curve.EdwardsPoint, len(p))
	for i := range p {
		factors[i], points[i] = &p[i].factor, &p[i].point
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(factors, points).IsSmallOrder()
}
