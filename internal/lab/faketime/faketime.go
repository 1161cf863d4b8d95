// Package faketime runs a test under testing/synctest, on a network in memory. Time then advances
// only while everything waits, so a slow machine misses no deadline, and a wait costs nothing.
//
// Time stands still while any goroutine waits for a mutex, a real socket or another process. A test
// hangs if such a wait needs time to pass, and must then stay in real time.
package faketime

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/lab/memnet"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/sys/bubble"
)

// windDown is how long goroutines get to end after their test. A bubble must not be left with any.
const windDown = 10 * time.Minute

func init() { bubble.Dial = memnet.Dial }

// Test runs a test in fake time, beside others. The slow tier runs it in real time and on real
// sockets instead, so that CI sees it both ways. It cannot call t.Run or t.Parallel.
func Test(t *testing.T, test func(*testing.T)) {
	if !skip.SlowTier {
		t.Parallel()
	}
	run(t, test)
}

// Run is t.Run for a subtest that starts its own cluster, in fake time as with Test.
func Run(t *testing.T, name string, test func(*testing.T)) bool {
	return t.Run(name, func(t *testing.T) { run(t, test) })
}

func run(t *testing.T, test func(*testing.T)) {
	if skip.SlowTier {
		test(t)
		return
	}
	now := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now)) // from the year 2000 to that of files' dates and package variables
		t.Cleanup(func() { time.Sleep(windDown) })
		test(t)
	})
}

// Parallel is t.Parallel for a test that may be in fake time, where it does nothing.
func Parallel(t *testing.T) {
	if !bubble.Inside() {
		t.Parallel()
	}
}

// Listen listens at a free port of 127.0.0.1, or in fake time at an address in memory. dial.TCP reaches either.
func Listen() (net.Listener, error) {
	if bubble.Inside() {
		return memnet.Listen()
	}
	return net.Listen("tcp", "127.0.0.1:0")
}
