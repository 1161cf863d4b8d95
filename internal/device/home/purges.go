package home

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"syscall"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/durable"
)

const purgesFile = "purges"

type rootList []format.Hash

func (l *rootList) Code(c *codec.Coder) { codec.List(c, (*[]format.Hash)(l), math.MaxInt32) }

// PurgesFile returns the path of the list that Purges reads.
func (d Dir) PurgesFile() string { return d.path(purgesFile) }

// Purges returns the root blocks that were to be purged in this very home. A copy of it has the same key, but its own list.
func (d Dir) Purges() ([]format.Hash, error) {
	data, err := os.ReadFile(d.PurgesFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var roots rootList
	if err := codec.Decode(data, &roots); err != nil {
		return nil, d.broken(purgesFile, "delete it")
	}
	return roots, nil
}

// AddPurges adds to them.
func (d Dir) AddPurges(roots []format.Hash) error {
	unlock, _ := d.lockFolder(syscall.LOCK_EX)
	defer unlock()
	earlier, err := d.Purges()
	if err != nil {
		return err
	}
	all := rootList(append(earlier, roots...))
	return durable.WriteFile(d.PurgesFile(), codec.Encode(&all))
}
