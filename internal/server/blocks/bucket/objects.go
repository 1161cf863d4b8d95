package bucket

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// folderOf has a suffix since MinIO lists nothing below the name of an object, such as an earlier release's.
func (b *Bucket) folderOf(h format.Hash) string { return b.key("blocks", h.String()+".d/") }

func (b *Bucket) trashOf(h format.Hash) string { return b.key("trash", h.String()+"/") }

// serialAfter returns a new serial that sorts after those of some objects, whatever clocks made them.
func serialAfter(objects ...minio.ObjectInfo) string {
	next := time.Now().UnixNano()
	for _, o := range objects {
		number, _, _ := strings.Cut(path.Base(o.Key), "-")
		if n, err := strconv.ParseInt(number, 10, 64); err == nil {
			next = max(next, n+1)
		}
	}
	return fmt.Sprintf("%020d-%s", next, rand.Text())
}

// blockOf returns the block that a key in a top folder belongs to.
func (b *Bucket) blockOf(folder, key string) (_ format.Hash, isBlock bool) {
	name, _, _ := strings.Cut(strings.TrimPrefix(key, b.key(folder, "")), "/")
	h, err := hex.DecodeString(strings.TrimSuffix(name, ".d"))
	if err != nil || len(h) != len(format.Hash{}) {
		return format.Hash{}, false
	}
	return format.Hash(h), true
}

// A lookup returns the objects that a block has in one place.
type lookup func(context.Context, format.Hash) ([]minio.ObjectInfo, error)

func (b *Bucket) inFolder(ctx context.Context, h format.Hash) ([]minio.ObjectInfo, error) {
	return b.listAll(ctx, b.folderOf(h))
}

func (b *Bucket) inTrash(ctx context.Context, h format.Hash) ([]minio.ObjectInfo, error) {
	return b.listAll(ctx, b.trashOf(h))
}

func (b *Bucket) underBareName(ctx context.Context, h format.Hash) ([]minio.ObjectInfo, error) {
	o, err := b.stat(ctx, b.key("blocks", h.String()))
	if err != nil {
		return nil, unlessGone(err)
	}
	return []minio.ObjectInfo{o}, nil
}

// outsideTrash and anywhere end with a second look in the folder, since that is where a block moves to.
func (b *Bucket) outsideTrash() []lookup { return []lookup{b.inFolder, b.underBareName, b.inFolder} }

func (b *Bucket) anywhere() []lookup {
	return []lookup{b.inFolder, b.underBareName, b.inTrash, b.inFolder}
}

// find tries a block's objects until one is neither missing nor corrupt.
// It starts again if one has vanished, as that may have a successor.
func find(ctx context.Context, h format.Hash, places []lookup, try func(minio.ObjectInfo) error) error {
	failure := blockrpc.ErrMissing
	tried := map[string]bool{}
	for next := 0; next < len(places); {
		objects, err := places[next](ctx, h)
		if err != nil {
			return err
		}
		next++
		for _, o := range objects {
			if tried[o.Key] {
				continue
			}
			tried[o.Key] = true
			switch err := try(o); {
			case errors.Is(err, blockrpc.ErrMissing):
				next = 0
			case errors.Is(err, blockrpc.ErrCorrupt):
				failure = err
			default:
				return err
			}
		}
	}
	return failure
}

// checkSize fails for an object that has been emptied, since no block is empty.
func checkSize(o minio.ObjectInfo) error {
	if o.Size == 0 {
		return blockrpc.ErrCorrupt
	}
	return nil
}

// isFound interprets the result of find.
func isFound(err error) (bool, error) {
	if errors.Is(err, blockrpc.ErrCorrupt) {
		return false, nil
	}
	return err == nil, unlessGone(err)
}

const entryField = "Entry"

// Put stores a block, and with it which entry of the log brought it, or 0.
func (b *Bucket) Put(ctx context.Context, h format.Hash, block []byte, entry uint64) error {
	return b.put(ctx, h, block, entry, serialAfter())
}

// PutBack stores a block that a sweep has left in a node's Trash. That sweep's deletes may still be under way.
func (b *Bucket) PutBack(ctx context.Context, h format.Hash, block []byte) error {
	doomed, err := b.inFolder(ctx, h)
	if err != nil {
		return err
	}
	return b.put(ctx, h, block, 0, serialAfter(doomed...))
}

func (b *Bucket) put(ctx context.Context, h format.Hash, block []byte, entry uint64, serial string) error {
	if err := b.mark(ctx, h); err != nil {
		return err
	}
	key := b.folderOf(h) + serial
	if err := b.write(ctx, key, block, map[string]string{entryField: fmt.Sprint(entry)}); err != nil {
		return err
	}
	if objects, err := b.inFolder(ctx, h); err == nil {
		b.dropDuplicates(ctx, h, objects, key) // or else a sweep does
	}
	return nil
}

