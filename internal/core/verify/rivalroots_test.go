package verify_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// rootLine returns a charter whose first root keys are a, b and c, of which one must sign.
// Each change is like "2 of abd by ad": its threshold, its keys, and who has signed it.
func rootLine(changes ...string) *format.Charter {
	keysOf := func(names string) (keys []format.PrivateKey) {
		for name := range strings.SplitSeq(names, "") {
			keys = append(keys, fx.Key(name))
		}
		return keys
	}
	h := &format.Charter{Number: 1, Roots: []format.RootSet{fx.Roots(1, keysOf("abc")...)}}
	for _, change := range changes {
		var threshold uint32
		var members, signers string
		fx.Must(fmt.Sscanf(change, "%d of %s by %s", &threshold, &members, &signers))
		h = h.Next()
		h.Roots = append(h.Roots, fx.Roots(threshold, keysOf(members)...))
		for _, key := range keysOf(signers) {
			h.Sign(format.Hash{}, key)
		}
	}
	return h
}

func TestARivalCharterSucceedsOnlyIfItUndoesNoWithdrawal(t *testing.T) {
	forged := rootLine("1 of abce by a")
	forged.Roots[1].Signatures[0].Signature[0]++
	for name, c := range map[string]struct {
		believed, rival *format.Charter
		want            error
	}{
		"each has added a key":                {rootLine("1 of abcd by a"), rootLine("1 of abce by a"), nil},
		"the added key has added another":     {rootLine("1 of abcd by a"), rootLine("1 of abce by a", "1 of abcef by e"), nil},
		"the rival is shorter":                {rootLine("1 of abcd by a", "1 of abcdf by a"), rootLine("1 of abce by a"), nil},
		"each has replaced the same key":      {rootLine("1 of dbc by b"), rootLine("1 of ebc by b"), nil},
		"the replaced key is removed later":   {rootLine("1 of dbc by b"), rootLine("1 of abce by b", "1 of bce by b"), nil},
		"enough keys lower the threshold":     {rootLine("2 of abc by ab"), rootLine("2 of abce by ab", "1 of abce by ab"), nil},
		"a replaced key stays":                {rootLine("1 of dbc by b"), rootLine("1 of abce by b"), format.ErrRivalRoots},
		"a stolen key replaces itself":        {rootLine("1 of dbc by b"), rootLine("1 of ebc by ae"), format.ErrRivalRoots},
		"its successor adds a key":            {rootLine("1 of dbc by b"), rootLine("1 of ebc by ae", "1 of fbc by ef"), format.ErrRivalRoots},
		"a true key signs beside the thief's": {rootLine("1 of dbc by b"), rootLine("1 of ebc by ae", "1 of ebcf by b"), format.ErrRivalRoots},
		"a dropped key is added":              {rootLine("1 of abcd by a", "1 of abc by a"), rootLine("1 of abced by a"), format.ErrRivalRoots},
		"the threshold stays low":             {rootLine("2 of abc by ab"), rootLine("1 of ab by a"), format.ErrRivalRoots},
		"one key makes itself a second":       {rootLine("2 of abc by ab"), rootLine("2 of abce by ae"), format.ErrRivalRoots},
		"one key lowers the threshold":        {rootLine("2 of abc by ab"), rootLine("2 of abce by ae", "1 of abc by ae"), format.ErrRivalRoots},
		"a signature is forged":               {rootLine("1 of abcd by a"), forged, format.ErrCharter},
		"it is only older":                    {rootLine("1 of abcd by a", "1 of abcde by a"), rootLine("1 of abcd by a"), format.ErrReplacedRoots},
	} {
		if err := c.rival.Succeeds(format.Hash{}, c.believed); !errors.Is(err, c.want) {
			t.Errorf("%s: %v, not %v", name, err, c.want)
		}
	}
}
