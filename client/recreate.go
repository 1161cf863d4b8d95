package client

import "forkguard.dev/forkguard/internal/device/plain"

// Recreate puts at a path what an Info describes, uploading nothing. A
// directory comes without its entries, and is refused if there is one already.
func Recreate(path string, info Info) Change {
	return changeOf(plain.Recreate(path, info.plain()))
}

// InodeXattr holds the inode number that a mount gave an entry before it had an ID.
// Programs take entries with one number for the same, so [Recreate] does not copy
// it, and [View.Diff] ignores it.
const InodeXattr = plain.InodeXattr

// SpecialXattr makes a mount show an empty file as a FIFO, a socket or a device. A [Write] keeps it.
const SpecialXattr = "forkguard.special"
