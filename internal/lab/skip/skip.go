// Package skip tells whoever runs the tests what this machine could not test.
package skip

import (
	"fmt"
	"os"
	"sync"
	"testing"
)

var said sync.Map

// Say reports that a part is not tested, and why. go test hides the output of a
// package that passes, so the terminal is told too, once for each reason.
func Say(t testing.TB, part string, why any) {
	t.Helper()
	message := fmt.Sprintf("*** NOT TESTED: %s: %v", part, why)
	t.Log(message)
	if _, again := said.LoadOrStore(message, true); again {
		return
	}
	if tty, err := os.OpenFile("/dev/tty", os.O_WRONLY, 0); err == nil {
		fmt.Fprintln(tty, message)
		tty.Close()
	}
}

// Loudly is Say, and then skips the test.
func Loudly(t testing.TB, part string, why any) {
	t.Helper()
	Say(t, part, why)
	t.SkipNow()
}

// Slow puts a test in the slow tier, which only go test -tags slow runs. It is for real mounts,
// campaigns, searches and tests of size. A whole file of such tests can take the build tag instead.
func Slow(t testing.TB) {
	t.Helper()
	if !SlowTier {
		t.Skip("this test is in the slow tier; run it with -tags slow")
	}
}
