//go:build !linux

package heap

// HugePages does nothing on this system.
func HugePages(int) {}

// Warm does nothing on this system.
func Warm(int) {}
