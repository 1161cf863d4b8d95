package transfer

import (
	"bytes"
	"go/build"
	"os"
	"testing"
)

func TestOnlyLinuxIsAskedForHoles(t *testing.T) {
	for system, want := range map[string]bool{"linux": true, "darwin": false, "windows": false} {
		target := build.Default
		target.GOOS = system
		built, err := target.ImportDir(".", 0)
		must(t, err)
		asks := false
		for _, name := range built.GoFiles {
			text, err := os.ReadFile(name)
			must(t, err)
			asks = asks || bytes.Contains(text, []byte(".SEEK_DATA"))
		}
		if asks != want {
			t.Errorf("whether %s is asked for holes: %v", system, asks)
		}
	}
}
