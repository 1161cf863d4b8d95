package durable

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
)

const maxSyncs = 64

// SyncAllIn makes the bytes of some files, and the names in some folders, outlive a crash. They are the user's,
// so one that can no longer be opened has been moved or closed since, and is passed over.
func SyncAllIn(root *os.Root, names []string) error {
	if IsFlushCheaper(len(names), 0) && flushDisk(root, false) {
		return nil
	}
	var group errgroup.Group
	var isAnyGone atomic.Bool
	group.SetLimit(maxSyncs)
	for _, name := range names {
		group.Go(func() error {
			f, err := openIn(root, name)
			if err != nil {
				isAnyGone.Store(true)
				return ifDisksFault(err)
			}
			return syncAndClose(f)
		})
	}
	err := group.Wait()
	if err == nil && isAnyGone.Load() {
		flushDisk(root, true)
	}
	return err
}

// ifDisksFault returns an error that is the disk's or the system's, and says nothing of the one file.
func ifDisksFault(err error) error {
	for _, fault := range []error{syscall.EIO, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		if errors.Is(err, fault) {
			return err
		}
	}
	return nil
}

// syncAndClose succeeds on a disk that does not offer a sync.
func syncAndClose(f *os.File) error {
	defer f.Close()
	if err := f.Sync(); !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, errNotOffered) {
		return err
	}
	return nil
}
