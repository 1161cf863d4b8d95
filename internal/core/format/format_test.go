package format

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
)

func TestValuesOutOfRangeDoNotDecode(t *testing.T) {
	for name, v := range map[string]codec.Value{
		"action":     &Change{Action: actions},
		"condition":  &Change{If: conditions},
		"ask":        &Query{Kind: queryKinds},
		"page":       &Query{Kind: List, Limit: MaxPage + 1},
		"op":         &Structure{Op: ops},
		"lease":      &ReservationRequest{Epochs: MaxReservationEpochs + 1},
		"status":     &Result{Status: statuses},
		"rehearsals": &Structure{Queries: slices.Repeat([]Query{{Kind: DryRun, Update: Update{Changes: make([]Change, MaxChanges)}}}, 2)},
		"header":     &Header{Number: MaxHistory},
		"head":       &Head{Size: MaxHistory + 1},
		"vouch":      &Vouch{Size: MaxHistory + 1},
		"frontier":   &Frontier{Size: 2 * MaxHistory, Peaks: []Hash{{}}},
		"peaks":      &Frontier{Size: 3, Peaks: []Hash{{}}},
		"checkpoint": &Checkpoint{Header: Header{Number: 1}},
		"hold":       &Acquire{Kind: holdKinds},
		"range":      &Range{Start: 1, End: 1},
		"one name":   &Entry{Names: 1},
		"linked dir": &Entry{Kind: Dir, Names: 2},
		"sides":      &InclusionProof{Sides: 2, Siblings: []Hash{{}}},
	} {
		if codec.Decode(codec.Encode(v), reflect.New(reflect.TypeOf(v).Elem()).Interface().(codec.Value)) == nil {
			t.Errorf("%s: %+v decodes", name, v)
		}
	}
}

func TestSignatureCoversTheWholeClaim(t *testing.T) {
	key, claim := NewPrivateKey([32]byte{1}), Claim{DomainHead, Hash{1}, Hash{2}}
	sig := key.Sign(claim)
	for _, c := range []Claim{claim, {DomainVouch, Hash{1}, Hash{2}}, {DomainHead, Hash{3}, Hash{2}}, {DomainHead, Hash{1}, Hash{3}}} {
		var b SignatureBatch
		for range 8 {
			b.Add(key.Public(), claim, sig)
		}
		b.Add(key.Public(), c, sig)
		if want := c == claim; key.Public().Signed(c, sig) != want || b.Valid() != want {
			t.Errorf("%v: want %v", c, want)
		}
	}
}

// A key of small order is where implementations differ. Here a crafted
// signature must get one verdict, alone or in a batch.
func TestSingleAndBatchChecksAgree(t *testing.T) {
	for i := range byte(32) {
		key, claim, sig := PublicKey{}, Claim{Digest: Hash{i}}, Signature{1}
		var b SignatureBatch
		for range 8 {
			b.Add(key, claim, sig)
		}
		if !key.Signed(claim, sig) || !b.Valid() {
			t.Fatal("ZIP 215 accepts this signature")
		}
	}
}

// Keys and commitments of small order, off the curve, or not in their shortest form.
func TestACheckerAgreesWithASingleCheck(t *testing.T) {
	points := []PublicKey{{}, {1}, {2}, {0: 1, 31: 0x80}, {31: 0x80}, NewPrivateKey([32]byte{1}).Public()}
	for low := byte(0xec); low > 0; low++ { // from 2^255-20 up
		for _, high := range []byte{0x7f, 0xff} {
			point := PublicKey(bytes.Repeat([]byte{0xff}, 32))
			point[0], point[31] = low, high
			points = append(points, point)
		}
	}
	verdicts := map[bool]int{}
	for _, key := range points {
		for _, r := range points {
			var sig Signature
			copy(sig[:], r[:])
			want := key.Signed(Claim{}, sig)
			if verdicts[want]++; key.SignedAgain(Claim{}, sig) != want {
				t.Errorf("key %v with %v: want %v", key, r, want)
			}
		}
	}
	if verdicts[true] < 50 || verdicts[false] < 50 {
		t.Errorf("too few of each verdict: %v", verdicts)
	}
}

func TestSumDoesNotDependOnItsBuffer(t *testing.T) {
	for _, n := range []int{0, 510, 511, 512, 513} {
		data := make([]byte, n)
		if Sum(DomainBlock, data) != SumOf(DomainBlock, codec.Func(func(c *codec.Coder) { c.Fixed(data) })) {
			t.Errorf("%d bytes", n)
		}
	}
}
