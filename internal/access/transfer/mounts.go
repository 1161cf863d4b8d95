package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"strings"

	"forkguard.dev/forkguard/internal/sys/mounttable"
)

// mountType is what the kernel calls a mount of Forkguard.
const mountType = "fuse.forkguard"

// A boundary says where the walk of a local tree must stop. It looks at paths alone, so a
// mount that has hung does not hang it.
//
// A walk goes into no mount of Forkguard that it meets, since that may show what the transfer
// itself saves, or be the place that it is fetched from. It may start inside one.
type boundary struct {
	top    string            // the real path of the tree
	mounts map[string]string // the directory of Forkguard that each mount point shows, or ""
	output string            // where the saved directory shows in the tree, if it does
}

func newBoundary(local string) (*boundary, error) {
	top, err := realPath(local)
	if err != nil {
		return nil, err
	}
	all, err := mounttable.Read(mounttable.Own)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // There is no table without /proc.
		return nil, fmt.Errorf("cannot tell whether a mount of Forkguard lies in %s: %w", local, err)
	}
	return boundaryAmong(top, all), nil
}

func boundaryAmong(top string, all []mounttable.Mount) *boundary {
	b := &boundary{top: top, mounts: map[string]string{}}
	for _, m := range all {
		b.mounts[m.Mountpoint] = ""
		if m.FSType == mountType {
			b.mounts[m.Mountpoint] = m.Root
		}
	}
	for _, m := range all {
		b.lookThrough(m)
	}
	return b
}

// lookThrough notes where an overlay or bindfs shows a mount of Forkguard again.
func (b *boundary) lookThrough(m mounttable.Mount) {
	var sources []string
	switch {
	case m.FSType == "overlay":
		for option := range strings.SplitSeq(m.VFSOptions, ",") {
			if name, dirs, _ := strings.Cut(option, "="); name == "lowerdir" || name == "lowerdir+" {
				sources = append(sources, strings.Split(strings.ReplaceAll(dirs, `\040`, " "), ":")...)
			}
		}
	case m.FSType == "fuse" || m.FSType == "fuse.bindfs":
		sources = []string{m.Source}
		for place, shown := range maps.Clone(b.mounts) { // It also shows the mounts below its source.
			if below, _ := filepath.Rel(filepath.Join(m.Source, m.Root), place); shown != "" && filepath.IsLocal(below) {
				b.mounts[filepath.Join(m.Mountpoint, below)] = shown
			}
		}
	}
	for _, source := range sources {
		if shown := b.shownAt(source); shown != "" {
			b.mounts[m.Mountpoint] = cmp.Or(b.mounts[m.Mountpoint], path.Join(shown, m.Root))
		}
	}
}

// shownAt returns the path in Forkguard that a local one shows, or "".
func (b *boundary) shownAt(local string) string {
	for place := filepath.Clean(local); ; place = filepath.Dir(place) {
		shown, isMount := b.mounts[place]
		if shown != "" {
			below, _ := filepath.Rel(place, local)
			return path.Join(shown, below)
		}
		if isMount || place == filepath.Dir(place) {
			return ""
		}
	}
}

// savingAs finds the directory name in the local tree, if the tree is in a mount.
func (b *boundary) savingAs(name string) {
	if shown := b.shownAt(b.top); shown != "" {
		b.output, _ = filepath.Rel(shown, name)
	}
}

// isInOutput reports whether the tree is in a mount, and there below the directory that was given to savingAs.
func (b *boundary) isInOutput() bool { return path.Base(b.output) == ".." }

// holdsOutput is the reverse.
func (b *boundary) holdsOutput() bool { return filepath.IsLocal(b.output) && b.output != "." }

// check fails for an entry, given by its path from the top, that is not part of the tree.
func (b *boundary) check(relative string) error {
	local := filepath.Join(b.top, relative)
	if b.mounts[local] != "" {
		return fmt.Errorf("%s is a mount of Forkguard, which is entered only if it is named", local)
	}
	if relative == b.output {
		return fmt.Errorf("%s is where this tree is being saved", local)
	}
	return nil
}
