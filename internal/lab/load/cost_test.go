package load

import (
	"context"
	"io"
	"io/fs"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/load/check"
	"forkguard.dev/forkguard/internal/lab/load/target"
	"forkguard.dev/forkguard/internal/lab/load/team"
	"forkguard.dev/forkguard/internal/lab/trace"
)

// A void is a system that takes no time, and in which nothing exists.
type void struct{ *memory }

func (v void) Connect(_ context.Context, places []target.Place) ([]target.Client, error) {
	return slices.Repeat([]target.Client{v}, len(places)), nil
}
func (void) Plant(context.Context, []target.Seed) error        { return nil }
func (void) Read(context.Context, string, io.Writer) error     { return fs.ErrNotExist }
func (void) Stat(context.Context, string) (int64, error)       { return 0, nil }
func (void) List(context.Context, string, *check.Record) error { return nil }

// BenchmarkOwnCost shows what the tool adds to the figures of the peak.
func BenchmarkOwnCost(b *testing.B) {
	src, _ := trace.Generate(trace.Recipe{Profile: "peak", Users: 1000, Files: 1_000_000, Scales: []float64{1}, Duration: 10 * time.Second, MaxBytes: 2e9})
	for b.Loop() {
		plan, _ := NewPlan(src, team.Alone(), "")
		r, err := plan.Run(b.Context(), options(void{newMemory("")}))
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(r.ClientCPU, "cpu-µs/op")
		b.ReportMetric(r.Read.P50, "p50-ms")
		b.ReportMetric(r.Read.P99, "p99-ms")
	}
}
