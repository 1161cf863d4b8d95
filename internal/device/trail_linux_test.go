package device

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestATrailHoldsNoDescriptor(t *testing.T) {
	w := newWalker(t)
	w.walk(10)
	for _, link := range fx.Must(filepath.Glob("/proc/self/fd/*")) {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, w.config.Dir) {
			t.Errorf("%s is open", target)
		}
	}
}
