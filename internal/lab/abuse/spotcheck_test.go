package abuse_test

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A stallWatcher is a device's log. It calls itself when the device stalls for a spot check.
type stallWatcher func()

func (stalled stallWatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("nothing finishes until they do")) {
		stalled()
	}
	return len(line), nil
}

func TestAUserCannotStallADeviceThroughItsSpotChecks(t *testing.T) {
	openbug.Expect(t)
	if stallsThroughSpotChecks(t) {
		openbug.Shown(t, "dave's device finishes nothing, and blames honest servers")
	}
}

func TestADeviceThatItsSpotChecksHaveStalledGoesOn(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("a stall takes a minute to begin")
	}
	t.Log("dave has stalled:", stallsThroughSpotChecks(t))
}

// stallsThroughSpotChecks reports whether Dave does. On 2 Mbit/s, one of Mallory's epochs takes longer to arrive than a spot check may
// last: see journal/bugs/a-user-can-stall-a-device-through-its-spot-checks.md. He must hold nobody up, and go on once his link allows.
func stallsThroughSpotChecks(t *testing.T) bool {
	c := inproc.Start(t, 1, "alice", "bob", "carol", "dave", "mallory")
	mallory := c.Client("mallory")
	checks := largeWitness(t, mallory)
	ctx, stop := context.WithCancel(within(t, 3*time.Minute))
	defer stop()
	link := &slowLink{bytesPerSecond: 250_000}
	logger := slog.New(slog.NewTextHandler(stallWatcher(stop), nil))
	dave, err := client.Open(ctx, client.Options{Home: c.Home("dave"), Dial: link.dial, Logger: logger})
	must(t, "dave starts", err)
	defer dave.Close(within(t, 0))

	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	devices := map[string]*client.Client{"alice": c.Client("alice"), "bob": c.Client("bob"), "carol": c.Client("carol"), "dave": dave}
	for name, device := range devices {
		running.Go(func() { keepSaving(ctx, t, device, "/"+name) })
	}
	for pace := time.Tick(20 * time.Millisecond); dave.Status().SpotChance == 0 && ctx.Err() == nil; {
		<-pace
	}
	attack(ctx, &running, mallory, checks)
	<-ctx.Done()
	running.Wait()
	_, err = c.Client("alice").WriteFile(within(t, patience), "/last", []byte("last"))
	must(t, "alice saves while dave is stalled", err)
	link.widen()
	wantToCatchUp(t, dave)
	return ctx.Err() == context.Canceled
}
