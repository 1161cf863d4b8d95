package client_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestARevocationWaitsForNoWritersTurn(t *testing.T) {
	faketime.Test(t, testARevocationWaitsForNoWritersTurn)
}

func testARevocationWaitsForNoWritersTurn(t *testing.T) {
	faketime.Parallel(t)
	cluster := inproc.Start(t, 1, "alice", "mallory")
	alice := as(t, cluster, "alice")
	alice.apply(client.Mkdir("/keys", none))
	alice.ok(alice.rule("/keys", nil, who("alice", "mallory"), true))
	alice.apply(alice.file("/keys/f", "x"))
	began := alice.Status().Head.Size
	cluster.Squat("mallory")
	alice.ok(alice.Revoke(alice.ctx, "mallory"))
	if epochs := must(alice.FreshPolicy(alice.ctx)).LastAmendedIn() - began; epochs >= format.MaxReservationEpochs {
		t.Errorf("it applied only after %d epochs, when the turn had lapsed", epochs)
	}
}

// crowdIn makes a protected directory, and returns so many of its writers.
func crowdIn(t *testing.T, dir string, writers int) (crowd []user) {
	names := []string{"alice"}
	for i := range writers {
		names = append(names, fmt.Sprint("writer", i))
	}
	cluster := inproc.Start(t, 1, names...)
	alice := as(t, cluster, "alice")
	alice.apply(client.Mkdir(dir, none))
	alice.ok(alice.rule(dir, nil, who(client.Everyone), true))
	for _, name := range names[1:] {
		writer := as(t, cluster, name)
		writer.stat(dir)
		crowd = append(crowd, writer)
	}
	return crowd
}

// Only the order in the history counts, so a slow machine changes nothing: once a device
// has joined the queue, each other one can be ahead of it once.
func TestWritersOfAProtectedDirectoryTakeTurns(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("is about sizes, and takes half a minute of CPU under the race detector")
	}
	t.Parallel()
	const writers, saves = 16, 96
	crowd := crowdIn(t, "/p", writers)
	var done atomic.Int64
	var running sync.WaitGroup
	for n, writer := range crowd {
		running.Go(func() {
			for i := 0; done.Add(1) <= saves; i++ {
				must(writer.WriteFile(writer.ctx, fmt.Sprint("/p/", n, "-", i), nil))
			}
		})
	}
	running.Wait()

	overtaken := map[format.DeviceID]int{} // of those who have joined the queue
	joins := 0
	for _, n := range must(crowd[0].Records(crowd[0].ctx)) {
		s := &n.Structure
		a := s.Update.Reserve
		switch {
		case n.Result.Status != format.OK:
		case a != nil && a.Move == format.JoinQueue:
			overtaken[s.Device] = 0
			joins++
		case a != nil && a.Move == 0:
			if overtaken[s.Device] >= writers {
				t.Errorf("device %d waited for %d other turns", s.Device, overtaken[s.Device])
			}
			delete(overtaken, s.Device)
			for waiter := range overtaken {
				overtaken[waiter]++
			}
		}
	}
	if joins == 0 {
		t.Error("the writers only raced")
	}
}

// All but one are refused while they wait. Their places must not hold up the next writer.
func TestAWriterWhoIsRefusedLeavesTheQueue(t *testing.T) {
	faketime.Test(t, testAWriterWhoIsRefusedLeavesTheQueue)
}

func testAWriterWhoIsRefusedLeavesTheQueue(t *testing.T) {
	faketime.Parallel(t)
	crowd := crowdIn(t, "/p", 8)
	for round := range 5 {
		var running sync.WaitGroup
		for n, writer := range crowd {
			running.Go(func() {
				must(writer.WriteFile(writer.ctx, fmt.Sprint("/p/", n), nil))
				writer.try(client.Rename("/p/0", fmt.Sprint("/p/won", round)))
			})
		}
		running.Wait()
	}
	waiting := map[format.DeviceID]bool{}
	for _, n := range must(crowd[0].Records(crowd[0].ctx)) {
		if a := n.Structure.Update.Reserve; a != nil && n.Result.Status == format.OK {
			waiting[n.Structure.Device] = a.Move == format.JoinQueue
		}
	}
	for device, isWaiting := range waiting {
		if isWaiting {
			t.Errorf("device %d has kept its place", device)
		}
	}
}
