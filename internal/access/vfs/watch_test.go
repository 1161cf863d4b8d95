//go:build linux

package vfs

import (
	"testing"
	"time"
)

// TestAnOpenLogGrowsForSendfileAlone shows that a look has the log grow.
func TestAQuietLogGrowsSoonForSendfile(t *testing.T) {
	pause := followInterval
	for quiet := time.Duration(0); quiet < time.Hour; quiet += pause {
		if pause = nextWatchPause(pause); pause > time.Second {
			t.Fatalf("after %v of quiet, the next look takes %v", quiet, pause)
		}
	}
}
