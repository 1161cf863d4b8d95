// Package writeback saves the changes that a mount has deferred under an exclusive lease, and keeps in the home those that cannot be.
//
//   - A change is in the log before its call returns, and leaves it only once it is saved or kept.
//   - Changes are saved in order, and the other updates of the client go behind them.
//   - A loss is remembered until all whom it concerns have heard of it.
package writeback

import (
	"os"
	"path/filepath"
)

// unsavedDir is the folder in the home that has deferred changes which were not saved.
const unsavedDir = "unsaved"

// Unsaved returns the folders in a home in which mounts have kept changes that
// they deferred and could not save. Each has a file that lists them.
func Unsaved(home string) []string {
	parent := filepath.Join(home, unsavedDir)
	entries, _ := os.ReadDir(parent) // Mostly there is no such folder.
	var dirs []string
	for _, entry := range entries {
		dirs = append(dirs, filepath.Join(parent, entry.Name()))
	}
	return dirs
}

const (
	deferLogName   = "deferred"
	deferLogHeader = "forkguard deferred changes 1\n"
)

// HasDeferred reports whether a mount has changes in a home's log that may not be saved yet.
func HasDeferred(home string) bool {
	info, err := os.Stat(filepath.Join(home, deferLogName))
	return err == nil && info.Size() > int64(len(deferLogHeader))
}
