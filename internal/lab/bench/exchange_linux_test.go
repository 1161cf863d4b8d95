package bench

import (
	"fmt"
	"os"
	"runtime/metrics"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// BenchmarkExchange counts what one operation at a time costs a device. The nodes are other processes, so
// profiles show the device alone. No colleague is at work, so the device vouches for its own saves.
func BenchmarkExchange(b *testing.B) {
	users := make([]string, format.SmallTeam+1)
	for i := range users {
		users[i] = "user" + strconv.Itoa(i)
	}
	ctx := b.Context()
	up := fx.Must(cluster.Up(ctx, cluster.Options{Dir: b.TempDir() + "/cluster", Users: users, Binary: clustertest.Build(b), Temporary: true}))
	defer up.Down()
	c := fx.Must(client.Open(ctx, client.Options{Home: up.Home(users[1]), NoLeases: true}))
	defer c.Close(ctx)

	dir, data := "", make([]byte, 1024)
	for range 4 {
		for i := range 8 {
			fx.Must(c.Apply(ctx, client.Mkdir(fmt.Sprint(dir, "/directory", i), client.Attr{})))
		}
		dir += "/directory0"
	}
	path := dir + "/file.go"
	fx.Must(c.WriteFile(ctx, path, data))

	b.Run("stat", func(b *testing.B) { countCosts(b, c, func() { fx.Must(c.Stat(ctx, path)) }) })
	b.Run("read", func(b *testing.B) {
		countCosts(b, c, func() {
			data, _, err := c.ReadFile(ctx, path)
			fx.Must(data, err)
		})
	})
	b.Run("save", func(b *testing.B) { countCosts(b, c, func() { fx.Must(c.WriteFile(ctx, path, data)) }) })
}

func countCosts(b *testing.B, c *client.Client, operation func()) {
	b.ReportAllocs()
	waits := make([]time.Duration, 0, 1<<16)
	before := costsSoFar(c)
	for b.Loop() {
		began := time.Now()
		operation()
		waits = append(waits, time.Since(began))
	}
	for unit, count := range costsSoFar(c) {
		b.ReportMetric(float64(count-before[unit])/float64(b.N), unit+"/op")
	}
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "median-µs")
}

func costsSoFar(c *client.Client) map[string]int64 {
	var usage syscall.Rusage
	fx.Must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	var read, written, reads, writes int64
	fx.Must(fmt.Sscanf(string(fx.Must(os.ReadFile("/proc/self/io"))), "rchar: %d\nwchar: %d\nsyscr: %d\nsyscw: %d", &read, &written, &reads, &writes))
	goroutines := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(goroutines)
	made, checked := client.Signatures()
	sent, received, _ := c.Traffic()
	return map[string]int64{
		"cpu-µs":       (usage.Utime.Nano() + usage.Stime.Nano()) / 1000,
		"thread-wakes": usage.Nvcsw,
		"goroutines":   int64(goroutines[0].Value.Uint64()),
		"read-calls":   reads,
		"write-calls":  writes,
		"syncs":        int64(c.Stats().Syncs.Load()),
		"signed":       int64(made),
		"checked":      int64(checked),
		"network-B":    sent + received,
		"disk-B":       written - sent,
	}
}
