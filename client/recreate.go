package client

import "maps"

// Recreate puts at a path what an Info describes, uploading nothing. A
// directory comes without its entries, and is refused if there is one already.
func Recreate(path string, info Info) Change {
	info.Xattrs = withoutInode(info.Xattrs)
	return put(path, info)
}

func put(path string, info Info) Change {
	switch attr := attrOf(&info); {
	case info.IsDir():
		return Mkdir(path, attr)
	case info.Mode.IsRegular():
		return Write(path, &Content{ref: info.withKey().ref}, attr)
	default:
		return Symlink(path, info.Target, attr)
	}
}

// rewrite is Recreate for a path whose present entry stays, and so keeps its inode number.
func rewrite(path string, info Info, present *Info) Change {
	info.Xattrs = withInodeOf(present, info.Xattrs)
	return put(path, info)
}

// InodeXattr holds the inode number that a mount gave an entry before it had an ID.
// Programs take entries with one number for the same, so [Recreate] does not copy
// it, and [View.Diff] ignores it.
const InodeXattr = "forkguard.inode"

// SpecialXattr makes a mount show an empty file as a FIFO, a socket or a device. A [Write] keeps it.
const SpecialXattr = "forkguard.special"

func withoutInode(xattrs map[string][]byte) map[string][]byte {
	xattrs = maps.Clone(xattrs)
	for _, name := range inodeXattrs {
		delete(xattrs, name)
	}
	return xattrs
}

func withInodeOf(present *Info, xattrs map[string][]byte) map[string][]byte {
	kept := map[string][]byte{}
	maps.Copy(kept, withoutInode(xattrs))
	for _, name := range inodeXattrs {
		if value, ok := present.Xattrs[name]; ok {
			kept[name] = value
		}
	}
	return kept
}

func attrOf(info *Info) Attr {
	attr := Attr{Mode: &info.Mode, UID: &info.UID, GID: &info.GID, ModTime: &info.ModTime, Xattrs: info.Xattrs}
	if attr.Xattrs == nil {
		attr.Xattrs = map[string][]byte{}
	}
	return attr
}
