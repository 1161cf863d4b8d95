//go:build linux

package kernel

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"
)

func BenchmarkCoveredPaths(b *testing.B) {
	for _, namespaces := range []int{0, 20, 200} {
		b.Run(fmt.Sprint(namespaces, " more namespaces"), func(b *testing.B) {
			r := mountRecorder(b)
			for range namespaces {
				container := exec.CommandContext(b.Context(), "sleep", "600")
				container.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
				if err := container.Start(); err != nil {
					b.Fatal(err)
				}
				b.Cleanup(func() { container.Wait() })
			}
			for b.Loop() {
				if _, err := r.conn.CoveredPaths(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(r.conn.otherMounts.Load().(mountDevices))), "mounts")
		})
	}
}
