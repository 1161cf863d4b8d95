// Package bucket keeps blocks in an S3 bucket that all nodes share. It needs
// only that a finished write or delete is seen by every later read and listing.
// It frees blocks only if the bucket has versioning.
//
//	blocks/NAME      the block
//	used/NAME/TIME   empty: somebody relied on the block at that time
//	trash/NAME/RANDOM the block, while a sweep is deleting it
//	cleared/XX/TIME  empty: marks up to that time may be gone, for the names that start with XX
//	probe/RANDOM     empty, for a moment: a node asks whether the others see it
//	clock/NODE/RANDOM empty, for a moment: a node reads the store's clock, and sees whether it has versioning
//	places/HASH      empty: a node has used this store, by certain settings
//	history/FS/HEAD  empty: that file system keeps blocks here, and had come that far
package bucket

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/sys/dial"
)

// A Bucket is safe for concurrent use. When the store fails, its errors wrap
// blockrpc.ErrBackend, blockrpc.ErrBusy or blockrpc.ErrFull.
type Bucket struct {
	name, prefix string
	client       *minio.Client
	once         *minio.Client // repeats no request
	probing      sync.Mutex
	transport    http.RoundTripper // the client's
	slots        chan struct{}
	answers      atomic.Uint64
	refusals     refusals

	knownUnlisted atomic.Pointer[string] // see unlisted
}

// New checks c. It does not contact the store, which may be down for now.
func New(c Config) (*Bucket, error) {
	u, err := parseEndpoint(c.Endpoint)
	if err != nil {
		return nil, err
	}
	c = c.trimmed()
	if err := c.check(); err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = connections
	transport.DialContext = func(ctx context.Context, _, addr string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, requestLimit) // net/http lets a dial outlive its request
		defer cancel()
		return dial.TCP(ctx, addr)
	}
	b := &Bucket{name: c.Bucket, prefix: c.Prefix, transport: transport, slots: make(chan struct{}, connections)}
	options := minio.Options{
		Creds:  credentials.NewStaticV4(c.AccessKey, c.SecretKey, c.SessionToken),
		Secure: u.Scheme == "https", Region: c.Region, Transport: transport, MaxRetries: 3,
	}
	if b.client, err = minio.New(u.Host, &options); err != nil {
		return nil, fmt.Errorf("the S3 endpoint: %w", err)
	}
	options.MaxRetries = 1
	if b.once, err = minio.New(u.Host, &options); err != nil {
		return nil, err
	}
	// Otherwise the library swaps any host of Amazon's for a dual-stack one.
	isDualStack := strings.Contains(u.Host, ".dualstack.")
	b.client.SetS3EnableDualstack(isDualStack)
	b.once.SetS3EnableDualstack(isDualStack)
	return b, nil
}

func (b *Bucket) key(folder, rest string) string { return path.Join(b.prefix, folder) + "/" + rest }

func (b *Bucket) write(ctx context.Context, key string, data []byte, metadata map[string]string) error {
	return b.do(ctx, func(ctx context.Context) error {
		_, err := b.client.PutObject(ctx, b.name, key, bytes.NewReader(data), int64(len(data)),
			minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true, UserMetadata: metadata})
		b.refusals.note(err, time.Now())
		return err
	})
}

func (b *Bucket) read(ctx context.Context, key string) (data []byte, err error) {
	err = b.do(ctx, func(ctx context.Context) error {
		body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		if info.Size < 0 { // a proxy may send it in chunks, with no length
			data, err = io.ReadAll(io.LimitReader(body, format.MaxBlock))
			return err
		}
		data = make([]byte, min(info.Size, format.MaxBlock))
		_, err = io.ReadFull(body, data)
		return err
	})
	return data, err
}

func (b *Bucket) stat(ctx context.Context, key string) (info minio.ObjectInfo, err error) {
	err = b.do(ctx, func(ctx context.Context) error {
		info, err = b.client.StatObject(ctx, b.name, key, minio.StatObjectOptions{})
		return err
	})
	return info, err
}

// statBlock is stat for which an object that has been emptied is missing, since no block is empty.
func (b *Bucket) statBlock(ctx context.Context, key string) (minio.ObjectInfo, error) {
	info, err := b.stat(ctx, key)
	if err == nil && info.Size == 0 {
		err = blockrpc.ErrMissing
	}
	return info, err
}

const pageSize = 1000

// list visits the keys that start with prefix, in order.
func (b *Bucket) list(ctx context.Context, prefix string, visit func(minio.ObjectInfo) error) error {
	unlisted, err := b.unlisted(ctx)
	if err != nil {
		return err
	}
	prefix = strings.TrimPrefix(prefix, unlisted)
	for after := ""; ; {
		var page []minio.ObjectInfo
		err := b.do(ctx, func(ctx context.Context) error {
			page = nil // of a try that was refused
			options := minio.ListObjectsOptions{Prefix: prefix, Recursive: true, StartAfter: after, MaxKeys: pageSize}
			for object := range b.client.ListObjectsIter(ctx, b.name, options) {
				if page = append(page, object); object.Err != nil || len(page) == pageSize {
					return object.Err
				}
			}
			return ctx.Err() // a listing that is cut short ends without a word
		})
		for i := 0; i < len(page) && err == nil; i++ {
			after = page[i].Key
			page[i].Key = unlisted + after
			err = visit(page[i])
		}
		if err != nil || len(page) < pageSize {
			return err
		}
	}
}

