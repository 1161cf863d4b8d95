package census_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func TestOnlyAnAdministratorHasTheBlocksCounted(t *testing.T) {
	faketime.Test(t, testOnlyAnAdministratorHasTheBlocksCounted)
}

func testOnlyAnAdministratorHasTheBlocksCounted(t *testing.T) {
	faketime.Parallel(t)
	c, ctx := inproc.Start(t, 1), patient(t)
	if _, err := c.Client("bob").CountBlocks(ctx); !errors.Is(err, client.ErrPermission) {
		t.Errorf("got %v", err)
	}
}

// The node is up, and holds nothing, so it is drained at once. But its real disk was only not mounted.
func TestANodeOnTheWrongDiskIsNotRemovedWithTheOnlyCopiesOfOldVersions(t *testing.T) {
	faketime.Test(t, testANodeOnTheWrongDiskIsNotRemovedWithTheOnlyCopiesOfOldVersions)
}

func testANodeOnTheWrongDiskIsNotRemovedWithTheOnlyCopiesOfOldVersions(t *testing.T) {
	faketime.Parallel(t)
	c, ctx := inproc.Start(t, 1, "alice"), patient(t)
	alice := c.Client("alice")
	for _, size := range []int{100 << 10, 9 << 20} {
		fixture.Must(alice.WriteFile(ctx, "/f", noise(size)))
	}
	old := fixture.Must(alice.Stat(ctx, "/f"))
	c.Stop(0)
	disk := filepath.Join(c.NodeDir(0), "data", "blocks")
	ok(t, os.Rename(disk, disk+".away"))
	c.Restart(0)
	fixture.Must(alice.WriteFile(ctx, "/f", noise(100<<10)))
	c.AddNode()

	refusal, refused := errors.AsType[*client.NotRemovedError](alice.RemoveNode(ctx, client.Removal{Node: 0}))
	if !refused || refusal.Count == nil {
		t.Fatalf("the removal gave %v", refusal)
	}
	count := refusal.Count
	if count.LostVersions != 2 || !count.IsLost(old) || count.IsLost(fixture.Must(alice.Stat(ctx, "/f"))) {
		t.Errorf("the count is %+v", count)
	}
	ok(t, alice.RemoveNode(ctx, client.Removal{Node: 0, AcceptLost: count.Lost}))
}

func TestUpdatesThatMayRelyOnADeadNodeAreFencedBeforeItIsRemoved(t *testing.T) {
	faketime.Test(t, testUpdatesThatMayRelyOnADeadNodeAreFencedBeforeItIsRemoved)
}

func testUpdatesThatMayRelyOnADeadNodeAreFencedBeforeItIsRemoved(t *testing.T) {
	faketime.Parallel(t)
	c, ctx := inproc.Start(t, 3, "alice"), patient(t)
	alice := c.Client("alice")
	fixture.Must(alice.WriteFile(ctx, "/f", noise(5<<20)))
	c.Stop(2)
	ok(t, alice.SetNodeState(ctx, 2, client.Draining))
	drained := alice.Status().Head.Size
	ok(t, alice.RemoveNode(ctx, client.Removal{Node: 2}))
	if fence := c.Limits(0).SweepFence; fence < drained {
		t.Errorf("an update whose blocks were checked at %d, before the drain at %d, could still be ordered", fence, drained)
	}
}

func TestVersionsThatExpireDuringACountAreNotLost(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	c, ctx := inproc.Start(t, 3), patient(t)
	alice := c.Client("alice")
	ok(t, alice.SetRetention(ctx, time.Second))
	writing, stop := context.WithCancel(ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for _, user := range []string{"bob", "carol"} {
		writer := c.Client(user)
		writers.Go(func() {
			for i := 0; writing.Err() == nil; i++ {
				writer.WriteFile(writing, fmt.Sprint("/", user, i%5), noise([]int{100, 70 << 10, 70 << 10, 1500 << 10}[i%4]))
			}
		})
	}
	for counts := 0; counts < 20 || c.Stats(0).Blocks.Swept < 500; counts++ {
		if count := fixture.Must(alice.CountBlocks(ctx)); count.Lost > 0 {
			t.Fatalf("the count is %+v", count)
		}
	}
}