// CameFrom reports whether h is there, and was last put for an entry of the log.
func (b *Bucket) CameFrom(ctx context.Context, h format.Hash, entry uint64) (cameFrom bool, err error) {
	err = find(ctx, h, b.outsideTrash(), func(o minio.ObjectInfo) error {
		o, err := b.stat(ctx, o.Key)
		cameFrom = err == nil && o.Size > 0 && o.UserMetadata[entryField] == fmt.Sprint(entry)
		return err
	})
	return cameFrom, unlessGone(err)
}

// Claim reports whether the bucket holds h, and if so counts as a use of it.
func (b *Bucket) Claim(ctx context.Context, h format.Hash) (bool, error) {
	err := find(ctx, h, b.outsideTrash(), checkSize) // spares new blocks the mark
	if err == nil {
		err = b.mark(ctx, h)
	}
	if err == nil {
		err = find(ctx, h, b.outsideTrash(), checkSize)
	}
	return isFound(err)
}

// Get returns a block that matches h, or blockrpc.ErrMissing or blockrpc.ErrCorrupt.
func (b *Bucket) Get(ctx context.Context, h format.Hash) (block []byte, err error) {
	err = find(ctx, h, b.anywhere(), func(o minio.ObjectInfo) (err error) {
		block, err = b.readBlock(ctx, h, o.Key)
		return err
	})
	return block, err
}

func (b *Bucket) readBlock(ctx context.Context, h format.Hash, key string) ([]byte, error) {
	block, err := b.read(ctx, key)
	if err != nil {
		return nil, err
	}
	if format.BlockHash(block) != h {
		return nil, blockrpc.ErrCorrupt
	}
	return block, nil
}

// Has reports whether Get would find an object for h. It is no use of the block.
func (b *Bucket) Has(ctx context.Context, h format.Hash) (bool, error) {
	return isFound(find(ctx, h, b.anywhere(), checkSize))
}

// Size returns that of the first object that Get would read.
func (b *Bucket) Size(ctx context.Context, h format.Hash) (size uint32, err error) {
	err = find(ctx, h, b.anywhere(), func(o minio.ObjectInfo) error {
		size = uint32(min(o.Size, format.MaxBlock))
		return checkSize(o)
	})
	return size, err
}

// Blocks visits the name of every block, at least once.
func (b *Bucket) Blocks(ctx context.Context, visit func(format.Hash)) error {
	return b.list(ctx, b.key("blocks", ""), func(o minio.ObjectInfo) error {
		if h, isBlock := b.blockOf("blocks", o.Key); isBlock && o.Size > 0 {
			visit(h)
		}
		return nil
	})
}

// listBlocks visits the blocks whose names start with part, each with its objects.
func (b *Bucket) listBlocks(ctx context.Context, part string, visit func(format.Hash, []minio.ObjectInfo) error) error {
	var current format.Hash
	var objects []minio.ObjectInfo
	err := b.list(ctx, b.key("blocks", part), func(o minio.ObjectInfo) error {
		h, isBlock := b.blockOf("blocks", o.Key)
		if !isBlock {
			return nil
		}
		if h != current && len(objects) > 0 {
			if err := visit(current, objects); err != nil {
				return err
			}
			objects = nil
		}
		current = h
		objects = append(objects, o)
		return nil
	})
	if err != nil || len(objects) == 0 {
		return err
	}
	return visit(current, objects)
}

// lastSound returns the index of the last of a block's objects that is sound, or else 0. It need not read one that the caller has written.
func (b *Bucket) lastSound(ctx context.Context, h format.Hash, objects []minio.ObjectInfo, written string) (int, error) {
	for i, o := range slices.Backward(objects) {
		if i == 0 || o.Key == written {
			return i, nil
		}
		_, err := b.readBlock(ctx, h, o.Key)
		if isSound, err := isFound(err); isSound || err != nil {
			return i, err
		}
	}
	return 0, nil
}

// dropDuplicates removes those of a block's objects that have a successor among them.
func (b *Bucket) dropDuplicates(ctx context.Context, h format.Hash, objects []minio.ObjectInfo, written string) error {
	slices.SortFunc(objects, func(x, y minio.ObjectInfo) int { return strings.Compare(x.Key, y.Key) })
	successor, err := b.lastSound(ctx, h, objects, written)
	if err != nil {
		return err
	}
	return b.removeAll(ctx, objects[:successor])
}

func (b *Bucket) removeAll(ctx context.Context, objects []minio.ObjectInfo) error {
	for _, o := range objects {
		if err := unlessGone(b.remove(ctx, o.Key)); err != nil {
			return err
		}
	}
	return nil
}
