// Package bucket keeps blocks in an S3 bucket that all nodes share. It needs
// only that a finished write or delete is seen by every later read and listing.
//
//	blocks/NAME.d/SERIAL  the block
//	blocks/NAME           the same, from an earlier release
//	trash/NAME/SERIAL     the block, while a sweep finds out whether it may go
//	used/NAME/TIME        empty: somebody relied on the block at that time
//	cleared/XX/TIME       empty: marks up to that time may be gone, for the names that start with XX
//	probe/RANDOM          empty, for a moment: a node asks whether the others see it
//	places/HASH           empty: a node has used this store, by certain settings
//	history/FS/HEAD       empty: that file system keeps blocks here, and had come that far
//
// A store may carry out a delete twice, and at any later time. Two invariants make that harmless:
//
//  1. No key of a block is used twice.
//  2. Whoever deletes a block's object has first seen or written a successor: a sound one with a greater serial.
//     The last one goes only from the trash, once the block has been seen to have no other object, and after that no recent mark.
package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/dial"
)

// Config names a bucket that exists.
type Config struct {
	Endpoint             string // such as https://s3.example.com
	Region               string // may be empty
	Bucket               string
	Prefix               string // of every key; each file system needs its own
	AccessKey, SecretKey string
	SessionToken         string // goes with temporary keys
}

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
}

// New checks c. It does not contact the store, which may be down for now.
func New(c Config) (*Bucket, error) {
	u, err := url.Parse(c.Endpoint)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("the S3 endpoint must look like https://host[:port], not %q", c.Endpoint)
	}
	if u.User != nil || strings.Trim(u.Path, "/") != "" || u.RawQuery != "" {
		return nil, fmt.Errorf("the S3 endpoint can have nothing but a host and a port, as in %s://%s", u.Scheme, u.Host)
	}
	if c.Bucket == "" {
		return nil, errors.New("the S3 bucket must be named")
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
	b.once, err = minio.New(u.Host, &options)
	return b, err
}

func (b *Bucket) key(folder, rest string) string { return path.Join(b.prefix, folder) + "/" + rest }

func (b *Bucket) write(ctx context.Context, key string, data []byte, metadata map[string]string) error {
	return b.do(ctx, func(ctx context.Context) error {
		_, err := b.client.PutObject(ctx, b.name, key, bytes.NewReader(data), int64(len(data)),
			minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true, UserMetadata: metadata})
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

// list visits the keys that start with prefix, in order.
func (b *Bucket) list(ctx context.Context, prefix string, visit func(minio.ObjectInfo) error) error {
	const pageSize = 1000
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
			err, after = visit(page[i]), page[i].Key
		}
		if err != nil || len(page) < pageSize {
			return err
		}
	}
}

func (b *Bucket) listAll(ctx context.Context, prefix string) (objects []minio.ObjectInfo, err error) {
	err = b.list(ctx, prefix, func(o minio.ObjectInfo) error {
		objects = append(objects, o)
		return nil
	})
	return objects, err
}

// mark records a use. It comes before the block is written or found, so a
// sweep that deletes the block afterwards sees it and puts the block back.
func (b *Bucket) mark(ctx context.Context, h format.Hash) error {
	return b.write(ctx, b.key("used", fmt.Sprintf("%s/%d", h, time.Now().UnixNano())), nil, nil)
}
