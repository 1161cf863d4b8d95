//go:build !linux

package unnamed

import (
	"errors"
	"io/fs"
	"os"
	"time"
)

func MaxOpen() int { return 0 }

func OpenDir(*os.Root, string) (*Dir, error) { return nil, errors.ErrUnsupported }

func (d *Dir) Create(string, fs.FileMode) (File, error) { return File{}, errors.ErrUnsupported }

func (f File) SetModTime(time.Time) error { return errors.ErrUnsupported }

func (f File) Link(string) error { return errors.ErrUnsupported }

func Sync([]File, int64) []error { return nil }
