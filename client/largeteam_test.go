//go:build unix

package client_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestAnAmendmentDoesNotRewriteALargePolicy(t *testing.T) {
	faketime.Test(t, testAnAmendmentDoesNotRewriteALargePolicy)
}

func testAnAmendmentDoesNotRewriteALargePolicy(t *testing.T) {
	cluster, ctx := inproc.Start(t, 1), t.Context()
	alice := cluster.Client("alice")
	users := len(must(alice.Policy(ctx)).Users)
	// Bob learns of each amendment in a run of his own.
	policyFilesAfter := func(extras int) []string {
		check(alice.EnrolExtras(ctx, extras))
		users += extras
		if got := len(must(cluster.Client("bob").Policy(ctx)).Users); got != users {
			t.Fatalf("bob knows %d users, not %d", got, users)
		}
		cluster.CloseClient("bob")
		var files []string
		check(filepath.WalkDir(cluster.Home("bob"), func(path string, _ os.DirEntry, err error) error {
			if must(filepath.Match("policy-*", filepath.Base(path))) {
				files = append(files, path)
			}
			return err
		}))
		if len(files) != 1 {
			t.Fatalf("bob has the files %v", files)
		}
		return files
	}
	first := policyFilesAfter(2000)
	for range 20 {
		if now := policyFilesAfter(1); !slices.Equal(now, first) {
			t.Fatal("one more user had the policy written again")
		}
	}
	if slices.Equal(policyFilesAfter(200), first) {
		t.Fatal("the journal takes amendments without end")
	}
	policyFilesAfter(1)
	policyFilesAfter(1)
}

var teamAmendments = flag.Int("amendments", 2500, "by how many amendments BenchmarkFirstRead enrols its team")

// BenchmarkFirstRead has 25,000 devices enrolled. Its CPU is that of the client and the node together.
func BenchmarkFirstRead(b *testing.B) {
	const team, rounds = 25_000, 10
	cluster, ctx := inproc.Start(b, 1), b.Context()
	alice := cluster.Client("alice")
	for range *teamAmendments {
		check(alice.EnrolExtras(ctx, team / *teamAmendments))
	}
	var newcomers []string
	for i := range rounds {
		newcomers = append(newcomers, fmt.Sprint("newcomer", i))
	}
	cluster.Enrol(newcomers...)
	token, _, err := alice.CreateToken(ctx, client.TokenSpec{Dirs: []string{"/"}, TTL: time.Hour, Confirm: client.ConfirmBySeal})
	check(err)
	homes := map[string]func(round int) string{
		"newcomer": func(round int) string { return cluster.Home(newcomers[round]) },
		"job":      func(int) string { return must(client.NewJob(filepath.Join(b.TempDir(), "job"), token, "")) },
	}
	for kind, home := range homes {
		var waits, cpu []time.Duration
		for round := range rounds {
			for _, voucher := range []string{"bob", "alice", "bob"} {
				must(cluster.Client(voucher).WriteFile(ctx, "/file", []byte("text")))
			}
			dir := home(round)
			began, used := time.Now(), cpuSoFar()
			c := must(client.Open(ctx, client.Options{Home: dir}))
			if data, _, err := c.ReadFile(ctx, "/file"); string(data) != "text" {
				b.Fatalf("read %q, %v", data, err)
			}
			waits = append(waits, time.Since(began))
			cpu = append(cpu, cpuSoFar()-used)
			check(c.Close(ctx))
		}
		slices.Sort(waits)
		slices.Sort(cpu)
		b.ReportMetric(waits[rounds/2].Seconds()*1000, kind+"-median-ms")
		b.ReportMetric(waits[rounds-1].Seconds()*1000, kind+"-worst-ms")
		b.ReportMetric(cpu[rounds/2].Seconds()*1000, kind+"-cpu-ms")
	}
}

func cpuSoFar() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
