package bench

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
	"forkguard.dev/forkguard/internal/lab/load"
	"forkguard.dev/forkguard/internal/lab/load/loadtest"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/lab/trace"
)

// A short load on real processes, for right answers and with no limit on time.
func TestLoad(t *testing.T) {
	skip.Slow(t)
	c := Config{Nodes: 3, Binary: clustertest.Build(t), Work: t.TempDir(), Options: load.Options{
		Timeout: 2 * time.Minute, Progress: func(string, int, *atomic.Int64) func() { return func() {} },
	}}
	peak, err := trace.Generate(trace.Recipe{Profile: "peak", Users: 20, Files: 500, Scales: []float64{0.01}, Duration: 2 * time.Second, MaxBytes: 30e6})
	if err != nil {
		t.Fatal(err)
	}
	for name, src := range map[string]trace.Source{"peak": peak, "races": loadtest.Races{Lines: 1500, Gap: time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			r, err := c.Run(t.Context(), src)
			if err != nil {
				t.Fatal(err)
			}
			if !r.Clean() || r.Unchecked > 0 || r.Ops < 1000 || r.Inspected == 0 || r.OverheadPerOp <= 0 || r.OverheadPerSave <= 0 || r.WorkPerOp.RoundTrips <= 0 {
				t.Fatalf("%+v\n%s", r, strings.Join(r.Problems, "\n"))
			}
			saves := r.Save.Count + r.LargeSave.Count
			if r.ClientStages["save"].Mean <= 0 || r.ClientStages["save"].Count > saves || r.NodeStages["save_order"].Mean <= 0 {
				t.Errorf("the stages of %d saves are %v in clients, and %v in nodes", saves, r.ClientStages, r.NodeStages)
			}
		})
	}
}

func TestVouchersAreStruckOnAKeptTree(t *testing.T) {
	skip.Slow(t)
	work := t.TempDir()
	up, err := cluster.Up(t.Context(), cluster.Options{Dir: work + "/cluster", Nodes: 3, Users: []string{"admin"}, Binary: clustertest.Build(t), Temporary: true})
	if err != nil {
		t.Fatal(err)
	}
	defer up.Down()
	c := Config{Admin: up.Home("admin"), Keep: work + "/keep", Options: load.Options{
		Timeout: 2 * time.Minute, Progress: func(string, int, *atomic.Int64) func() { return func() {} },
	}}
	for seed, profile := range []string{"peak", "vouchers"} {
		src, _ := trace.Generate(trace.Recipe{Profile: profile, Seed: uint64(seed), TreeSeed: 1, Users: 20, Files: 500, Scales: []float64{0.01}, Duration: 2 * time.Second, MaxBytes: 3e6})
		r, err := c.Run(t.Context(), src)
		if err != nil || !r.Clean() || r.Unchecked > 0 || len(r.Faults) != 4*seed || (r.Files > 500) != (seed > 0) {
			t.Fatalf("%v, %+v", err, r)
		}
		t.Log(r.Faults)
	}
}

func TestSearchFindsTheEdgeToATenth(t *testing.T) {
	for _, edge := range []float64{0.07, 0.99, 1, 5.3} {
		found, _ := Search(1, 12, func(scale float64) (bool, error) { return scale <= edge, nil })
		if found > edge || found < edge/1.1 {
			t.Errorf("found %v for %v", found, edge)
		}
	}
	if found, _ := Search(1, 5, func(float64) (bool, error) { return false, nil }); found != 0 {
		t.Errorf("found %v where nothing is carried", found)
	}
}

func TestDelayIsAddedToEachRoundTrip(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go func() {
		if c, err := l.Accept(); err == nil {
			io.CopyN(c, c, 4)
			c.Close()
		}
	}()
	const delay = 50 * time.Millisecond
	c, err := Delayed(delay)(t.Context(), l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	start := time.Now()
	io.WriteString(c, "ping")
	if echo, _ := io.ReadAll(c); string(echo) != "ping" || time.Since(start) < delay {
		t.Fatalf("got %q after %v", echo, time.Since(start))
	}
}

func TestATreeIsLoadedWhereABatchIsTooMuchWork(t *testing.T) {
	skip.Slow(t)
	var tree strings.Builder
	dir := ""
	for range 60 {
		for sibling := range 16 {
			fmt.Fprintf(&tree, "%s/s%d/\n", dir, sibling)
		}
		dir += "/d"
	}
	for i := range 512 {
		fmt.Fprintf(&tree, "%s/f%d\t10\n", dir, i)
	}
	folder := t.TempDir()
	for name, text := range map[string]string{"tree.tsv": tree.String(), "ops.tsv": "0\t0\tlist\t" + dir + "\n"} {
		if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	c := Config{Nodes: 1, Binary: clustertest.Build(t), Work: t.TempDir(), Options: load.Options{
		Timeout: 2 * time.Minute, Progress: func(string, int, *atomic.Int64) func() { return func() {} },
	}}
	if r, err := c.Run(t.Context(), trace.Folder(folder)); err != nil || !r.Clean() || r.Files != 512 {
		t.Fatalf("%+v, %v", r, err)
	}
}
