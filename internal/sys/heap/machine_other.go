//go:build !linux

package heap

// MachineMemory returns 0, for it is not known here.
func MachineMemory() int { return 0 }
