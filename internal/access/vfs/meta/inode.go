//go:build linux

// Package meta says what an entry means to a POSIX file system: its inode number, its mode, and the attributes that
// mounts keep for themselves. It has no state.
package meta

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"

	"forkguard.dev/forkguard/client"
)

// The mount keeps two facts in extended attributes that programs cannot see.
const (
	// InodeXattr is the inode number of an entry that needed one before it was
	// saved, and so before it had an ID.
	InodeXattr = client.InodeXattr
	// SpecialXattr turns an empty file into a FIFO, a socket or a device.
	SpecialXattr = client.SpecialXattr
)

func NumberIn(info *client.Info, xattr string) uint64 {
	if value := info.Xattrs[xattr]; len(value) == 8 {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func SetNumber(info *client.Info, xattr string, number uint64) {
	if info.Xattrs == nil {
		info.Xattrs = map[string][]byte{}
	}
	info.Xattrs[xattr] = binary.BigEndian.AppendUint64(nil, number)
}

// protectedInode is set in the inode numbers of entries that were made in protected directories, and in no others.
const protectedInode = 1 << 63

// Inode returns an entry's number. Outsiders can give their own entries any attribute and, with the
// servers' help, any ID. So each protected directory has a range of its own, which its chain names.
// Its entries stay in that range when the protection ends.
func Inode(info *client.Info) uint64 {
	number := cmp.Or(NumberIn(info, InodeXattr), info.ID)
	chain := cmp.Or(uint64(info.Chain), NumberIn(info, client.FormerChainXattr))
	if chain == 0 {
		return number &^ protectedInode
	}
	const numberBits = 56
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, number))
	return protectedInode | (chain-1)<<numberBits | binary.BigEndian.Uint64(sum[:])>>(64-numberBits)
}

// ChooseInode numbers an entry that is shown before it is saved.
func ChooseInode(info *client.Info) { SetNumber(info, InodeXattr, 1<<62|rand.Uint64N(1<<62)) }

// IsSameEntry reports whether a and b describe one file or directory. One whose creation
// is deferred has no ID yet, but an inode number of the mount's choice.
func IsSameEntry(a, b *client.Info) bool {
	if a.ID == 0 || b.ID == 0 {
		return Inode(a) == Inode(b)
	}
	return a.ID == b.ID && a.InSameZone(b)
}
