package verify_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestAnotherBranchsRootKeysCountOnlyOnThePresentOnesWord(t *testing.T) {
	var fs format.Hash
	a, b, ours, theirs := fx.Key("a"), fx.Key("b"), fx.Key("ours"), fx.Key("theirs")
	// changed returns a charter whose root keys were a and b. One of those signs their change, and another key the charter.
	changed := func(by, signer format.PrivateKey, to ...format.PrivateKey) *format.Charter {
		h := &format.Charter{Number: 2, Roots: []format.RootSet{fx.Roots(1, a, b), fx.Roots(1, to...)}}
		h.Sign(fs, by)
		h.Signatures = nil
		h.Sign(fs, signer)
		return h
	}
	added, withoutB := changed(a, a, a, b, ours), changed(a, a, a, ours)
	forged := changed(a, theirs, a, b, theirs)
	forged.Roots[1].Signatures[0].Signature[0]++
	for name, c := range map[string]struct {
		believed, other *format.Charter
		counts          bool
	}{
		"a present key added the signer":       {added, changed(a, theirs, a, b, theirs), true},
		"both sides dropped the same key":      {withoutB, changed(a, theirs, a, theirs), true},
		"the signer added itself":              {added, changed(theirs, theirs, a, b, theirs), false},
		"the change is forged":                 {added, forged, false},
		"a dropped key added the signer":       {withoutB, changed(b, theirs, theirs), false},
		"a dropped key signs beside a new one": {withoutB, changed(a, b, a, b, theirs), false},
	} {
		if err := verify.CheckForeignCharter(fs, c.other, c.believed); (err == nil) != c.counts {
			t.Errorf("%s: %v", name, err)
		}
	}
}
