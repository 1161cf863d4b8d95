// Package clustertest gives tests the forkguard program, and clusters of it.
package clustertest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/cluster"
)

// built is a path in Go's build cache, so nothing is left to clean up and
// packages that are tested together share one build.
var built = sync.OnceValues(func() (string, error) {
	// CI sets this, since its hundreds of processes would each spend seconds to find the build up to date.
	if path := os.Getenv("FORKGUARD_TEST_PROGRAM"); path != "" {
		return path, nil
	}
	// One build at a time, or a second could still be writing the file that the
	// first has begun to run.
	lock, err := os.Open(os.TempDir())
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	cmd := exec.Command("go", "tool", "-n", "forkguard.dev/forkguard/cmd/forkguard")
	cmd.Stderr = os.Stderr
	path, err := cmd.Output()
	return strings.TrimSpace(string(path)), err
})

// Build returns the path of a forkguard program made from the current source.
func Build(t testing.TB) string {
	t.Helper()
	path, err := built()
	if err != nil {
		t.Fatalf("building forkguard: %v", err)
	}
	return path
}

// Up starts a cluster that ends with the test, and shows its logs if the test
// fails. It fills in o.Dir and o.Binary.
func Up(t testing.TB, o cluster.Options) *cluster.Cluster {
	t.Helper()
	o.Dir, o.Binary, o.Temporary = filepath.Join(t.TempDir(), "cluster"), Build(t), true
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c, err := cluster.Up(ctx, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Down(); err != nil {
			t.Error(err)
		}
		for n := 0; n < c.Nodes() && t.Failed(); n++ {
			log, _ := os.ReadFile(c.NodePath(n, "log"))
			t.Logf("the end of node %d's log:\n%s", n, log[max(0, len(log)-4000):])
		}
	})
	return c
}
