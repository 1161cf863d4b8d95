//go:build !linux

package heap

// machineMemory returns 0, for it is not known here.
func machineMemory() int { return 0 }
