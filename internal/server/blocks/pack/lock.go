package pack

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Programs that do not know segmented blocks take them for damage, and rewrite the tables without them.
// Their first step is to lock a file called lockName, so a folder of that name stops them before they change a byte.
// The lock is a file in there, and its name has the version of the store.
const (
	lockName   = "lock"
	lockFormat = "keeps-older-programs-out.%d"
	version    = 2
)

// lockToWrite makes the store if there is none, and marks it with this version.
func lockToWrite(fs vfs.FS, dir string) (io.Closer, error) {
	folder := fs.PathJoin(dir, lockName)
	if hasFormerLock(fs, dir) {
		former, err := fs.Lock(folder) // an older program may be running
		if err != nil {
			return nil, err
		}
		if err := errors.Join(former.Close(), fs.Remove(folder)); err != nil {
			return nil, err
		}
	}
	if err := fs.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	if err := cmp.Or(syncDir(fs, dir), syncDir(fs, fs.PathDir(dir))); err != nil {
		return nil, err
	}
	return lockAsItIs(fs, dir)
}

func hasFormerLock(fs vfs.FS, dir string) bool {
	info, err := fs.Stat(fs.PathJoin(dir, lockName))
	return err == nil && !info.IsDir()
}

// lockAsItIs fails for the store of a later version.
func lockAsItIs(fs vfs.FS, dir string) (io.Closer, error) {
	folder := fs.PathJoin(dir, lockName)
	if hasFormerLock(fs, dir) {
		return fs.Lock(folder)
	}
	names, err := fs.List(folder)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var marked int
		if _, err := fmt.Sscanf(name, lockFormat, &marked); err == nil && marked > version {
			return nil, fmt.Errorf("a newer version of forkguard has written the blocks in %s", dir)
		}
	}
	return fs.Lock(fs.PathJoin(folder, fmt.Sprintf(lockFormat, version)))
}
