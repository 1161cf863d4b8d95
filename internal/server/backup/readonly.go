package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readOnly lets a restore open a backup's blocks without writing there. The backup
// may be on a medium that allows none, and other nodes may be restoring from it.
// A folder that is absent counts as empty.
type readOnly struct{ vfs.FS }

func (readOnly) Create(string, vfs.DiskWriteCategory) (vfs.File, error) { return nil, fs.ErrPermission }

func (r readOnly) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	f, err := r.Open(name)
	if err != nil {
		return nil, err
	}
	return unwritten{f}, nil
}

// OpenDir is only called to sync a folder.
func (readOnly) OpenDir(string) (vfs.File, error) { return vfs.NewMem().OpenDir("") }

func (r readOnly) List(dir string) ([]string, error) {
	names, err := r.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// Lock keeps out a job that is making the backup, but no other restore.
func (readOnly) Lock(name string) (io.Closer, error) {
	f, err := os.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return io.NopCloser(nil), nil
	}
	if err != nil {
		return nil, err
	}
	if err := lockForReading(f); err != nil {
		f.Close()
		return nil, fmt.Errorf("cannot lock %s; is a backup being made there? %w", name, err)
	}
	return f, nil
}

// An unwritten file has nothing to sync. A store that opens a pack with no table writes its bytes back as they are, which it drops.
type unwritten struct{ vfs.File }

func (unwritten) SyncData() error { return nil }

func (unwritten) WriteAt(same []byte, _ int64) (int, error) { return len(same), nil }
