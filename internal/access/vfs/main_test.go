//go:build linux

package vfs

import (
	"os"
	"runtime"
	"testing"

	"forkguard.dev/forkguard/internal/lab/isolate"
)

// Most tests wait more than they work, so they run side by side.
func TestMain(m *testing.M) { os.Exit(isolate.Run(m, min(max(runtime.GOMAXPROCS(0), 4), 8))) }
