// Package content turns a stream of bytes into a tree of encrypted blocks, and
// back. Leaves are cut where the contents say, so an edit changes few of them.
// Each block has its own random key, held by the index above it.
package content

import (
	"context"
	"fmt"
	"math"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
)

const (
	// Small is the size of the largest file that travels with an update or a read.
	Small = 64 << 10

	minLeaf     = 768 << 10
	maxLeaf     = 4 << 20
	averageBits = 18 // a cut comes 256 KiB after minLeaf, on average
	fanout      = 1024
	maxLevels   = 8 // more than any size needs
)

// A Ref is all that it takes to read a file, or the part below one block.
type Ref struct {
	Size   uint64
	Levels uint8 // as in format.Content
	Root   format.Hash
	Key    secret.BlockKey
	Digest secret.Digest // of a leaf's bytes, if it is known
}

// A Getter returns the block with a hash, already checked against it. The
// block is not modified. It holds about size bytes of the file: none, if it is an index.
type Getter func(ctx context.Context, hash format.Hash, size int) ([]byte, error)

// A Putter stores a block, and returns once it is safe.
type Putter func(ctx context.Context, hash format.Hash, block []byte) error

func garbled(what string) error { return fmt.Errorf("%s: %w", what, secret.ErrGarbled) }

func (r *Ref) check() error {
	if r.Levels > maxLevels || r.Size > math.MaxInt64 || (r.Size == 0) != (r.Levels == 0) || (r.Levels == 1 && r.Size > maxLeaf) {
		return garbled("a file of an impossible shape")
	}
	return nil
}

// encryptInPlace encrypts plain in place.
func encryptInPlace(plain []byte) (Ref, []byte) {
	ref := Ref{Size: uint64(len(plain)), Levels: 1, Key: secret.NewBlockKey()}
	block := ref.Key.Encrypt(plain)
	ref.Root = format.BlockHash(block)
	return ref, block
}

// EncryptLeaf encrypts a file of one leaf, and stores nothing.
func EncryptLeaf(plain []byte) (ref Ref, block []byte, err error) {
	switch {
	case len(plain) > minLeaf:
		return Ref{}, nil, fmt.Errorf("%d bytes are more than one block holds", len(plain))
	case len(plain) > 0:
		ref, block = encryptInPlace(append(make([]byte, 0, len(plain)+secret.BlockOverhead), plain...))
	}
	return ref, block, nil
}

// DecryptLeaf decrypts the block of a Ref with one level, in room if it fits.
func (r *Ref) DecryptLeaf(room, block []byte) ([]byte, error) {
	plain, err := r.Key.DecryptInto(room, block)
	if err != nil || r.Levels != 1 || uint64(len(plain)) != r.Size {
		return nil, garbled("a block of the file")
	}
	return plain, nil
}

// indexSecret is the layout of what an index hides.
func indexSecret(children []Ref) codec.Func {
	return func(c *codec.Coder) {
		for i := range children {
			c.Fixed(children[i].Key[:])
			c.Fixed(children[i].Digest[:])
			codec.Uint(c, &children[i].Size)
		}
	}
}

func encryptIndex(children []Ref) (Ref, []byte) {
	ref := Ref{Levels: children[0].Levels + 1}
	var index format.Index
	for _, child := range children {
		ref.Size += child.Size
		index.Children = append(index.Children, child.Root)
	}
	ref.Key = secret.NewBlockKey()
	index.Secret = ref.Key.Encrypt(codec.Encode(indexSecret(children)))
	block := codec.Encode(&index)
	ref.Root = format.BlockHash(block)
	return ref, block
}

// decryptIndex returns the children of r. They are not empty and add up to r's
// size, so no index can make a reader do more work than the bytes it asks for.
func (r *Ref) decryptIndex(block []byte) ([]Ref, error) {
	var index format.Index
	if codec.Decode(block, &index) != nil {
		return nil, garbled("an index of the file")
	}
	children := make([]Ref, len(index.Children))
	plain, err := r.Key.Decrypt(index.Secret)
	if err != nil || codec.Decode(plain, indexSecret(children)) != nil {
		return nil, garbled("an index of the file")
	}
	left := r.Size
	for i := range children {
		child := &children[i]
		child.Levels, child.Root = r.Levels-1, index.Children[i]
		if child.check() != nil || child.Size > left {
			return nil, garbled("a size in an index of the file")
		}
		left -= child.Size
	}
	if left > 0 {
		return nil, garbled("a short index of the file")
	}
	return children, nil
}
