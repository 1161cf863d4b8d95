package pack

import "golang.org/x/sys/unix"

// evict drops a synced record from the kernel's cache. It is only advice.
func (f *file) evict(offset uint32, size int) {
	f.reading.RLock()
	defer f.reading.RUnlock()
	if !f.closed {
		unix.Fadvise(int(f.disk.Fd()), int64(offset), int64(headerSize+size), unix.FADV_DONTNEED)
	}
}
