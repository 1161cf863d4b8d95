//go:build linux

package mount_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// pkill -9 -f forkguard would end it with the mount, whose threads could then hang for good.
func TestTheWatchdogDoesNotGoByTheProgramsName(t *testing.T) {
	c := startProcesses(t, 1)
	m := startMount(t, c.Home("alice"))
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
			if strings.HasPrefix(string(line), "/bin/sh") {
				return true
			}
		}
		return false
	})
	if strings.Contains(string(line), "forkguard") {
		t.Errorf("its command line is %q", line)
	}
}
