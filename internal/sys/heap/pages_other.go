//go:build !linux

package heap

import "context"

// HugePages does nothing on this system.
func HugePages(context.Context, int) {}

// Warm does nothing on this system.
func Warm(int) {}
