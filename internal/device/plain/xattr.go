package plain

import (
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
)

// See the constants of package client.
const (
	MaxXattrs        = format.MaxXattrs - secret.Overhead
	InodeXattr       = "forkguard.inode"
	FormerChainXattr = "forkguard.chain"
)

// inodeXattrs decide an entry's inode number.
var inodeXattrs = []string{InodeXattr, FormerChainXattr}

// WithoutInode returns a copy of xattrs without those that decide an inode number.
func WithoutInode(xattrs map[string][]byte) map[string][]byte {
	xattrs = maps.Clone(xattrs)
	for _, name := range inodeXattrs {
		delete(xattrs, name)
	}
	return xattrs
}

func withInodeOf(present *Entry, xattrs map[string][]byte) map[string][]byte {
	kept := map[string][]byte{}
	maps.Copy(kept, WithoutInode(xattrs))
	for _, name := range inodeXattrs {
		if value, ok := present.Xattrs[name]; ok {
			kept[name] = value
		}
	}
	return kept
}

type xattr struct {
	name  string
	value []byte
}

func codeXattrs(list *[]xattr) codec.Func {
	return func(c *codec.Coder) {
		codec.Each(c, list, format.MaxXattrs, func(c *codec.Coder, x *xattr) {
			c.String(&x.name, format.MaxXattrs)
			c.Bytes(&x.value, format.MaxXattrs)
		})
	}
}

// EncodeXattrs returns nil for none.
func EncodeXattrs(xattrs map[string][]byte) []byte {
	if len(xattrs) == 0 {
		return nil
	}
	var list []xattr
	for _, name := range slices.Sorted(maps.Keys(xattrs)) {
		list = append(list, xattr{name, xattrs[name]})
	}
	return codec.Encode(codeXattrs(&list))
}

// DecodeXattrs reverses EncodeXattrs. It fails for none.
func DecodeXattrs(plain []byte) (map[string][]byte, error) {
	var list []xattr
	if len(plain) > MaxXattrs || codec.Decode(plain, codeXattrs(&list)) != nil {
		return nil, secret.ErrGarbled
	}
	xattrs := make(map[string][]byte, len(list))
	for _, x := range list {
		xattrs[x.name] = append([]byte{}, x.value...)
	}
	return xattrs, nil
}
