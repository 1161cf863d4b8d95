package transfer

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// nextData returns the first stretch from an offset on that may be no hole. It moves the file's own offset.
func nextData(f *os.File, offset, size int64) (start, end int64) {
	start, err := f.Seek(offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return size, size
	}
	if err == nil {
		end, err = f.Seek(start, unix.SEEK_HOLE)
	}
	if err != nil {
		return offset, size
	}
	return min(start, size), min(end, size)
}
