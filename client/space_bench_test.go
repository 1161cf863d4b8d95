package client_test

import (
	"fmt"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// BenchmarkSpace times each step once, on 100,000 files in 1,000 directories. Run it with -benchtime 1x.
func BenchmarkSpace(b *testing.B) {
	c, ctx := inproc.Start(b, 3).Client("alice"), b.Context()
	step := func(name string, do func() error) {
		began := time.Now()
		if err := do(); err != nil {
			b.Fatal(name, ": ", err)
		}
		b.ReportMetric(time.Since(began).Seconds(), name+"-s")
	}
	fx.Must(c.Apply(ctx, client.Mkdir("/q", none), client.Mkdir("/q/tree", none)))
	for d := range 1000 {
		changes := []client.Change{client.Mkdir(fmt.Sprint("/q/tree/", d), none)}
		for f := range 100 {
			changes = append(changes, client.Write(fmt.Sprint("/q/tree/", d, "/", f), nil, none))
		}
		fx.Must(c.Apply(ctx, changes...))
	}
	fx.Must(c.WriteFile(ctx, "/leak", []byte("secret")))
	step("du", func() error {
		if usage, err := c.Usage(ctx, "/q"); usage.Files != 101_001 {
			return fmt.Errorf("%d files, %v", usage.Files, err)
		}
		return nil
	})
	step("set", func() error { return c.SetQuotas(ctx, client.Usage{Bytes: 1 << 30}, "/q") })
	step("plan-purge", func() error {
		_, err := c.PlanPurge(ctx, "/leak")
		return err
	})
	step("remove", func() error { return c.ApplyInParts(ctx, client.RemoveAll("/q/tree")) })
	if left := *fx.Must(c.Quotas(ctx))[0].Used; left != (client.Usage{}) {
		b.Fatalf("the empty directory uses %+v", left)
	}
}
