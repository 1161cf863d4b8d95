//go:build !linux

package load

func splitCores(Servers) (restore func()) { return func() {} }
