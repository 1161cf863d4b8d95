//go:build linux

package mount_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
)

// pkill -9 -f forkguard would end it with the mount, whose threads could then hang for good.
func TestTheWatchdogDoesNotGoByTheProgramsName(t *testing.T) {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"))
	run(t, "/", clustertest.Build(t)+" --home "+c.Home("alice")+" put /etc/passwd /f") // The mount opens that for the command.
	lists := fmt.Sprintf("/proc/%d/task/*/children", m.Process.Pid)
	if _, err := os.Stat(fmt.Sprintf("/proc/%d/task/%[1]d/children", m.Process.Pid)); err != nil || os.Geteuid() != 0 {
		t.Skip("the watchdog may be missing, or cannot be found")
	}
	var line []byte
	await(t, "the watchdog to start", func() bool {
		files, _ := filepath.Glob(lists)
		for _, file := range files {
			child, _ := os.ReadFile(file)
			line, _ = os.ReadFile("/proc/" + strings.TrimSpace(string(child)) + "/cmdline")
			if strings.HasPrefix(string(line), "fuse-watchdog") {
				return true
			}
		}
		return false
	})
	if strings.Contains(string(line), "forkguard") {
		t.Errorf("its command line is %q", line)
	}
}
