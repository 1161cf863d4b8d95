// Package filelock has processes take turns by an open file. Closing the file, or dying, releases its lock.
package filelock

import (
	"errors"
	"os"
)

// ErrHeld means that another open file has the lock.
var ErrHeld = errors.New("another process holds the lock")

// Try takes the exclusive lock, or fails with ErrHeld.
func Try(f *os.File) error { return lock(f, exclusive|noWait) }

// Wait takes the exclusive lock, however long that takes.
func Wait(f *os.File) error { return lock(f, exclusive) }

// Share waits for a lock that keeps out only the exclusive one.
func Share(f *os.File) error { return lock(f, shared) }
