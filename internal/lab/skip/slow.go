//go:build slow

package skip

// SlowTier is whether the tests were built with -tags slow.
const SlowTier = true
