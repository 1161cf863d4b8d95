package abuse_test

import (
	"context"
	"fmt"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/abuse"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// patience is how long an honest call may take, on a busy machine.
const patience = 20 * time.Second

// mostMB is the memory that one user may hold, and strangersMB that which all strangers may.
const mostMB, strangersMB = 400, 80

func within(t testing.TB, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func must(t testing.TB, what string, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%s: %v", what, err)
	}
}

func nodesOf(c *inproc.Cluster) []format.Node {
	_, nodes := fx.Must(home.Dir(c.Home("bob")).Settings()).Pinned()
	return nodes
}

// liveMB returns the memory in use, by the node and its attacker together.
func liveMB() int {
	runtime.GC()
	runtime.GC() // for what pools hold
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64() >> 20)
}

// work saves and reads a small and a large file, and returns the longest wait.
func work(t testing.TB, c *inproc.Cluster) (longest time.Duration) {
	t.Helper()
	for _, size := range []int{10, 200_000} {
		began := time.Now()
		data := fmt.Appendf(make([]byte, size), "%v", began)
		_, err := c.Client("bob").WriteFile(within(t, patience), "/plan", data)
		must(t, "bob saves", err)
		view, err := c.Client("carol").View(within(t, patience))
		must(t, "carol reads", err)
		_, _, err = view.ReadFile(within(t, patience), "/plan")
		must(t, "carol reads the past", err)
		longest = max(longest, time.Since(began))
	}
	_, err := c.Client("carol").Note(within(t, patience))
	must(t, "carol seals", err)
	return longest
}

// endure has honest users work through an attack on the only node, and then calls
// last while the attack's connections are open. It fails if the attack holds more than some megabytes.
func endure(t *testing.T, c *inproc.Cluster, a abuse.Attack, limitMB int, last func()) {
	work(t, c)
	before, node := liveMB(), nodesOf(c)[0]
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	a.Strike(ctx, node)
	longest := work(t, c)
	grown := 0
	for range 5 {
		grown = max(grown, liveMB()-before)
		longest = max(longest, work(t, c))
	}
	t.Logf("%d MB more, and a save and a read took up to %v", grown, longest.Round(time.Millisecond))
	if grown > limitMB {
		t.Errorf("the attack holds %d MB", grown)
	}
	last()
}

func TestAHostileUserStopsNobodyAndIsRevoked(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("it sends gigabytes")
	}
	for i, a := range new(abuse.User).Attacks() {
		t.Run(a.Name, func(t *testing.T) {
			c := inproc.Start(t, 1, "alice", "bob", "carol", "mallory")
			mallory, err := abuse.NewUser(within(t, time.Minute), c.Home("mallory"))
			must(t, "mallory prepares", err)
			defer mallory.Close()
			endure(t, c, mallory.Attacks()[i], mostMB, func() {
				ctx, stop := context.WithCancel(t.Context())
				var attacking sync.WaitGroup
				defer attacking.Wait()
				defer stop()
				node := nodesOf(c)[0]
				attacking.Go(func() { mallory.Attacks()[i].Repeat(ctx, node) })
				must(t, "alice revokes", c.Client("alice").Revoke(within(t, patience), "mallory"))
			})
			c.Restart(0)
			work(t, c)
			for _, name := range []string{"bob", "carol"} {
				if status := c.Client(name).Status(); status.Alarm != nil || status.BadAnswers > 0 {
					t.Errorf("%s blames the servers: %+v", name, status)
				}
			}
		})
	}
}

func TestAStrangerStopsNobody(t *testing.T) {
	skip.Slow(t)
	for i, a := range abuse.StrangerAttacks {
		t.Run(a.Name, func(t *testing.T) {
			c := inproc.Start(t, 1)
			endure(t, c, a, strangersMB, func() {
				defer repeatElsewhere(t, i, nodesOf(c)[0])()
				c.Enrol("dave")
				_, err := c.Client("dave").Apply(within(t, patience), client.Mkdir("/dave", client.Attr{}))
				must(t, "a newcomer saves", err)
			})
		})
	}
}
