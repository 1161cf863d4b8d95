package format

import (
	"fmt"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// goodBatch has some keys sign in turn.
func goodBatch(size, keys int) (b SignatureBatch) {
	for i := range size {
		key, claim := NewPrivateKey([32]byte{byte(i % keys), byte(i % keys >> 8)}), Claim{Digest: Hash{byte(i), byte(i >> 8)}}
		b.Add(key.Public(), claim, key.Sign(claim))
	}
	return b
}

func TestABatchFailsWithAnyBitChanged(t *testing.T) {
	for _, good := range []SignatureBatch{goodBatch(1, 1), goodBatch(2, 1), goodBatch(4, 3)} {
		if !good.Valid() {
			t.Fatalf("a good batch of %d fails", len(good))
		}
		for bit := range 8 * 128 {
			b := slices.Clone(good)
			s := &b[bit%len(b)]
			[][]byte{s.key[:], s.claim.Digest[:], s.sig[:32], s.sig[32:]}[bit/256][bit%256/8] ^= 1 << (bit % 8)
			if b.Valid() {
				t.Fatalf("a batch of %d passes with bit %d changed", len(b), bit)
			}
		}
		good[0].sig = plusGroupOrder(good[0].sig)
		if good.Valid() {
			t.Errorf("a batch of %d passes with a scalar that is not reduced", len(good))
		}
	}
	large := goodBatch(300, 100) // which the library multiplies in another way
	wasValid := large.Valid()
	if large[299].claim.FS[0]++; !wasValid || large.Valid() || !SignatureBatch(nil).Valid() {
		t.Error("a large batch or an empty one is misjudged")
	}
}

// Equal weights would let these through.
func TestErrorsInABatchDoNotCancel(t *testing.T) {
	for _, keys := range []int{1, 2} {
		b := goodBatch(2, keys)
		for i, change := range []func(s, a, b *scalar.Scalar) *scalar.Scalar{(*scalar.Scalar).Add, (*scalar.Scalar).Sub} {
			s, _ := scalar.NewFromCanonicalBytes(b[i].sig[32:])
			change(s, s, scalar.One()).ToBytes(b[i].sig[32:])
		}
		if b.Valid() {
			t.Errorf("two false signatures by %d keys pass together", keys)
		}
	}
}

// A signer can add a point of small order to its key and to R. Devices would split if a batch then differed from the plain check.
func TestABatchAgreesWithThePlainCheckOnKeysOfMixedOrder(t *testing.T) {
	secret, nonce := scalar.NewFromUint64(12345), scalar.NewFromUint64(6789)
	mixed := func(s *scalar.Scalar, small *curve.EdwardsPoint) [32]byte {
		var p curve.EdwardsPoint
		p.Add(p.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s), small)
		return *new(curve.CompressedEdwardsY).SetEdwardsPoint(&p)
	}
	for _, inKey := range curve.EIGHT_TORSION {
		b, key := goodBatch(1, 1), PublicKey(mixed(secret, inKey))
		for _, inR := range curve.EIGHT_TORSION {
			var sig Signature
			*(*[32]byte)(sig[:]) = mixed(nonce, inR)
			_, k, _ := scalarsOf(key, Claim{}, &sig)
			k.Add(k.Mul(&k, secret), nonce).ToBytes(sig[32:])
			if b.Add(key, Claim{}, sig); !key.Signed(Claim{}, sig) || !b.Valid() {
				t.Fatalf("with key %v, the plain check says %v, and a batch %v", key, key.Signed(Claim{}, sig), b.Valid())
			}
		}
	}
}

// BenchmarkBatch has the batches of a voucher and of a spot check at the peak, and the smallest.
func BenchmarkBatch(b *testing.B) {
	for _, shape := range [][2]int{{2, 2}, {12, 12}, {12, 8}, {320, 160}} {
		batch := goodBatch(shape[0], shape[1])
		byLibrary := func() bool {
			v := ed25519.NewBatchVerifierWithCapacity(len(batch)).ForceNoPublicKeyExpansion()
			for i := range batch {
				v.AddWithOptions(batch[i].key[:], batch[i].claim.bytes(), batch[i].sig[:], zip215)
			}
			return v.VerifyBatchOnly(nil)
		}
		for name, check := range map[string]func() bool{"merged": batch.Valid, "library": byLibrary} {
			b.Run(fmt.Sprintf("signatures=%d/keys=%d/%s", shape[0], shape[1], name), func(b *testing.B) {
				for b.Loop() {
					check()
				}
			})
		}
	}
}
