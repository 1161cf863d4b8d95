//go:build linux

package holders

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/sys/proc"
)

// HasOwn reports whether a mount of this process has granted a lock that was not released.
func HasOwn(home string) bool {
	entries, _ := os.ReadDir(filepath.Join(home, holdersDir)) // Mostly there is no such folder.
	own := fmt.Sprint(proc.Self().ID, "-", proc.Self().Started, "-")
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return strings.HasPrefix(entry.Name(), own) })
}
