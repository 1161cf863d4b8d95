//go:build !linux

package transfer

import "os"

// nextData takes all of a file for data. macOS has SEEK_DATA too, but can pass over data with it.
func nextData(_ *os.File, offset, size int64) (start, end int64) { return offset, size }
