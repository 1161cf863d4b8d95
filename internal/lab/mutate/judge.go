package main

import (
	"cmp"
	"context"
	"log"
	"path"
	"slices"
	"sync/atomic"
)

// testsAtOnce is how many tests one mutant may keep busy, once its first has passed.
const testsAtOnce = 4

// A verdict says what became of a mutant.
type verdict struct {
	mutant
	reachedBy int   // how many tests the mutant can change
	caughtBy  *test // nil for a survivor
}

// A runFunc runs a test with the mutant of a number, or with none for zero.
type runFunc func(ctx context.Context, t *test, number int) result

// judge runs the tests that a mutant can change, until one catches it.
func judge(m mutant, suite []*test, run runFunc) verdict {
	reaching := slices.DeleteFunc(slices.Clone(suite), func(t *test) bool { return !t.baseline.reached[m.number] })
	chosen := prioritize(reaching, path.Dir(m.file))
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var caughtBy atomic.Pointer[test]
	try := func(t *test) {
		if ctx.Err() == nil && catches(ctx, t, m.number, run) {
			caughtBy.Store(t)
			cancel()
		}
	}
	if len(chosen) > 0 {
		try(chosen[0])
		inParallel(chosen[1:], testsAtOnce, try)
	}
	return verdict{mutant: m, reachedBy: len(reaching), caughtBy: caughtBy.Load()}
}

// prioritize returns all tests of the mutant's own package, and then as many
// others as the budget allows. The quickest come first.
func prioritize(tests []*test, dir string) []*test {
	slices.SortFunc(tests, func(a, b *test) int { return cmp.Compare(a.baseline.took, b.baseline.took) })
	var own, others []*test
	left := *budget
	for _, t := range tests {
		if t.dir == dir {
			own = append(own, t)
		} else if t.baseline.took <= left {
			left -= t.baseline.took
			others = append(others, t)
		}
	}
	return append(own, others...)
}

// catches reports whether a test fails because of a mutant, and not by chance
// or on a slow machine. It must fail with the mutant, pass without it within
// the same limit of time, and fail with it again.
func catches(ctx context.Context, t *test, number int, run runFunc) bool {
	fails := func() bool {
		r := run(ctx, t, number)
		return !r.passed && r.reached[number] && ctx.Err() == nil
	}
	if !fails() {
		return false
	}
	control := run(ctx, t, 0)
	if !control.passed && ctx.Err() == nil {
		log.Printf("%v is unreliable: it failed with no mutant:\n%.2000s", t, control.output)
	}
	return control.passed && fails()
}
