//go:build !linux

package durable

import "os"

// SyncData forces a file to disk.
func SyncData(f *os.File) error { return f.Sync() }

// StartWriting does nothing here.
func StartWriting(*os.File) {}
