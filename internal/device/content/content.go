// Package content turns a stream of bytes into a tree of encrypted blocks, and
// back. Leaves are cut where the contents say, so an edit changes few of them.
// Each block has its own random key, held by the index above it.
//
// The lowest indexes list parts: whole leaves, runs of a leaf's segments, and holes. These hold:
//   - An index gives the keys of its own bytes and of no others, and no digest of bytes that it lacks.
//   - A root is an index or a plain leaf, as an entry has room for one key only.
//   - The runs of one leaf lie below one index, and are at least two thirds of the leaf: see tidy.go.
package content

import (
	"context"
	"fmt"
	"math"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

const (
	// Small is the size of the largest file that travels with an update or a read.
	Small = 64 << 10

	minLeaf     = 768 << 10
	maxLeaf     = 4 << 20
	averageBits = 18 // a cut comes 256 KiB after minLeaf, on average
	maxLevels   = 8  // more than any size needs

	// fanout is how many children an index gets when it is split, which it is at twice that.
	fanout = 64
	// maxChildren is the most that any writer has put in one index.
	maxChildren = 1024
)

// A Ref is all that it takes to read a file, or the part below one block.
type Ref struct {
	Size   uint64
	Levels uint8 // as in format.Content
	Root   format.Hash
	Key    secret.BlockKey
	Digest secret.Digest // of a leaf's bytes, if it is known
}

// A Source has the blocks of a file. What it returns is checked against the hash, and is not modified.
type Source interface {
	// Block returns one that holds about size bytes of the file: none, if it is an index.
	// A caller that streams gives a loan, and has finished with the block when it releases that.
	Block(ctx context.Context, hash format.Hash, size int, loan *bufpool.Buffers) ([]byte, error)
	// Segments returns a run of a block's segments, or ErrNoSuchRun.
	Segments(ctx context.Context, hash format.Hash, run format.SegmentRun) ([]byte, error)
	// Table returns a block's table of segments, or ErrNoSuchRun.
	Table(ctx context.Context, hash format.Hash) (format.SegmentTable, error)
}

// ErrNoSuchRun is the fault of a file's writer, and not of the servers.
var ErrNoSuchRun = garbled("a block that lacks the segments which its index names")

// A Putter stores a block, and returns once it is safe. It must retain the block's loan, which may be nil, for as long as it uses the block after that.
type Putter func(ctx context.Context, hash format.Hash, block []byte, loan *bufpool.Buffers) error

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
