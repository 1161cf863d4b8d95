//go:build linux

package kernel

import (
	"strings"
	"testing"
)

func TestMissingHelperNamesItsPackage(t *testing.T) {
	t.Setenv("PATH", "")
	if _, err := attachWithHelper(t.TempDir(), nil); err == nil || !strings.Contains(err.Error(), "fuse3") {
		t.Fatal(err)
	}
}
