//go:build !linux

package pack

func (f *file) evict(offset uint32, size int) {}
