package campaign

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
	"forkguard.dev/forkguard/internal/lab/harm"
	"forkguard.dev/forkguard/internal/lab/history"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func options(t *testing.T) Options {
	if testing.Short() {
		t.Skip("it runs clusters of processes")
	}
	return Options{
		Dir: t.TempDir(), Binary: clustertest.Build(t), Seed: 1, Only: regexp.MustCompile(""), Clusters: 2,
		Logger: slog.New(slog.DiscardHandler),
	}
}

func TestShortCampaign(t *testing.T) {
	skip.Slow(t)
	o := options(t)
	o.Faults, o.Attacks, o.Crowd, o.CrowdTime = 10, 6, 20, time.Second
	report := Run(t.Context(), o)
	var text bytes.Buffer
	if report.Print(&text); len(report.Failures) > 0 {
		t.Fatal(&text)
	}
	t.Log(&text)
}

func TestRecoveryAfterRandomHistories(t *testing.T) {
	skip.Slow(t)
	o := options(t)
	o.Rollbacks = 8
	report := Run(t.Context(), o)
	var text bytes.Buffer
	if report.Print(&text); len(report.Failures) > 0 {
		t.Fatal(&text)
	}
}

// Putting old disks back on all nodes is a fault that no cluster survives.
func TestCatchesLostSaves(t *testing.T) {
	skip.Slow(t)
	o := options(t)
	rollBack := fault{name: "roll-back", strike: func(t *trial) (err error) {
		var restores []func() error
		for _, n := range t.cluster.Members() {
			restore, err := t.backUp(n)
			if err != nil {
				return err
			}
			restores = append(restores, restore)
		}
		err = t.killAll()
		for _, restore := range restores {
			err = errors.Join(err, restore())
		}
		return err
	}}
	report := runTrial(t.Context(), &o, filepath.Join(o.Dir, "c"), 1, 3, []fault{rollBack})
	if got := strings.Join(report.Failures, "\n"); !strings.Contains(got, string(history.FalseAlarm)) {
		t.Errorf("got %q", got)
	}
}

func TestIdleRunsFail(t *testing.T) {
	skip.Slow(t)
	report := newReport()
	if report.judge(t.TempDir(), new(history.Log), nil); len(report.Failures) == 0 {
		t.Error("a run with no traffic passed")
	}
	r := &run{Options: &Options{Clusters: 1, Logger: slog.New(slog.DiscardHandler)}, report: newReport()}
	r.inRounds(t.Context(), "faults", 1, 1, r.report.Faults, func(int, int) func(string) *Report {
		return func(string) *Report { return newReport() }
	})
	if len(r.report.Failures) == 0 {
		t.Error("a run with no fault passed")
	}
}

func TestDiskLosesPowerAndFillsUp(t *testing.T) {
	skip.Slow(t)
	dir := filepath.Join(t.TempDir(), "disk")
	with := &trial{Options: &Options{Mount: true}, disks: map[string]*harm.Disk{}}
	if err := with.addDisk(dir); err != nil {
		t.Skipf("cannot mount: %v", err)
	}
	d := with.disks[dir]
	defer d.Unmount()
	write := func(name string) error { return os.WriteFile(filepath.Join(dir, name), make([]byte, 1<<20), 0o600) }
	size := func(name string) int {
		data, _ := os.ReadFile(filepath.Join(dir, name))
		return len(data)
	}
	if err := errors.Join(write("synced"), harm.Flush(dir), write("unsynced"), d.LosePower()); err != nil {
		t.Fatal(err)
	}
	if size("synced") == 0 || size("unsynced") != 0 {
		t.Errorf("the synced file has %d bytes, and the other %d", size("synced"), size("unsynced"))
	}
	if err := errors.Join(d.Fill(0), write("more")); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("writing to a full disk: %v", err)
	}
}

func TestTheObjectStoreFails(t *testing.T) {
	o := options(t)
	// For this switch, see onS3 in internal/server/blocks/s3_test.go.
	if o.S3, o.BreakS3 = os.Getenv("FORKGUARD_TEST_S3"), true; o.S3 == "" {
		skip.Loudly(t, "S3", "there is no store. Run: .ci/ceph go test ./internal/lab/campaign -run ObjectStore")
	}
	report := runTrial(t.Context(), &o, filepath.Join(o.Dir, "c"), 1, 3, storeFaults)
	var text bytes.Buffer
	if report.Print(&text); len(report.Failures) > 0 || struck(report.Faults) != len(storeFaults) {
		t.Fatal(&text)
	}
	t.Log(&text)
}
