package disks

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
)

// A disk's folder has its packs in a folder of their own, with a label that names the node and the disk.
// An empty mount point has neither, so nothing can be written to the disk beneath it.
const (
	packsFolder = "blocks"
	labelFile   = "label"
	labelFormat = "forkguard disk %s of node %x\n"
)

// An ID is random, and stays with a disk wherever it is mounted.
type ID string

var (
	errNoLabel   = errors.New("it has no label: mount its disk, or give a new one 'forkguard node init-disk'")
	errOtherNode = errors.New("it holds the blocks of another node")
)

func readLabel(fs vfs.FS, folder string, owner format.PublicKey) (ID, error) {
	return readLabelIn(fs, fs.PathJoin(folder, packsFolder), owner)
}

func readLabelIn(fs vfs.FS, dir string, owner format.PublicKey) (ID, error) {
	f, err := fs.Open(fs.PathJoin(dir, labelFile))
	if errors.Is(err, os.ErrNotExist) {
		return "", errNoLabel
	}
	if err != nil {
		return "", err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, 1<<10))
	if err != nil {
		return "", err
	}
	var id ID
	var key []byte
	if _, err := fmt.Sscanf(string(text), labelFormat, &id, &key); err != nil {
		return "", fmt.Errorf("its label is damaged: move %s aside, and give it 'forkguard node init-disk'", dir)
	}
	if string(key) != string(owner[:]) {
		return "", errOtherNode
	}
	return id, nil
}

// Init labels a folder as one of a node's disks, unless it is one already. The folder must exist, since its disk may not be mounted.
func Init(fs vfs.FS, folder string, owner format.PublicKey) error {
	if _, err := fs.Stat(folder); err != nil {
		return err
	}
	if _, err := readLabel(fs, folder, owner); !errors.Is(err, errNoLabel) {
		return err
	}
	dir := fs.PathJoin(folder, packsFolder)
	if isUsed, err := hasPacks(fs, folder); isUsed || err != nil {
		return cmp.Or(err, fmt.Errorf("%s has blocks that may be another node's, and would be freed as garbage: move it aside first", dir))
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	label := fs.PathJoin(dir, labelFile)
	if err := writeSynced(fs, label+".new", fmt.Appendf(nil, labelFormat, rand.Text(), owner[:])); err != nil {
		return err
	}
	return cmp.Or(fs.Rename(label+".new", label), syncDir(fs, dir), syncDir(fs, folder))
}

// RoomIfEmpty returns how many bytes one of a node's disks can take. It fails if that has blocks.
func RoomIfEmpty(fs vfs.FS, folder string, owner format.PublicKey) (int64, error) {
	if _, err := readLabel(fs, folder, owner); err != nil {
		return 0, err
	}
	if isUsed, err := hasPacks(fs, folder); isUsed || err != nil {
		return 0, cmp.Or(err, fmt.Errorf("it is not empty: move %s aside, and give it 'forkguard node init-disk'", fs.PathJoin(folder, packsFolder)))
	}
	free, size := spaceOf(fs, folder)
	return max(free-Reserve(size), 0), nil
}

func hasPacks(fs vfs.FS, folder string) (bool, error) {
	names, err := fs.List(fs.PathJoin(folder, packsFolder))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, ".pack") }), err
}

func writeSynced(fs vfs.FS, path string, data []byte) error {
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return cmp.Or(err, f.Sync(), f.Close())
}

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
