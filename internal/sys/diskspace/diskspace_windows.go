package diskspace

import "golang.org/x/sys/windows"

// ErrFull is the system's error for a disk that is full.
const ErrFull = windows.ERROR_DISK_FULL

// Of returns the bytes that this user may still write to the disk that holds a folder, and its size.
// Both are 0 if the disk does not say.
func Of(path string) (free, size int64) {
	var available, total uint64
	name, err := windows.UTF16PtrFromString(path)
	if err != nil || windows.GetDiskFreeSpaceEx(name, &available, &total, nil) != nil {
		return 0, 0
	}
	return int64(available), int64(total)
}
