package cluster_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/device/inquiry"
	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
)

func TestALeaderThatIsNotHeardIsReplaced(t *testing.T) {
	for name, cut := range map[string]func(*cluster.Cluster, []int, []int) error{
		"both ways": (*cluster.Cluster).Partition, "one way": (*cluster.Cluster).Silence,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Up(t, cluster.Options{})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			old, err := c.Leader(ctx)
			must(err)
			must(cut(c, []int{old}, []int{(old + 1) % 3, (old + 2) % 3}))
			for leader := old; leader == old; time.Sleep(20 * time.Millisecond) {
				leader, err = c.Leader(ctx)
				must(cmp.Or(err, ctx.Err()))
			}
			_, err = inquiry.AskNode(ctx, c.Addr(old)) // clients still reach it
			must(err)
			must(c.Heal(ctx))
			must(c.Wait(ctx))
		})
	}
}
