package format

import (
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// signWithTorsion signs the zero claim with a key and an R that each have a part of small order, as a colleague could.
func signWithTorsion(ofKey, ofR *curve.EdwardsPoint) (key PublicKey, sig Signature) {
	encode := func(s *scalar.Scalar, torsion *curve.EdwardsPoint) (y curve.CompressedEdwardsY) {
		var point curve.EdwardsPoint
		point.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
		y.SetEdwardsPoint(point.Add(&point, torsion))
		return y
	}
	secret := scalar.NewFromUint64(12345)
	nonce := scalar.NewFromUint64(67890)
	key = PublicKey(encode(secret, ofKey))
	r := encode(nonce, ofR)
	digest := sha512.Sum512(slices.Concat(r[:], key[:], Claim{}.bytes()))
	var s scalar.Scalar
	s.SetBytesModOrderWide(digest[:])
	s.Add(s.Mul(&s, secret), nonce)
	copy(sig[:], r[:])
	s.ToBytes(sig[32:])
	return key, sig
}

// The library multiplies in another way from about a hundred signatures on.
func TestAllChecksAgreeOnPointsOfMixedOrder(t *testing.T) {
	honest := NewPrivateKey([32]byte{1})
	filler := SignatureBatch{{honest.Public(), Claim{}, honest.Sign(Claim{})}}
	for i, ofKey := range curve.EIGHT_TORSION {
		for j, ofR := range slices.Repeat(curve.EIGHT_TORSION[:], 2) {
			key, good := signWithTorsion(ofKey, ofR)
			flipped := good
			flipped[j] ^= 1
			for _, sig := range []Signature{good, flipped, plusGroupOrder(good)} {
				got := []bool{key.Signed(Claim{}, sig), key.SignedAgain(Claim{}, sig)}
				for _, others := range []int{3, 100} {
					batch := slices.Repeat(filler, others)
					batch.Add(key, Claim{}, sig)
					got = append(got, batch.Valid())
				}
				if slices.Contains(got, sig != good) {
					t.Fatalf("with torsion %d and %d, the plain check, the table and two batches say %v", i, j, got)
				}
			}
		}
	}
}
