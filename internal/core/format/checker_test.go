package format

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func TestATableConfirmsGoodSignaturesAndNoOthers(t *testing.T) {
	key := NewPrivateKey([32]byte{1})
	claim := Claim{Domain: DomainHead, Digest: Hash{1}}
	sig := key.Sign(claim)
	for range checksBeforeTable {
		key.Public().SignedAgain(claim, sig)
	}
	known := frequentKeys.use(key.Public())
	if known.table.Load() == nil || !known.solves(claim, &sig) {
		t.Fatal("the table does not confirm a good signature")
	}
	for bit := range 8 * len(sig) {
		flipped := sig
		flipped[bit/8] ^= 1 << (bit % 8)
		if key.Public().SignedAgain(claim, flipped) {
			t.Fatalf("a signature passed with bit %d flipped", bit)
		}
	}
	if key.Public().SignedAgain(Claim{Domain: DomainVouch, Digest: claim.Digest}, sig) {
		t.Error("a signature passed for another claim")
	}
	if key.Public().SignedAgain(claim, plusGroupOrder(sig)) {
		t.Error("a signature passed with a scalar that is not reduced")
	}
}

// If the three checks differed on a crafted signature, it would raise an alarm on only some devices.
func TestAllChecksAgreeOnPointsOfSmallOrder(t *testing.T) {
	points := smallOrderEncodings()
	honest := NewPrivateKey([32]byte{1})
	for _, key := range points {
		for _, r := range points {
			for _, s := range []byte{0, 1} { // only the first is good by ZIP 215
				var sig Signature
				copy(sig[:], r[:])
				sig[32] = s
				batch := slices.Repeat(SignatureBatch{{honest.Public(), Claim{}, honest.Sign(Claim{})}}, 3)
				batch.Add(key, Claim{}, sig)
				got := [...]bool{key.signed(nil, Claim{}, &sig), key.SignedAgain(Claim{}, sig), batch.Valid()}
				if slices.Contains(got[:], s != 0) {
					t.Fatalf("with key %v, R %v and S %d, the plain check, the table and a batch say %v", key, r, s, got)
				}
			}
		}
	}
}

// smallOrderEncodings includes those that are not canonical.
func smallOrderEncodings() (all []PublicKey) {
	for _, point := range curve.EIGHT_TORSION {
		var y curve.CompressedEdwardsY
		all = append(all, PublicKey(*y.SetEdwardsPoint(point)))
	}
	for _, low := range []byte{0xed, 0xee} { // y is the field's prime, or one more
		y := PublicKey(bytes.Repeat([]byte{0xff}, len(PublicKey{})))
		y[0] = low
		all = append(all, y)
	}
	for _, y := range all {
		y[31] ^= 0x80 // the sign of x
		all = append(all, y)
	}
	return all
}

func plusGroupOrder(sig Signature) Signature {
	var order [32]byte
	scalar.BASEPOINT_ORDER.ToBytes(order[:])
	carry := 0
	for i, b := range order {
		carry += int(sig[32+i]) + int(b)
		sig[32+i] = byte(carry)
		carry >>= 8
	}
	return sig
}

func TestACheckerKeepsKeysApart(t *testing.T) {
	keys := make([]PrivateKey, cachedKeys+1)
	for i := range keys {
		keys[i] = NewPrivateKey([32]byte{byte(i)})
	}
	for _, among := range []int{8, cachedKeys + 1} {
		for i := range 2 * checksBeforeTable * among {
			signer := keys[i%among]
			other := keys[(i+1)%among]
			sig := signer.Sign(Claim{})
			if !signer.Public().SignedAgain(Claim{}, sig) || other.Public().SignedAgain(Claim{}, sig) {
				t.Fatalf("check %d among %d keys gave the wrong answer", i, among)
			}
		}
	}
}

func BenchmarkChecker(b *testing.B) {
	key := NewPrivateKey([32]byte{1})
	claims := make([]Claim, 997)
	signatures := make([]Signature, len(claims))
	for i := range claims {
		claims[i].Digest = Sum(DomainHead, fmt.Append(nil, i))
		signatures[i] = key.Sign(claims[i])
	}
	b.Run("plain", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			key.Public().signed(nil, claims[i%len(claims)], &signatures[i%len(claims)])
		}
	})
	b.Run("table", func(b *testing.B) {
		for b.Loop() {
			(&cachedKey{key: key.Public()}).makeTable()
		}
	})
	b.Run("again", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			key.Public().SignedAgain(claims[i%len(claims)], signatures[i%len(claims)])
		}
	})
}
