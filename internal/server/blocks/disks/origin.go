package disks

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An Origin names the restore from which a history goes on, and is 0 if there has been none.
//
// A restore takes back the history, so it would free the blocks of all that was saved after its backup. Those in the
// home are moved aside with the data folder. A further disk instead records the origin of its blocks, and no other uses it.
type Origin uint64

const (
	originFile   = "origin" // absent for 0
	originFormat = "%016x\n"
)

// claim records the set's origin on a disk, and fails if that has the blocks of another.
func (c Config) claim(disk vfs.FS, folder string) error {
	path := disk.PathJoin(folder, packsFolder, originFile)
	origin, err := readOrigin(disk, path)
	if err != nil || origin == c.Origin {
		return err
	}
	isUsed, err := hasPacks(disk, folder)
	if err != nil {
		return err
	}
	if isUsed && !slices.Contains(c.TakenOver, origin) {
		return fmt.Errorf("its blocks are from the other side of a restore, and this history would free those that it lacks: "+
			"move %s aside, and give the disk 'forkguard node init-disk'", disk.PathDir(path))
	}
	if err := writeSynced(disk, path+".new", fmt.Appendf(nil, originFormat, uint64(c.Origin))); err != nil {
		return err
	}
	return cmp.Or(disk.Rename(path+".new", path), syncDir(disk, disk.PathDir(path)))
}

func readOrigin(fs vfs.FS, path string) (origin Origin, err error) {
	f, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer f.Close()
	if _, err := fmt.Fscanf(io.LimitReader(f, 1<<10), originFormat, &origin); err != nil {
		return 0, fmt.Errorf("%s cannot be read: %w", path, err)
	}
	return origin, nil
}
