package bucket

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"forkguard.dev/forkguard/internal/core/format"
)

// Erase deletes a block and its copies in the trash, with all their versions, whoever has used it.
func (b *Bucket) Erase(ctx context.Context, h format.Hash) error {
	// The trash goes first, or a sweep could restore the block from there.
	err := b.list(ctx, b.key("trash", h.String()), func(o minio.ObjectInfo) error { return unlessGone(b.remove(ctx, o.Key)) })
	if err != nil {
		return err
	}
	if err := unlessGone(b.remove(ctx, b.key("blocks", h.String()))); err != nil {
		return err
	}
	if has, err := b.hasVersions(ctx); !has {
		return err
	}
	return errors.Join(b.eraseVersions(ctx, b.key("trash", h.String())), b.eraseVersions(ctx, b.key("blocks", h.String())))
}

// hasVersions reports whether the bucket has or had versioning, as far as the store tells these keys.
func (b *Bucket) hasVersions(ctx context.Context) (has bool, err error) {
	err = b.do(ctx, func(ctx context.Context) error {
		versioning, err := b.client.GetBucketVersioning(ctx, b.name)
		has = versioning.Enabled() || versioning.Suspended()
		switch responseOf(err).StatusCode {
		case http.StatusForbidden, http.StatusMethodNotAllowed, http.StatusNotImplemented:
			return nil
		}
		return err
	})
	return has, err
}

// eraseVersions deletes what a plain delete has only hidden, of the keys that start with prefix.
func (b *Bucket) eraseVersions(ctx context.Context, prefix string) error {
	unlisted, err := b.unlisted(ctx)
	if err != nil {
		return err
	}
	prefix = strings.TrimPrefix(prefix, unlisted)
	var versions []minio.ObjectInfo
	err = b.do(ctx, func(ctx context.Context) error {
		versions = nil // of a try that was refused
		for v := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: true}) {
			if v.Err != nil {
				return v.Err
			}
			versions = append(versions, v)
		}
		return ctx.Err()
	})
	// The oldest go first, so that none becomes current again.
	for _, v := range slices.Backward(versions) {
		if err != nil {
			break
		}
		err = unlessGone(b.do(ctx, func(ctx context.Context) error {
			return b.client.RemoveObject(ctx, b.name, v.Key, minio.RemoveObjectOptions{VersionID: v.VersionID})
		}))
	}
	if err != nil {
		return fmt.Errorf("erasing old versions, which the keys must be allowed to list and delete: %w", err)
	}
	return nil
}
