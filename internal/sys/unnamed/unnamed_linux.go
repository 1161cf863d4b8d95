package unnamed

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/sys/durable"
)

// ownFiles has a name for each open file, by which anybody may link it. Older kernels let only root link a descriptor.
const ownFiles = "/proc/self/fd/"

// MaxOpen returns how many files may wait for their names at a time. It is zero if none can be made.
var MaxOpen = sync.OnceValue(func() int {
	var limit unix.Rlimit
	if unix.Access(ownFiles, unix.X_OK) != nil || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return int(min(limit.Cur/8, 4096)) // Each may keep a folder open too.
})

// OpenDir fails with errors.ErrUnsupported for a folder on another kind of disk.
func OpenDir(root *os.Root, name string) (*Dir, error) {
	file, err := root.OpenFile(name, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	var disk unix.Statfs_t
	var stat unix.Stat_t
	fd := int(file.Fd())
	if unix.Fstatfs(fd, &disk) != nil || !slices.Contains(durable.LocalDisks, uint32(disk.Type)) || unix.Fstat(fd, &stat) != nil {
		file.Close()
		return nil, errors.ErrUnsupported
	}
	return &Dir{file, stat.Dev}, nil
}

// call makes a system call, and again if a signal has interrupted it.
func call(op, path string, try func() error) error {
	err := try()
	for err == unix.EINTR {
		err = try()
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: path, Err: err}
	}
	return nil
}

// Create makes a file whose errors call it label. d must stay open until the file has its name.
func (d *Dir) Create(label string, perm fs.FileMode) (File, error) {
	var fd int
	err := call("write", label, func() (err error) {
		fd, err = unix.Openat(int(d.file.Fd()), ".", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, uint32(perm.Perm()))
		return err
	})
	if err != nil {
		return File{}, err
	}
	return File{os.NewFile(uintptr(fd), label), d}, nil
}

func (f File) path() string { return ownFiles + strconv.Itoa(int(f.Fd())) }

// SetModTime sets the time of the last access too.
func (f File) SetModTime(modTime time.Time) error {
	stamp := unix.NsecToTimespec(modTime.UnixNano())
	return call("utimes", f.Name(), func() error { return unix.UtimesNano(f.path(), []unix.Timespec{stamp, stamp}) })
}

// Link gives the file a name in the folder where it was made. It fails with fs.ErrExist if that is taken.
func (f File) Link(name string) error {
	return call("write", f.Name(), func() error {
		return unix.Linkat(unix.AT_FDCWD, f.path(), int(f.dir.file.Fd()), name, unix.AT_SYMLINK_FOLLOW)
	})
}

const maxSyncs = 64

// Sync forces files that hold so many bytes to their disks, and returns an error or nil for each.
func Sync(files []File, bytes int64) []error {
	onOtherDisk := func(f File) bool { return f.dir.device != files[0].dir.device }
	if durable.IsFlushCheaper(len(files), bytes) && !slices.ContainsFunc(files, onOtherDisk) {
		if failures, ok := syncTogether(files); ok {
			return failures
		}
	}
	failures := make([]error, len(files))
	var group errgroup.Group
	group.SetLimit(maxSyncs)
	for i, f := range files {
		group.Go(func() error { failures[i] = f.Sync(); return nil })
	}
	group.Wait()
	return failures
}

// syncTogether is not ok after an error that may be any file's.
func syncTogether(files []File) (failures []error, ok bool) {
	// With no journal, ext4 writes the inodes only after it has emptied the drive's cache. An fsync empties that again.
	if unix.Syncfs(int(files[0].Fd())) != nil || files[0].dir.file.Sync() != nil {
		return nil, false
	}
	failures = make([]error, len(files))
	for i, f := range files { // Before Linux 5.8, syncfs reports no failure to write.
		failures[i] = call("sync", f.Name(), func() error { return unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE) })
	}
	return failures, true
}
