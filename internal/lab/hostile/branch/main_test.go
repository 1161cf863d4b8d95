package branch_test

import (
	"os"
	"testing"

	"forkguard.dev/forkguard/internal/cli"
)

// TestMain lets a test run this program as forkguard. It is outside the package, which cli imports.
func TestMain(m *testing.M) {
	if os.Getenv("RUN_AS_FORKGUARD") != "" {
		os.Exit(cli.Main())
	}
	m.Run()
}
