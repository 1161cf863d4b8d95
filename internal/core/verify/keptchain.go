package verify

import (
	"sort"

	"forkguard.dev/forkguard/internal/core/format"
)

// GoodChain returns a start of some amendments that passes OldPolicy, and has at least the first so many if those pass.
// A shorter start need not pass: servers may have spoilt a signature for which a later one stands in.
func GoodChain(chain []format.Amendment, fs format.Hash, accepted int) []format.Amendment {
	isBad := func(length int) bool {
		_, err := OldPolicy(chain[:length], fs, chain[length-1].Hash())
		return err != nil
	}
	if len(chain) == 0 || !isBad(len(chain)) {
		return chain
	}
	if accepted > len(chain) || accepted > 0 && isBad(accepted) {
		accepted = 0
	}
	more := sort.Search(len(chain)-accepted, func(i int) bool { return isBad(accepted + i + 1) })
	return chain[:accepted+more]
}
