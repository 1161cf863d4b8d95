package trail

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestOnlySoManyTrailsHoldADescriptor(t *testing.T) {
	var last *walker
	for range maxOpenTrails + 10 {
		last = newWalker(t)
		last.walk(10)
	}
	open := 0
	for _, link := range fx.Must(filepath.Glob("/proc/self/fd/*")) {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, filepath.Dir(last.trail.Dir)) {
			open++
		}
	}
	if open > maxOpenTrails {
		t.Errorf("%d files are open", open)
	}
	early := last.walk(10)
	last.walk(2000)
	if !last.shows(early) {
		t.Error("a trail that holds none has a hole")
	}
}
