package client_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// BenchmarkJobs runs jobs from empty homes, ten at a time. Each reads a file and saves one, and every tenth then ends without a word.
func BenchmarkJobs(b *testing.B) {
	cluster, ctx, dir := inproc.Start(b, 3), b.Context(), b.TempDir()
	if _, err := cluster.Client("alice").WriteFile(ctx, "/input", []byte("source")); err != nil {
		b.Fatal(err)
	}
	token, _, err := cluster.Client("bob").CreateToken(ctx, client.TokenSpec{Dirs: []string{"/"}, TTL: time.Hour})
	if err != nil {
		b.Fatal(err)
	}
	starts, ends := make([]time.Duration, b.N), make([]time.Duration, b.N)
	var workers sync.WaitGroup
	b.ResetTimer()
	for first := range 10 {
		workers.Go(func() {
			for i := first; i < b.N; i += 10 {
				var err error
				starts[i], ends[i], err = timeJob(ctx, filepath.Join(dir, fmt.Sprint(i)), token, i/10%10 == 9)
				if err != nil {
					b.Error(err)
				}
			}
		})
	}
	workers.Wait()
	b.StopTimer()
	for name, times := range map[string][]time.Duration{"first-read": starts, "close": ends} {
		slices.Sort(times)
		b.ReportMetric(times[b.N/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(times[b.N*99/100].Seconds()*1000, name+"-p99-ms")
	}
	tip, slots := cluster.Frontend(0).Ledger.Tip(), 0.0
	for slot := format.FirstJob; slot.IsJob(); slot++ {
		slots += float64(min(tip.Counter(slot), 1))
	}
	b.ReportMetric(slots, "slots")
	b.ReportMetric(float64(len(codec.Encode(&tip.State.Tally))), "tally-bytes")
}

func timeJob(ctx context.Context, dir, token string, isKilled bool) (firstRead, closing time.Duration, err error) {
	defer os.RemoveAll(dir)
	ctx, kill := context.WithTimeout(ctx, 20*time.Second)
	defer kill()
	began := time.Now()
	home, err := client.NewJob(dir, token, "")
	if err != nil {
		return 0, 0, err
	}
	c, err := client.Open(ctx, client.Options{Home: home, NoLeases: true})
	if err != nil {
		return 0, 0, err
	}
	data, _, err := c.ReadFile(ctx, "/input")
	firstRead = time.Since(began)
	if err == nil && string(data) != "source" {
		err = fmt.Errorf("the job has read %q", data)
	}
	if err == nil {
		_, err = c.WriteFile(ctx, "/output", data)
	}
	if isKilled || err != nil {
		kill()
		c.Close(ctx)
		return firstRead, 0, err
	}
	began = time.Now()
	err = c.Close(ctx)
	return firstRead, time.Since(began), err
}
