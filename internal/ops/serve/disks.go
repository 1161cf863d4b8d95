package serve

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/server/blocks/disks"
	"forkguard.dev/forkguard/internal/server/node"
)

// checkDisks does not look at the disks, since a node starts without one that has failed.
func (c *Config) checkDisks(n *node.Config) error {
	for _, name := range c.Disks {
		folder := c.absolute(name)
		switch {
		case name == "":
			return badField("disks", "%q is not a folder", name, "remove it")
		case folder == c.absolute(c.Data):
			return badField("disks", "%q is the data folder", name, "remove it: that takes the blocks for which no other has room")
		case slices.Contains(n.Disks, folder):
			return badField("disks", "%q is there twice", name, "remove one")
		}
		n.Disks = append(n.Disks, folder)
	}
	return nil
}

func (c *Config) absolute(name string) string {
	if path, err := filepath.Abs(c.path(name)); err == nil {
		return path
	}
	return c.path(name)
}

// InitDisk labels a folder as one of the node's disks, and reports whether the settings name it.
func (c *Config) InitDisk(folder string) (isNamed bool, err error) {
	key, err := node.ReadKey(c.path("key"))
	if err != nil {
		return false, err
	}
	if folder, err = filepath.Abs(folder); err != nil {
		return false, err
	}
	if folder == c.absolute(c.Data) {
		return false, fmt.Errorf("%s is the node's data folder", folder)
	}
	if err := disks.Init(vfs.Default, folder, key.Public()); err != nil {
		return false, fmt.Errorf("%s: %w", folder, err)
	}
	return slices.ContainsFunc(c.Disks, func(name string) bool { return c.absolute(name) == folder }), nil
}
