package transfer

import (
	"fmt"
	"path"
	"path/filepath"

	"github.com/moby/sys/mountinfo"
)

// mountType is what the kernel calls a mount of Forkguard.
const mountType = "fuse.forkguard"

// A boundary says where the walk of a local tree must stop. It looks at paths alone, so a
// mount that has hung does not hang it.
//
// A walk goes into no mount of Forkguard that it meets, since that may show what the transfer
// itself saves, or be the place that it is fetched from. It may start inside one.
type boundary struct {
	top    string                     // the real path of the tree
	mounts map[string]*mountinfo.Info // the uppermost at each place
	output string                     // where the saved directory shows in the tree, if it does
}

func newBoundary(local string) (*boundary, error) {
	top, err := realPath(local)
	if err != nil {
		return nil, err
	}
	b := &boundary{top: top, mounts: map[string]*mountinfo.Info{}}
	all, _ := mountinfo.GetMounts(nil) // there is no table without /proc
	for _, m := range all {
		b.mounts[m.Mountpoint] = m
	}
	return b, nil
}

// savingAs finds the directory name in the local tree, if the tree is in a mount.
func (b *boundary) savingAs(name string) {
	place := b.top
	for b.mounts[place] == nil && place != "/" {
		place = filepath.Dir(place)
	}
	if m := b.mounts[place]; m != nil && m.FSType == mountType {
		below, _ := filepath.Rel(place, b.top)
		b.output, _ = filepath.Rel(path.Join(m.Root, below), name)
	}
}

// isInOutput reports whether the tree is in a mount, and there below the directory that was given to savingAs.
func (b *boundary) isInOutput() bool { return path.Base(b.output) == ".." }

// holdsOutput is the reverse.
func (b *boundary) holdsOutput() bool { return filepath.IsLocal(b.output) && b.output != "." }

// check fails for an entry, given by its path from the top, that is not part of the tree.
func (b *boundary) check(relative string) error {
	local := filepath.Join(b.top, relative)
	if m := b.mounts[local]; m != nil && m.FSType == mountType {
		return fmt.Errorf("%s is a mount of Forkguard, which is entered only if it is named", local)
	}
	if relative == b.output {
		return fmt.Errorf("%s is where this tree is being saved", local)
	}
	return nil
}
