package bucket

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/minio/minio-go/v7"

	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// A prefix may start with a slash. Amazon S3 and Ceph keep that in the key. MinIO drops it
// from the key of an object but not from the prefix of a listing, which then finds nothing.

// unlisted returns what the store's listings leave off the start of each key: a slash, or nothing.
// It writes no object, since the bucket may be full.
func (b *Bucket) unlisted(ctx context.Context) (string, error) {
	if !strings.HasPrefix(b.prefix, "/") {
		return "", nil
	}
	if known := b.knownUnlisted.Load(); known != nil {
		return *known, nil
	}
	top := strings.TrimSuffix(b.key("blocks", ""), "blocks/")
	key, err := b.firstKey(ctx, top)
	if key != "" {
		b.knownUnlisted.Store(new(""))
	}
	if key != "" || err != nil {
		return "", err
	}
	if key, err = b.firstKey(ctx, top[1:]); key == "" {
		return "", err
	}
	if isOurs, err := b.answersToSlash(ctx, key); !isOurs {
		return "", err
	}
	b.knownUnlisted.Store(new("/"))
	return "/", nil
}

// answersToSlash reports whether a key that was just listed names the same object with a slash before it.
func (b *Bucket) answersToSlash(ctx context.Context, key string) (bool, error) {
	_, err := b.stat(ctx, "/"+key)
	if err == nil {
		namesake, err := b.firstKey(ctx, "/"+key)
		return namesake == "" && err == nil, err
	}
	if errors.Is(err, blockrpc.ErrMissing) {
		_, err = b.stat(ctx, key)
	}
	if errors.Is(err, blockrpc.ErrMissing) {
		err = fmt.Errorf("%w: cannot yet tell whether the store keeps the slash that starts the prefix", blockrpc.ErrBackend)
	}
	return false, err
}

// firstKey returns "" if the store lists no key with a prefix.
func (b *Bucket) firstKey(ctx context.Context, prefix string) (key string, err error) {
	err = b.do(ctx, func(ctx context.Context) error {
		for o := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
			key = o.Key
			return o.Err
		}
		return ctx.Err()
	})
	return key, err
}
