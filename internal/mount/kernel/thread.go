//go:build linux

package kernel

import (
	"fmt"
	"os"
	"strings"
)

// A Thread is the one that a request came from.
type Thread uint32

// Status returns the fields of /proc/PID/status, which anyone may read, or nil.
func (t Thread) Status() map[string]string {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", t))
	if err != nil {
		return nil
	}
	fields := map[string]string{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(line, ":")
		fields[name] = strings.TrimSpace(value)
	}
	return fields
}