// mark records a use. It comes before the block is written or found, so a
// sweep that deletes the block afterwards sees it and puts the block back.
func (b *Bucket) mark(ctx context.Context, h format.Hash, used time.Time) error {
	return b.write(ctx, b.key("used", fmt.Sprintf("%s/%d", h, used.UnixNano())), nil, nil)
}

const entryField = "Entry"

// Put stores a block, and with it which entry of the log brought it, or 0.
func (b *Bucket) Put(ctx context.Context, h format.Hash, block []byte, entry uint64) error {
	return b.PutAsOf(ctx, h, block, entry, time.Now())
}

// PutAsOf is Put for a block that has waited since its last use. Sweeps spare it for as long, but say so: see Sweep.Spared.
func (b *Bucket) PutAsOf(ctx context.Context, h format.Hash, block []byte, entry uint64, used time.Time) error {
	if err := b.mark(ctx, h, used); err != nil {
		return err
	}
	return b.write(ctx, b.key("blocks", h.String()), block, map[string]string{entryField: fmt.Sprint(entry)})
}

// CameFrom reports whether h is there, and was last put for an entry of the log.
func (b *Bucket) CameFrom(ctx context.Context, h format.Hash, entry uint64) (bool, error) {
	info, err := b.statBlock(ctx, b.key("blocks", h.String()))
	return err == nil && info.UserMetadata[entryField] == fmt.Sprint(entry), unlessGone(err)
}

// Claim reports whether the bucket holds h, and if so counts as a use of it.
func (b *Bucket) Claim(ctx context.Context, h format.Hash) (bool, error) {
	key := b.key("blocks", h.String())
	_, err := b.statBlock(ctx, key) // spares new blocks the mark
	if err == nil {
		err = b.mark(ctx, h, time.Now())
	}
	if err == nil {
		_, err = b.statBlock(ctx, key)
	}
	if errors.Is(err, blockrpc.ErrMissing) {
		return false, nil
	}
	return err == nil, err
}

// Get returns a block that matches h, or blockrpc.ErrMissing or blockrpc.ErrCorrupt.
func (b *Bucket) Get(ctx context.Context, h format.Hash) (block []byte, err error) {
	err = b.find(ctx, h, func(key string) (err error) {
		block, err = b.read(ctx, key)
		return err
	})
	if err == nil && format.BlockHash(block) != h {
		err = blockrpc.ErrCorrupt
	}
	if err != nil {
		return nil, err
	}
	return block, nil
}

// Has reports whether Get would find an object for h. It is no use of the block.
func (b *Bucket) Has(ctx context.Context, h format.Hash) (bool, error) {
	err := b.find(ctx, h, func(key string) error {
		_, err := b.statBlock(ctx, key)
		return err
	})
	return err == nil, unlessGone(err)
}

// Size returns that of the object that Get would read.
func (b *Bucket) Size(ctx context.Context, h format.Hash) (size uint32, err error) {
	err = b.find(ctx, h, func(key string) error {
		info, err := b.statBlock(ctx, key)
		size = uint32(min(info.Size, format.MaxBlock))
		return err
	})
	return size, err
}

// find tries each key that a block may be under, for as long as it is missing there.
func (b *Bucket) find(ctx context.Context, h format.Hash, try func(key string) error) error {
	home := b.key("blocks", h.String())
	if err := try(home); !errors.Is(err, blockrpc.ErrMissing) {
		return err
	}
	// It may be in the trash by mistake, or on its way back from there.
	var keys []string
	err := b.list(ctx, b.key("trash", h.String()), func(o minio.ObjectInfo) error {
		keys = append(keys, o.Key)
		return nil
	})
	if err != nil {
		return err
	}
	for _, key := range append(keys, home) {
		if err = try(key); !errors.Is(err, blockrpc.ErrMissing) {
			break
		}
	}
	return err
}

// Blocks visits the name of every block.
func (b *Bucket) Blocks(ctx context.Context, visit func(format.Hash)) error {
	return b.list(ctx, b.key("blocks", ""), func(o minio.ObjectInfo) error {
		if h, isBlock := blockOf(o); isBlock && o.Size > 0 {
			visit(h)
		}
		return nil
	})
}

func blockOf(o minio.ObjectInfo) (_ format.Hash, isBlock bool) {
	h, err := hex.DecodeString(path.Base(o.Key))
	if err != nil || len(h) != len(format.Hash{}) {
		return format.Hash{}, false
	}
	return format.Hash(h), true
}
