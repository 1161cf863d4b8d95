//go:build !linux

package durable

import "os"

// SyncData forces a file to disk.
func SyncData(f *os.File) error { return f.Sync() }

// StartWriting does nothing here.
func StartWriting(*os.File) {}

// IsFlushCheaper is false, since a whole disk cannot be flushed here.
func IsFlushCheaper(int, int64) bool { return false }

func flushDisk(*os.Root, bool) bool { return false }

// CleanPages does nothing here.
func CleanPages(*os.File) error { return nil }
