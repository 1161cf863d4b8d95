//go:build !linux

package heap

// Warm does nothing on this system.
func Warm(int) {}
