// Package openbug marks tests that are expected to fail, because they show a
// bug that is not fixed yet. Plain go test skips them, and .ci/scenarios runs
// each in a process of its own and reports whether its bug showed.
package openbug

import (
	"fmt"
	"os"
	"testing"
)

// Expect marks the test as expected to fail. It must be called from the test
// function itself, where .ci/scenarios looks for it.
//
// FORKGUARD_OPEN_BUGS runs such tests, to see whether their bugs still show; no gain was measured. It is off
// because they fail. Set it while working on one of those bugs. No journal entry is about it; see "Writing a
// scenario" in lab/README.md.
func Expect(t *testing.T) {
	t.Helper()
	if os.Getenv("FORKGUARD_OPEN_BUGS") == "" {
		t.Skip("this test shows an open bug; .ci/scenarios runs it")
	}
}

// Shown ends the test, and says that its bug showed. Any other failure of a
// marked test counts as a failure of its set-up, which shows nothing.
func Shown(t testing.TB, format string, args ...any) {
	t.Helper()
	t.Fatal("THE BUG SHOWED: " + fmt.Sprintf(format, args...))
}
